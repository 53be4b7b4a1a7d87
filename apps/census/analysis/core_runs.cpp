// A core is a cell whose W is below the threshold. The processor cannot predict which candidates
// are cores, or where runs end, so this works on bit masks and branches on neither. See
// journal/labelling-speed.md.

#include "census/analysis/core_runs.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <blockwork/detail/divisor.hpp>
#include <cstring>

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

static_assert(std::endian::native == std::endian::little);

// The 64 bits from `first` on. It reads 9 bytes.
HWY_INLINE std::uint64_t bits_from(const void* bits, std::uint32_t first) {
  const std::uint8_t* const bytes = static_cast<const std::uint8_t*>(bits) + first / 8;
  std::uint64_t low = 0;
  std::uint64_t high = 0;
  std::memcpy(&low, bytes, 8);
  std::memcpy(&high, bytes + 1, 8);
  return low >> first % 8 | high << (8 - first % 8);
}

// Spreads the lowest bits of `bits` over the places that are set in `mask`.
HWY_INLINE std::uint64_t deposit(std::uint64_t bits, std::uint64_t mask) {
#if HWY_TARGET == HWY_AVX3
  return _pdep_u64(bits, mask);
#elif HWY_TARGET == HWY_AVX2
  // Before Zen 3, AMD's processors take longer over this instruction than over the loop below.
  if (!__builtin_cpu_is("amdfam17h")) return _pdep_u64(bits, mask);
#endif
  std::uint64_t spread = 0;
  while (mask != 0) {
    const int first = std::countr_zero(mask);
    const std::uint64_t stretch = mask & ~(mask + (mask & -mask));
    spread |= bits << first & stretch;
    bits >>= std::countr_one(mask >> first) % 64;
    mask ^= stretch;
  }
  return spread;
}

// Returns the number of bits. `before`, unless it is null, gets the number before each word.
std::uint32_t count_bits(std::span<const std::uint64_t> words, std::uint32_t* before) {
  std::uint32_t count = 0;
  for (const std::uint64_t word : words) {
    if (before != nullptr) *before++ = count;
    count += std::popcount(word);
  }
  return count;
}

void classify(const float* w, const float* vorticity, std::int64_t count, float threshold,
              std::uint16_t* is_core, std::uint16_t* is_positive) {
  for (std::int64_t i = 0; i < count; i += lanes) {
    std::uint32_t cores = 0;
    std::uint32_t positive = 0;
    for (int lane = 0; lane < lanes; lane += vector_lanes) {
      cores |= bits_of(hn::Lt(hn::LoadU(floats, w + i + lane), hn::Set(floats, threshold))) << lane;
      positive |= bits_of(hn::Gt(hn::LoadU(floats, vorticity + i + lane), hn::Zero(floats)))
                  << lane;
    }
    *is_core++ = cores;
    *is_positive++ = positive;
  }
}

// Turns bits for each candidate into bits for each place.
void spread(std::span<const std::uint64_t> candidates, const std::uint32_t* before,
            const std::uint16_t* is_core, const std::uint16_t* is_positive,
            std::uint64_t* HWY_RESTRICT cores, std::uint64_t* HWY_RESTRICT positive) {
  for (std::size_t word = 0; word < candidates.size(); ++word) {
    cores[word] = deposit(bits_from(is_core, before[word]), candidates[word]);
    positive[word] = deposit(bits_from(is_positive, before[word]), candidates[word]);
  }
}

// Tells the cores that start a run from those that continue one. It reads the word before the
// first.
void find_starts(const std::uint64_t* cores, const std::uint64_t* positive,
                 const std::uint64_t* row_starts, std::int64_t words,
                 std::uint64_t* HWY_RESTRICT starts, std::uint64_t* HWY_RESTRICT continues) {
  for (std::int64_t word = 0; word < words; ++word) {
    const std::uint64_t after_core = cores[word] << 1 | cores[word - 1] >> 63;
    const std::uint64_t after_positive = positive[word] << 1 | positive[word - 1] >> 63;
    const std::uint64_t joins = after_core & ~(positive[word] ^ after_positive) & ~row_starts[word];
    continues[word] = cores[word] & joins;
    starts[word] = cores[word] & ~joins;
  }
}

// Lists the indices of the bytes that are not 0, and returns their number. It reads and writes
// whole vectors.
std::size_t list_bytes(const std::uint8_t* bytes, std::int64_t count, std::int32_t* list) {
  const hn::Rebind<std::uint8_t, hn::CappedTag<std::int32_t, lanes>> narrow;
  std::size_t listed = 0;
  auto indices = hn::Iota(ints, 0);
  for (std::int64_t i = 0; i < count; i += vector_lanes) {
    const auto has_bits = hn::Gt(hn::PromoteTo(ints, hn::LoadU(narrow, bytes + i)), hn::Zero(ints));
    const std::uint32_t bits = bits_of(hn::RebindMask(floats, has_bits));
    const Floats found = Compressor(bits)(hn::BitCast(floats, indices));
    hn::StoreU(hn::BitCast(ints, found), ints, list + listed);
    listed += std::popcount(bits);
    indices += hn::Set(ints, vector_lanes);
  }
  return listed;
}

