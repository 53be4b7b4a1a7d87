#include "census/input/value_range.hpp"

#include <algorithm>

#include "census/simd.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "census/input/value_range.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "census/simd_inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace census::HWY_NAMESPACE {
namespace {

template <class Tag>
struct Bounds {
  HWY_INLINE explicit Bounds(const ValueRange::Lanes& range)
      : least(hn::LoadU(Tag(), range.least.data())),
        greatest(hn::LoadU(Tag(), range.greatest.data())) {}

  HWY_INLINE void widen(hn::Vec<Tag> values) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_SSE4  // There, a NaN gives the second operand.
    least = hn::Min(values, least);
    greatest = hn::Max(values, greatest);
#else
    least = hn::IfThenElse(hn::Lt(values, least), values, least);
    greatest = hn::IfThenElse(hn::Gt(values, greatest), values, greatest);
#endif
  }

  HWY_INLINE void store(ValueRange::Lanes& range) const {
    hn::StoreU(least, Tag(), range.least.data());
    hn::StoreU(greatest, Tag(), range.greatest.data());
  }

  hn::Vec<Tag> least;
  hn::Vec<Tag> greatest;
};

// The last vector overlaps the one before it.
template <class Tag>
HWY_INLINE void widen_by(Tag tag, const float* values, std::int64_t count,
                         ValueRange::Lanes& all_lanes, ValueRange::Lanes& flat_lanes) {
  Bounds<Tag> all(all_lanes);
  Bounds<Tag> flat(flat_lanes);
  const std::int64_t width = hn::MaxLanes(tag);
  const std::int64_t last = std::max<std::int64_t>(count - 1 - width, 0);
  const float* const beside = values + (count > 1 ? 1 : 0);
  for (std::int64_t next = 0; next < last + width; next += width) {
    const std::int64_t i = std::min(next, last);
    const auto own = hn::LoadU(tag, values + i);
    all.widen(own);
    flat.widen(
        hn::IfThenElse(hn::Eq(own, hn::LoadU(tag, beside + i)), own, hn::Set(tag, undefined)));
  }
  all.widen(hn::LoadU(tag, beside + last));
  all.store(all_lanes);
  flat.store(flat_lanes);
}

void widen(const float* values, std::int64_t count, ValueRange::Lanes& all,
           ValueRange::Lanes& flat) {
  count > vector_lanes ? widen_by(floats, values, count, all, flat)
                       : widen_by(hn::CappedTag<float, 1>(), values, count, all, flat);
}

}  // namespace
}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace census {

ValueRange::Lanes::Lanes() {
  least.fill(INFINITY);
  greatest.fill(-INFINITY);
}

void ValueRange::add(const float* values, std::int64_t count) {
  if (count > 0) CENSUS_DISPATCH(widen)(values, count, all_, flat_);
}

float ValueRange::height_of(const Lanes& range, int side) {
  return side == 0 ? -std::ranges::min(range.least) : std::ranges::max(range.greatest);
}

}  // namespace census
#endif
