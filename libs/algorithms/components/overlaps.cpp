// This walks through both lists as a merge does, but takes a whole vector of runs at each step. A
// step looks up the first partner of each run of one vector. Few runs have a second, so it looks
// the other way only if one has. See journal/labelling-speed.md and journal/census-sweep.md.

#include "algorithms/components/overlaps.hpp"

#include <bit>
#include <blockwork/detail/simd.hpp>
#include <cstring>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "algorithms/components/overlaps.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include <blockwork/detail/compressor_inl.hpp>

HWY_BEFORE_NAMESPACE();
namespace bw::components::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
namespace simd = detail::HWY_NAMESPACE;

using Tag = hn::CappedTag<std::int32_t, 16>;
using Ints = hn::Vec<Tag>;
constexpr Tag ints;
constexpr int lanes = hn::MaxLanes(ints);
constexpr int runs_ahead = 128;

// Offsets have 2^31 added, since most processors compare only signed numbers.
struct RunVector {
  Ints begin;
  Ints end;
  Ints kind;
  Ints component;
  std::size_t count;
  std::uint32_t last_end;  // without the 2^31
};

HWY_INLINE void load_fields(const std::int32_t* from, RunVector& runs) {
#if HWY_TARGET == HWY_AVX3  // Highway's own form takes twice as many shuffles.
  const auto part = [&](int index) HWY_ATTR { return hn::LoadU(ints, from + index * lanes); };
  const Ints low_even = hn::ConcatEven(ints, part(1), part(0));
  const Ints low_odd = hn::ConcatOdd(ints, part(1), part(0));
  const Ints high_even = hn::ConcatEven(ints, part(3), part(2));
  const Ints high_odd = hn::ConcatOdd(ints, part(3), part(2));
  runs.begin = hn::ConcatEven(ints, high_even, low_even);
  runs.end = hn::ConcatEven(ints, high_odd, low_odd);
  runs.kind = hn::ConcatOdd(ints, high_even, low_even);
  runs.component = hn::ConcatOdd(ints, high_odd, low_odd);
#else
  hn::LoadInterleaved4(ints, from, runs.begin, runs.end, runs.kind, runs.component);
#endif
}

// The first runs of a list, moved on by `shift`. Lanes past its end have no cells.
HWY_INLINE RunVector load(Runs runs, std::uint32_t shift, std::uint32_t extra_cells) {
  static_assert(sizeof(LabelRun) == 4 * sizeof(std::int32_t));
  RunVector loaded{};  // Without the braces, GCC cannot compile this for NEON.
  loaded.count = std::min<std::size_t>(runs.size(), lanes);
  loaded.last_end = runs[loaded.count - 1].end + shift;
  std::array<std::array<std::uint32_t, 4>, lanes> padded;
  const void* from = runs.data();
  if (loaded.count < lanes) {
    padded.fill({UINT32_MAX - shift, UINT32_MAX - shift - extra_cells});
    std::memcpy(padded.data(), from, runs.size_bytes());
    from = padded.data();
  }
  for (int ahead = 0; ahead < lanes; ahead += 4)
    __builtin_prefetch(runs.data() + runs_ahead + ahead);
  load_fields(static_cast<const std::int32_t*>(from), loaded);
  const hn::RebindToUnsigned<Tag> words;
  const std::uint32_t move = shift + (1U << 31);
  loaded.begin = hn::BitCast(ints, hn::BitCast(words, loaded.begin) + hn::Set(words, move));
  loaded.end =
      hn::BitCast(ints, hn::BitCast(words, loaded.end) + hn::Set(words, move + extra_cells));
  return loaded;
}

HWY_INLINE Ints pick(Ints table, Ints indices) {
#if HWY_TARGET == HWY_SCALAR
  return (void)indices, table;
#else
  return hn::TableLookupLanes(table, hn::IndicesFromVec(ints, indices));
#endif
}

// Searches, in each lane, for the first outer run that ends after the inner one begins, or else the
// last. It tries three places at once, since the time goes on waiting for each comparison.
HWY_INLINE Ints first_partners(const RunVector& inner, const RunVector& outer) {
  Ints index = hn::Zero(ints);
#pragma GCC unroll 2
  for (int span = lanes; span > 1; span /= 4) {
    const int step = std::max(span / 4, 1);
    const Ints first = index;
#pragma GCC unroll 3
    for (int skip = step; skip < span; skip += step) {
      const Ints end = pick(outer.end, first + hn::Set(ints, skip - 1));
      index = hn::IfThenElse(hn::Gt(end, inner.begin), index, first + hn::Set(ints, skip));
    }
  }
  return index;
}