// Makes a run of each bit in the listed bytes of `starts`. Nearly all of those have just one.
// `origin` has the band's first row and first candidate.
void describe_runs(std::span<const std::int32_t> listed, const std::uint8_t* starts,
                   const std::uint64_t* continues, const std::uint64_t* candidates,
                   const std::uint32_t* before, std::uint32_t row_places, CoreRuns::Run origin,
                   CoreRuns::Run* HWY_RESTRICT runs) {
  const bw::detail::Divisor rows(row_places);
  for (const std::uint32_t byte : listed) {
    for (std::uint32_t rest = starts[byte]; rest != 0; rest &= rest - 1) {
      const std::uint32_t place = 8 * byte + std::countr_zero(rest);
      std::uint32_t end = place + 1;
      while (bits_from(continues, end) == UINT64_MAX) end += 64;
      end += std::countr_one(bits_from(continues, end));
      const std::uint64_t earlier = candidates[place / 64] & ~(UINT64_MAX << place % 64);
      const std::uint32_t row = rows.quotient(place);
      *runs++ = {origin.row + row, place - row * row_places, end - place,
                 origin.candidate + before[place / 64] + std::popcount(earlier)};
    }
  }
}

}  // namespace
}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace census {
namespace {

constexpr std::int64_t band_places = 1 << 16;

// Room for `count` entries, whose values do not matter.
template <class T>
T* room_in(std::vector<T>& values, std::size_t count) {
  if (values.size() < count) values = std::vector<T>(count + count / 4);
  return values.data();
}

}  // namespace

CoreRuns::CoreRuns(const Slice& slice, std::int64_t columns, float threshold)
    : slice_(slice),
      threshold_(threshold),
      groups_(std::max<std::int64_t>(divide_up(columns, lanes), 1)),
      rows_(std::ssize(slice.mask) / groups_),
      band_rows_(std::min(divide_up(band_places, groups_ * lanes), rows_)),
      row_starts_(divide_up(band_rows_ * groups_ * lanes, 64)) {
  for (std::int64_t row = 0; row < band_rows_; ++row) {
    const std::int64_t place = row * groups_ * lanes;
    row_starts_[place / 64] |= std::uint64_t{1} << place % 64;
  }
}

std::span<const CoreRuns::Run> CoreRuns::next_band() {
  const std::int64_t rows = std::min(band_rows_, rows_ - row_);
  const std::size_t words = divide_up(rows * groups_ * lanes, 64);
  candidates_.assign(words, 0);
  std::memcpy(candidates_.data(), &slice_.mask[row_ * groups_], rows * groups_ * lanes / 8);
  std::uint32_t* const before = room_in(candidates_before_, words);
  const std::uint32_t count = CENSUS_DISPATCH(count_bits)(candidates_, before);

  // The kernels read up to two words past the end of a mask.
  std::uint16_t* const is_core = room_in(is_core_, (count + 128) / lanes);
  std::uint16_t* const is_positive = room_in(is_positive_, (count + 128) / lanes);
  CENSUS_DISPATCH(classify)
  (slice_.w.data() + candidate_, slice_.vorticity.data() + candidate_, count, threshold_, is_core,
   is_positive);
  std::uint64_t* const cores = room_in(cores_, words + 1) + 1;
  std::uint64_t* const positive = room_in(positive_, words + 1) + 1;
  CENSUS_DISPATCH(spread)(candidates_, before, is_core, is_positive, cores, positive);
  std::uint64_t* const starts = room_in(starts_, words + 2);
  std::uint64_t* const continues = room_in(continues_, words + 2);
  CENSUS_DISPATCH(find_starts)(cores, positive, row_starts_.data(), words, starts, continues);
  starts[words] = continues[words] = 0;

  const std::size_t run_count = CENSUS_DISPATCH(count_bits)({starts, words}, nullptr);
  const auto* const start_bytes = reinterpret_cast<const std::uint8_t*>(starts);
  std::int32_t* const listed = room_in(listed_, run_count + lanes);
  const std::size_t listed_count = CENSUS_DISPATCH(list_bytes)(start_bytes, 8 * words, listed);
  const Run origin{.row = static_cast<std::uint32_t>(row_), .candidate = candidate_};
  const std::span runs(room_in(runs_, run_count), run_count);
  CENSUS_DISPATCH(describe_runs)
  ({listed, listed_count}, start_bytes, continues, candidates_.data(), before, groups_ * lanes,
   origin, runs.data());
  row_ += rows;
  candidate_ += count;
  return runs;
}

}  // namespace census
#endif
