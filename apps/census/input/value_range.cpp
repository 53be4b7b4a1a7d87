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

// Each cell is compared with one neighbor. The last vector overlaps the one before it.
template <class Tag>
HWY_INLINE void widen_by(Tag tag, const float* values, std::int64_t count,
                         ValueRange::Lanes& all_lanes, ValueRange::Lanes& flat_lanes) {
  Bounds<Tag> all(all_lanes);
  Bounds<Tag> flat(flat_lanes);
  constexpr std::int64_t width = hn::MaxLanes(Tag());
  const auto add = [&](std::int64_t i) HWY_ATTR {
    const auto own = hn::LoadU(tag, values + i);
    auto beside = own;
    if constexpr (width > 1) {
      beside = hn::Reverse2(tag, own);
    } else {
      beside = hn::LoadU(tag, values + (i + 1 < count ? i + 1 : std::max<std::int64_t>(i - 1, 0)));
    }
    all.widen(own);
    flat.widen(hn::IfThenElse(hn::Eq(own, beside), own, hn::Set(tag, undefined)));
  };
  for (std::int64_t i = 0; i + width < count; i += width) add(i);
  add(count - width);
  all.store(all_lanes);
  flat.store(flat_lanes);
}

void widen(const float* values, std::int64_t count, ValueRange::Lanes& all,
           ValueRange::Lanes& flat) {
  count >= vector_lanes ? widen_by(floats, values, count, all, flat)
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