// Stores the overlaps of the `wanted` runs of `inner` with the runs of `outer` at `index`, and
// returns their number.
HWY_INLINE std::size_t store_overlaps(const RunVector& inner, const RunVector& outer, Ints index,
                                      std::uint32_t wanted, std::uint32_t* inner_components,
                                      std::uint32_t* outer_components, std::uint32_t* all_cells) {
  const Ints begin = hn::Max(pick(outer.begin, index), inner.begin);
  const Ints end = hn::Min(pick(outer.end, index), inner.end);
  const hn::RebindToUnsigned<Tag> words;
  const Ints cells = hn::BitCast(ints, hn::BitCast(words, end) - hn::BitCast(words, begin));
  const auto found = hn::And(hn::Gt(end, begin), hn::Eq(pick(outer.kind, index), inner.kind));
  const std::uint32_t bits = simd::bits_of(ints, found) & wanted;
  const simd::Compressor<Tag> compress(bits);
  hn::StoreU(hn::BitCast(words, compress(inner.component)), words, inner_components);
  hn::StoreU(hn::BitCast(words, compress(pick(outer.component, index))), words, outer_components);
  hn::StoreU(hn::BitCast(words, compress(cells)), words, all_cells);
  return std::popcount(bits);
}

// Adds all overlaps of two vectors to the first `n` of the batch, and returns the new number.
HWY_INLINE std::size_t add_overlaps(const RunVector& a, const RunVector& b,
                                    OverlapSearch::Batch& batch, std::size_t n) {
  const Ints lane = hn::Iota(ints, 0);
  const Ints last = hn::Set(ints, lanes - 1);
  const Ints in_a = first_partners(b, a);
  n += store_overlaps(b, a, in_a, UINT32_MAX, &batch.b[n], &batch.a[n], &batch.cells[n]);
  const Ints next_begin = hn::IfThenElse(hn::Eq(lane, last), hn::Set(ints, INT32_MAX),
                                         pick(a.begin, (lane + hn::Set(ints, 1)) & last));
  if (hn::AllFalse(ints, hn::Gt(b.end, pick(next_begin, in_a)))) return n;
  // A later partner begins inside the run, which also reaches the partner before it.
  const Ints in_b = first_partners(a, b);
  const auto is_later = hn::Gt(pick(a.end, (lane + last) & last), pick(b.begin, in_b));
  return n + store_overlaps(a, b, in_b, simd::bits_of(ints, is_later) & ~1U, &batch.a[n],
                            &batch.b[n], &batch.cells[n]);
}

std::size_t find_overlaps(OverlapSearch& search, OverlapSearch::Batch& batch) {
  Runs a = search.a;
  Runs b = search.b;
  // RunLayout leaves room to move any run on to the next row, level and column at once.
  const std::uint32_t shift_a = std::max<std::int64_t>(search.shift, 0);
  const std::uint32_t shift_b = std::max<std::int64_t>(-search.shift, 0);
  const std::uint32_t extra_cells = search.extra_cells;
  RunVector in_a = load(a, shift_a, extra_cells);
  RunVector in_b = load(b, shift_b, extra_cells);
  std::size_t n = 0;
  while (n + lanes + lanes <= OverlapSearch::batch_size) {
    n = add_overlaps(in_a, in_b, batch, n);
    if (in_a.last_end <= in_b.last_end) {
      a = a.subspan(in_a.count);
      if (a.empty()) break;
      in_a = load(a, shift_a, extra_cells);
    } else {
      b = b.subspan(in_b.count);
      if (b.empty()) break;
      in_b = load(b, shift_b, extra_cells);
    }
  }
  search.a = a;
  search.b = b;
  return n;
}

}  // namespace
}  // namespace bw::components::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace bw::components {

std::size_t OverlapSearch::next(Batch& batch) {
  return a.empty() || b.empty() ? 0 : BW_DISPATCH(find_overlaps)(*this, batch);
}

}  // namespace bw::components
#endif
