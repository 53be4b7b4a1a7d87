// A core is a cell whose W is below the threshold. The processor cannot predict which candidates
// are cores, or where runs end, so these kernels branch on neither. See journal/census-sweep.md.

#include "census/analysis/core_runs.hpp"

#include <algorithm>
#include <array>
#include <bit>

#include "census/kernel.hpp"
#include "census/simd.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "census/analysis/core_runs.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "census/simd_inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace census::HWY_NAMESPACE {
namespace {

// Prefetches a part of the next band, as a loop goes through this one.
class Trickle {
 public:
  HWY_INLINE explicit Trickle(std::span<const std::byte> bytes) : bytes_(bytes) {}

  HWY_INLINE void take(std::size_t count) {
    if (done_ >= bytes_.size()) return;
    for (std::size_t at = 0; at < count; at += cache_line_bytes)
      __builtin_prefetch(bytes_.data() + done_ + at);
    done_ += count;
  }

 private:
  std::span<const std::byte> bytes_;
  std::size_t done_ = 0;
};

HWY_INLINE void store_picked(const Compressor& pick, Words values, std::uint32_t* out) {
  hn::StoreU(hn::BitCast(words, pick(hn::BitCast(floats, values))), words, out);
}

// Stores `first` plus the number of each picked lane.
HWY_INLINE void store_numbers(const Compressor& pick, Words first, std::uint32_t* out) {
  hn::StoreU(hn::BitCast(words, pick.numbers()) + first, words, out);
}

// Lists the place of each candidate. Those of a first band come from memory meanwhile.
HWY_INLINE void list_places(std::span<const CandidateGroup> groups, const CoreRuns runs,
                            std::uint32_t* places, Trickle ahead) {
  std::size_t count = 0;
  for (const CandidateGroup group : groups) {
    ahead.take(sizeof group);
    __builtin_prefetch(runs.w + count);
    __builtin_prefetch(runs.vorticity + count);
#pragma GCC unroll 4
    for (int lane = 0; lane < lanes; lane += vector_lanes) {
      const std::uint32_t bits = group.bits >> lane & ((1U << vector_lanes) - 1);
      store_numbers(Compressor(bits), hn::Set(words, group.place) + hn::Set(words, lane),
                    places + count);
      count += std::popcount(bits);
    }
  }
  std::fill_n(places + count, lanes, 0);
}

// A candidate's key is twice its place, plus 1 if its vorticity is positive. So the keys of a run
// rise by 2. For each run this stores its first key in `column`, and its end in `cells`.
HWY_INLINE std::size_t list_runs(const std::uint32_t* places, std::size_t candidates,
                                 float threshold, const CoreRuns runs, Trickle ahead) {
  std::size_t starts = 0;
  std::size_t ends = 0;
  Words index = hn::Zero(words);
  Floats keys_before = hn::Zero(floats);
  std::uint32_t cores = 0;  // bit 0 is for the candidate before the vector
  for (std::size_t i = 0; i <= candidates; i += vector_lanes) {
    ahead.take(sizeof(Floats));
    const Mask is_positive = hn::Gt(hn::LoadU(floats, runs.vorticity + i), hn::Zero(floats));
    const Words place = hn::LoadU(words, places + i);
    const Words keys = add_one_if(is_positive, place + place);
    const Words west = hn::BitCast(words, west_of(hn::BitCast(floats, keys), keys_before));
    const Mask is_next = hn::RebindMask(floats, hn::Eq(keys, west + hn::Set(words, 2)));
    const std::uint32_t own =
        bits_of(hn::Lt(hn::LoadU(floats, runs.w + i), hn::Set(floats, threshold)));
    cores = own << 1 | cores >> vector_lanes;
    const std::uint32_t continues = bits_of(is_next) & own & cores;
    const std::uint32_t start_bits = own ^ continues;
    const std::uint32_t end_bits = (cores ^ continues) & ((1U << vector_lanes) - 1);
    const Compressor pick_starts(start_bits);
    store_picked(pick_starts, keys, runs.column + starts);
    store_numbers(pick_starts, index, runs.candidate + starts);
    store_numbers(Compressor(end_bits), index, runs.cells + ends);
    starts += std::popcount(start_bits);
    ends += std::popcount(end_bits);
    keys_before = hn::BitCast(floats, keys);
    index += hn::Set(words, vector_lanes);
  }
  return starts;
}

std::size_t find_runs(const Slice::Band& band, const Slice::Band& next, int column_bits,
                      float threshold, std::uint32_t* places, const CoreRuns runs) {
  list_places(span_of<const CandidateGroup>(band.groups), runs, places,
              Trickle(span_of<const std::byte>(next.groups)));
  const std::size_t count = list_runs(places, span_of<float>(band.w).size() - lanes, threshold,
                                      runs, Trickle(span_of<const std::byte>(next.w)));
  const Words first_row = hn::Set(words, band.first_row);
  const Words column_mask = hn::Set(words, (1U << column_bits) - 1);
  for (std::size_t i = 0; i < count; i += vector_lanes) {
    const Words keys = hn::LoadU(words, runs.column + i);
    const Words place = hn::ShiftRight<1>(keys);
    hn::StoreU(keys & hn::Set(words, 1), words, runs.is_positive + i);
    hn::StoreU(hn::ShiftRightSame(place, column_bits) + first_row, words, runs.row + i);
    hn::StoreU(place & column_mask, words, runs.column + i);
    hn::StoreU(hn::LoadU(words, runs.cells + i) - hn::LoadU(words, runs.candidate + i), words,
               runs.cells + i);
  }
  for (std::uint32_t* list : {runs.row, runs.column, runs.cells, runs.is_positive, runs.candidate})
    std::fill_n(list + count, lanes, 0);
  return count;
}

// A vector for each of as many runs as a vector has doubles.
template <class Vector>
using ForRuns = Registers<Vector, double_lanes>;

HWY_INLINE void transpose(ForRuns<Doubles>& terms) {
#if HWY_TARGET == HWY_AVX2  // Each deinterleave would cross the halves of its vectors twice.
#pragma GCC unroll 2
  for (int k = 0; k < 4; k += 2) {
    const Doubles even = hn::InterleaveLower(doubles, terms[k], terms[k + 1]);
    terms[k + 1] = hn::InterleaveUpper(doubles, terms[k], terms[k + 1]);
    terms[k] = even;
  }
#pragma GCC unroll 2
  for (int k = 0; k < 2; ++k) {
    const Doubles lower = hn::ConcatLowerLower(doubles, terms[k + 2], terms[k]);
    terms[k + 2] = hn::ConcatUpperUpper(doubles, terms[k + 2], terms[k]);
    terms[k] = lower;
  }
#else
#pragma GCC unroll 3
  for (int done = 1; done < double_lanes; done *= 2) {
    ForRuns<Doubles> next;
#pragma GCC unroll 4
    for (int k = 0; k < double_lanes / 2; ++k) {
      const Pair<Doubles> pair = deinterleave(terms[2 * k], terms[2 * k + 1]);
      next[k] = pair.first;
      next[k + double_lanes / 2] = pair.second;
    }
#pragma GCC unroll 8
    for (int k = 0; k < double_lanes; ++k) terms[k] = next[k];
  }
#endif
}

// Adds the lanes of each vector, from first to last, to one lane of `sums`.
HWY_INLINE Doubles add_in_order(ForRuns<Doubles>& terms, Doubles sums) {
  transpose(terms);
#pragma GCC unroll 8
  for (int k = 0; k < double_lanes; ++k) sums += terms[k];
  return sums;
}

// The least lane of each vector, in the first lanes.
HWY_INLINE Floats least_lanes(ForRuns<Floats>& values) {
#if HWY_TARGET == HWY_AVX2
  const auto fold = [](Floats a, Floats b) HWY_ATTR {
    return hn::Min(hn::InterleaveLower(floats, a, b), hn::InterleaveUpper(floats, a, b));
  };
  const Floats of_halves = fold(fold(values[0], values[2]), fold(values[1], values[3]));
  return hn::Min(of_halves, hn::SwapAdjacentBlocks(of_halves));
#else
#pragma GCC unroll 4
  for (int count = double_lanes; count > 0; count /= 2) {
#pragma GCC unroll 4
    for (int k = 0; 2 * k < count; ++k) {
      const Pair<Floats> pair = deinterleave(values[2 * k], values[std::min(2 * k + 1, count - 1)]);
      values[k] = hn::Min(pair.first, pair.second);
    }
  }
  return values[0];
#endif
}

// Adds a vector of cells of each of the runs from `first` on, after the first `done` of them. From
// `lanes` on, those of a short run could lie past the end of the candidates.
template <bool IsFar>
HWY_INLINE void add_cells(const CoreRuns& runs, std::size_t first, std::uint32_t done,
                          const double* widths, ForRuns<Floats>& w, Doubles& sums) {
  ForRuns<Doubles> west;
  ForRuns<Doubles> east;
  const Ints cells = hn::Iota(ints, 0) + hn::Set(ints, done);
#pragma GCC unroll 8
  for (int k = 0; k < double_lanes; ++k) {
    const std::size_t skipped = IsFar ? std::min(runs.cells[first + k], done) : done;
    const std::size_t candidate = runs.candidate[first + k] + skipped;
    const double* const width = widths + runs.column[first + k] + skipped;
    const Mask is_own = hn::RebindMask(floats, hn::Lt(cells, hn::Set(ints, runs.cells[first + k])));
    w[k] = hn::Min(w[k], hn::IfThenElseZero(is_own, hn::LoadU(floats, runs.w + candidate)));
    for_each_half(hn::IfThenElseZero(is_own, hn::LoadU(floats, runs.vorticity + candidate)),
                  [&](int lane, Doubles values) HWY_ATTR {
                    (lane == 0 ? west : east)[k] = values * hn::LoadU(doubles, width + lane);
                  });
  }
  sums = add_in_order(west, sums);
  if (vector_lanes > 1) sums = add_in_order(east, sums);
}

// Each run has a lane, so its cells are added in the same order at every width of vector.
HWY_FLATTEN void sum_rectilinear(const CoreRuns runs, const double* widths, float* all_min_w,
                                 double* all_sums) {
  constexpr std::size_t usual_candidates = 12;  // for each run
  Trickle ahead(runs.wanted_soon);
  for (std::size_t first = 0; first < runs.count; first += double_lanes) {
    ahead.take(usual_candidates * double_lanes * sizeof(float));
    ForRuns<Floats> w(hn::Zero(floats));
    Doubles sums = hn::Zero(doubles);
#pragma GCC unroll 2
    for (std::uint32_t done = 0; done < lanes; done += vector_lanes)
      add_cells<false>(runs, first, done, widths, w, sums);
    constexpr hn::Rebind<std::uint32_t, decltype(doubles)> narrow;
    const auto cells = hn::LoadU(narrow, runs.cells + first);
    for (std::uint32_t done = lanes; !hn::AllFalse(narrow, hn::Gt(cells, hn::Set(narrow, done)));
         done += vector_lanes) {
      add_cells<true>(runs, first, done, widths, w, sums);
    }
    const Floats min_w = least_lanes(w);
    if (first + vector_lanes <= runs.count) {
      hn::StoreU(min_w, floats, all_min_w + first);
      hn::StoreU(sums, doubles, all_sums + first);
      continue;
    }
    std::array<float, vector_lanes> last_min_w;
    std::array<double, double_lanes> last_sums;
    hn::StoreU(min_w, floats, last_min_w.data());
    hn::StoreU(sums, doubles, last_sums.data());
    const std::size_t count = std::min<std::size_t>(runs.count - first, double_lanes);
    std::copy_n(last_min_w.begin(), count, all_min_w + first);
    std::copy_n(last_sums.begin(), count, all_sums + first);
  }
}

}  // namespace
}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace census {

CoreRuns CoreFinder::find(const Slice::Band& band, const Slice::Band& next) {
  constexpr std::size_t lists = 6;
  const std::size_t length = span_of<float>(band.w).size();
  room_.make_room(std::bit_ceil(lists * length));
  const auto list = [&](std::size_t index) { return &room_[index * length]; };
  CoreRuns runs{0,
                list(0),
                list(1),
                list(2),
                list(3),
                list(4),
                span_of<float>(band.w).data(),
                span_of<float>(band.vorticity).data(),
                span_of<const std::byte>(next.vorticity)};
  runs.count = CENSUS_DISPATCH(find_runs)(band, next, column_bits_, threshold_, list(5), runs);
  return runs;
}

void sum_rectilinear(const CoreRuns& runs, const double* widths, float* min_w, double* vorticity) {
  CENSUS_DISPATCH(sum_rectilinear)(runs, widths, min_w, vorticity);
}

}  // namespace census
#endif
