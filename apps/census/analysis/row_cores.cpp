// A core is a cell whose W is below the threshold. The processor cannot predict which candidates
// are cores, or where runs end, so nothing here branches on either.

#include "census/analysis/row_cores.hpp"

#include <array>
#include <bit>

#include "census/kernel.hpp"
#include "census/simd.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "census/analysis/row_cores.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "census/simd_inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace census::HWY_NAMESPACE {
namespace {

constexpr hn::CappedTag<std::uint32_t, lanes> words;

HWY_INLINE void store_compressed(hn::Vec<decltype(words)> values, const Compressor& compress,
                                 std::uint32_t* out) {
  hn::StoreU(hn::BitCast(words, compress(hn::BitCast(floats, values))), words, out);
}

// Lists the columns whose bits are set, and returns how many there are.
std::int64_t list_columns(std::span<const std::uint16_t> mask, std::uint32_t* out) {
  std::int64_t count = 0;
  auto columns = hn::Iota(words, 0);
  for (const std::uint16_t bits : mask) {
    for (int lane = 0; lane < lanes; lane += vector_lanes) {
      const std::uint32_t own = bits >> lane & ((1U << vector_lanes) - 1);
      store_compressed(columns, Compressor(own), out + count);
      count += std::popcount(own);
      columns += hn::Set(words, vector_lanes);
    }
  }
  return count;
}

// Keeps the candidates with W below the threshold, and turns their columns into keys, in place.
// Returns how many there are.
std::int64_t keep_cores(const float* candidate_w, const float* candidate_vorticity,
                        std::int64_t candidates, float threshold, std::uint32_t* keys, float* w,
                        float* vorticity) {
  std::int64_t count = 0;
  for (std::int64_t i = 0; i < candidates; i += vector_lanes) {
    const Floats their_w = hn::LoadU(floats, candidate_w + i);
    const Floats their_vorticity = hn::LoadU(floats, candidate_vorticity + i);
    const Mask is_core = hn::And(hn::Lt(their_w, hn::Set(floats, threshold)),
                                 hn::FirstN(floats, std::min(candidates - i, lanes)));
    const auto is_positive = hn::RebindMask(words, hn::Gt(their_vorticity, hn::Zero(floats)));
    const auto columns = hn::LoadU(words, keys + i);
    const auto their_keys = columns + columns + hn::IfThenElseZero(is_positive, hn::Set(words, 1));
    const Compressor compress(bits_of(is_core));
    store_compressed(their_keys, compress, keys + count);
    hn::StoreU(compress(their_w), floats, w + count);
    hn::StoreU(compress(their_vorticity), floats, vorticity + count);
    count += std::popcount(bits_of(is_core));
  }
  return count;
}

// Along a run, each key is 2 more than the one before. Returns the number of runs.
std::int64_t find_starts(const std::uint32_t* keys, std::int64_t cores, std::uint32_t* starts) {
  std::int64_t count = 0;
  for (std::int64_t i = 0; i < cores; i += vector_lanes) {
    const auto follows =
        hn::Eq(hn::LoadU(words, keys + i), hn::LoadU(words, keys + i - 1) + hn::Set(words, 2));
    const auto is_start = hn::AndNot(follows, hn::FirstN(words, std::min(cores - i, lanes)));
    const auto indices = hn::Iota(words, 0) + hn::Set(words, i);
    store_compressed(indices, Compressor(bits_of(hn::RebindMask(floats, is_start))),
                     starts + count);
    count += hn::CountTrue(words, is_start);
  }
  return count;
}

}  // namespace
}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace census {

RowCores::RowCores(const Slice& slice, std::int64_t columns, float threshold)
    : slice_(slice),
      groups_(divide_up(columns, lanes)),
      threshold_(threshold),
      keys_(columns + lanes + 1, UINT32_MAX - 2),
      w_(columns + lanes),
      vorticity_(columns + lanes),
      starts_(columns + lanes) {}

std::size_t RowCores::next_row() {
  const std::span mask = std::span(slice_.mask).subspan(row_++ * groups_, groups_);
  std::uint32_t* const keys = &keys_[1];
  const std::int64_t candidates = CENSUS_DISPATCH(list_columns)(mask, keys);
  const std::int64_t cores = CENSUS_DISPATCH(keep_cores)(
      &slice_.w[candidates_before_], &slice_.vorticity[candidates_before_], candidates, threshold_,
      keys, w_.data(), vorticity_.data());
  candidates_before_ += candidates;
  const std::int64_t runs = CENSUS_DISPATCH(find_starts)(keys, cores, starts_.data());
  starts_[runs] = cores;
  return runs;
}

}  // namespace census
#endif
