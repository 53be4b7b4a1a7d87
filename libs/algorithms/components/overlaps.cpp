// This walks through both lists as a merge does, but takes a whole vector of runs at each step. Two
// runs overlap if one of them begins inside the other, so a step looks up the beginnings of each
// vector among the runs of the other. See journal/labelling-speed.md.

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

// Offsets have 2^31 added, since most processors compare only signed numbers.
struct RunVector {
  Ints begin;
  Ints end;
  Ints kind;
  Ints component;
  std::size_t count;
  std::uint32_t last_end;  // without the 2^31
};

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
  hn::LoadInterleaved4(ints, static_cast<const std::int32_t*>(from), loaded.begin, loaded.end,
                       loaded.kind, loaded.component);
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

// Stores the overlaps in which a run of `inner` begins inside one of `outer`, and returns their
// number. Those in which both begin at once are left out unless `WithTies`.
template <bool WithTies>
HWY_INLINE std::size_t store_overlaps(const RunVector& inner, const RunVector& outer,
                                      std::uint32_t* inner_components,
                                      std::uint32_t* outer_components, std::uint32_t* all_cells) {
  // A search, in each lane, for the first outer run that ends after the inner one begins. It tries
  // three places at once, since the time goes on waiting for each comparison.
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
  const Ints begin = pick(outer.begin, index);
  const Ints end = hn::Min(pick(outer.end, index), inner.end);
  const hn::RebindToUnsigned<Tag> words;
  const Ints cells = hn::BitCast(ints, hn::BitCast(words, end) - hn::BitCast(words, inner.begin));
  auto found = hn::And(hn::Gt(end, inner.begin), hn::Eq(pick(outer.kind, index), inner.kind));
  found = WithTies ? hn::AndNot(hn::Gt(begin, inner.begin), found)
                   : hn::And(hn::Gt(inner.begin, begin), found);
  const std::uint32_t bits = simd::bits_of(ints, found);
  const simd::Compressor<Tag> compress(bits);
  hn::StoreU(hn::BitCast(words, compress(inner.component)), words, inner_components);
  hn::StoreU(hn::BitCast(words, compress(pick(outer.component, index))), words, outer_components);
  hn::StoreU(hn::BitCast(words, compress(cells)), words, all_cells);
  return std::popcount(bits);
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
    n += store_overlaps<true>(in_a, in_b, &batch.a[n], &batch.b[n], &batch.cells[n]);
    n += store_overlaps<false>(in_b, in_a, &batch.b[n], &batch.a[n], &batch.cells[n]);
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
