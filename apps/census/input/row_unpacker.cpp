#include "census/input/row_unpacker.hpp"

#include "census/simd.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "census/input/row_unpacker.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "census/simd_inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace census::HWY_NAMESPACE {
namespace {

using Rule = RowUnpacker::Rule;

template <class Tag>
struct Bounds {
  HWY_INLINE explicit Bounds(const ValueRange::Lanes& range)
      : least(hn::Load(Tag(), range.least.data())),
        greatest(hn::Load(Tag(), range.greatest.data())) {}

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
    hn::Store(least, Tag(), range.least.data());
    hn::Store(greatest, Tag(), range.greatest.data());
  }

  hn::Vec<Tag> least;
  hn::Vec<Tag> greatest;
};

// Calls `visit` with the first cell of each vector. All but the first and the last are aligned in
// `out`, and those two overlap their neighbors.
template <class Tag>
HWY_INLINE void for_each_vector(Tag, const float* out, std::int64_t count, const auto& visit) {
  constexpr std::int64_t width = hn::MaxLanes(Tag());
  visit(0);
  const std::uintptr_t place = reinterpret_cast<std::uintptr_t>(out) / sizeof(float) % width;
#pragma GCC unroll 2
  for (auto i = static_cast<std::int64_t>(width - place); i < count - width; i += width) visit(i);
  visit(count - width);
}

// Each cell is compared with one neighbor. For vectors of one lane, `out` must hold the row
// already.
template <class Tag>
HWY_INLINE void note(Tag tag, const float* out, std::int64_t count, ValueRange& range,
                     const auto& values_at) {
  Bounds<Tag> all(range.all);
  Bounds<Tag> flat(range.flat);
  for_each_vector(
      tag, out, count, [&](std::int64_t i) HWY_ATTR __attribute__((always_inline)) {
        const auto own = values_at(i);
        auto beside = own;
        if constexpr (hn::MaxLanes(Tag()) > 1) {
          beside = hn::Reverse2(tag, own);
        } else {
          beside = hn::LoadU(tag, out + (i + 1 < count ? i + 1 : std::max<std::int64_t>(i - 1, 0)));
        }
        all.widen(own);
        flat.widen(hn::IfThenElse(hn::Eq(own, beside), own, hn::Set(tag, undefined)));
      });
  all.store(range.all);
  flat.store(range.flat);
}

void unpack_any(const Rule& rule, const std::byte* stored, std::int64_t count, float* out,
                ValueRange* range) {
  rule.encoding->unpack(stored, count, out);
  if (range == nullptr) return;
  const auto note_by = [&](auto tag) HWY_ATTR {
    note(tag, out, count, *range, [&](std::int64_t i) HWY_ATTR { return hn::LoadU(tag, out + i); });
  };
  count >= vector_lanes ? note_by(floats) : note_by(hn::CappedTag<float, 1>());
}

#if HWY_TARGET != HWY_SCALAR

// The stored values, as floats.
template <class Stored, bool Swapped, class Tag>
HWY_INLINE hn::Vec<Tag> load(Tag tag, const std::byte* stored) {
  const hn::Rebind<Stored, Tag> cells;
  const hn::Repartition<std::uint8_t, decltype(cells)> bytes;
  auto raw = hn::LoadU(bytes, reinterpret_cast<const std::uint8_t*>(stored));
  if constexpr (Swapped) {
    alignas(64) static constexpr auto order = [] {
      std::array<std::uint8_t, 64> places{};
      for (std::size_t i = 0; i < places.size(); ++i) places[i] = i % 16 ^ (sizeof(Stored) - 1);
      return places;
    }();
    raw = hn::TableLookupBytes(raw, hn::Load(bytes, order.data()));
  }
  if constexpr (std::is_same_v<Stored, float>) {
    return hn::BitCast(tag, raw);
  } else {
    return hn::ConvertTo(tag, hn::PromoteTo(hn::RebindToSigned<Tag>(), hn::BitCast(cells, raw)));
  }
}

template <class Tag>
HWY_INLINE hn::Vec<Tag> scaled(Tag tag, hn::Vec<Tag> values, double scale, double offset) {
  const hn::Half<Tag> half;
  const hn::Rebind<double, decltype(half)> doubles;
  const auto in_float64 = [&](auto some) HWY_ATTR __attribute__((always_inline)) {
    return hn::DemoteTo(
        half, hn::PromoteTo(doubles, some) * hn::Set(doubles, scale) + hn::Set(doubles, offset));
  };
  return hn::Combine(tag, in_float64(hn::UpperHalf(half, values)),
                     in_float64(hn::LowerHalf(half, values)));
}

// Unless it is `Elaborate`, the rule has at most one missing value, and no valid range.
template <class Stored, bool Swapped, bool Elaborate, int Width = vector_lanes>
void unpack_usual(const Rule& given, const std::byte* stored, std::int64_t count, float* out,
                  ValueRange* range) {
  if (count < Width) {
    return count < 4 ? unpack_any(given, stored, count, out, range)
                     : unpack_usual<Stored, Swapped, true, 4>(given, stored, count, out, range);
  }
  const hn::CappedTag<float, Width> tag;
  const Rule rule = given;  // Local copies stay in registers across the stores.
  const double scale = rule.encoding->scale;
  const double offset = rule.encoding->offset;
  const auto unpack = [&](std::int64_t i) HWY_ATTR __attribute__((always_inline)) {
    auto values = load<Stored, Swapped>(tag, stored + i * sizeof(Stored));
    auto is_missing = hn::Eq(values, hn::Set(tag, rule.missing[0]));
    if constexpr (Elaborate) {
      is_missing = hn::Or(hn::Or(is_missing, hn::Eq(values, hn::Set(tag, rule.missing[1]))),
                          hn::Or(hn::Lt(values, hn::Set(tag, rule.valid_min)),
                                 hn::Gt(values, hn::Set(tag, rule.valid_max))));
    }
    if constexpr (!std::is_same_v<Stored, float>) values = scaled(tag, values, scale, offset);
    values = hn::IfThenElse(is_missing, hn::Set(tag, undefined), values);
    hn::StoreU(values, tag, out + i);
    return values;
  };
  range != nullptr ? note(tag, out, count, *range, unpack)
                   : for_each_vector(tag, out, count, unpack);
}

template <class Stored>
RowUnpacker::Kernel kernel_for(const Rule& rule) {
  const bool is_elaborate =
      !std::isnan(rule.missing[1]) || !std::isnan(rule.valid_min) || !std::isnan(rule.valid_max);
  return rule.encoding->swapped ? unpack_usual<Stored, true, true>
         : is_elaborate         ? unpack_usual<Stored, false, true>
                                : unpack_usual<Stored, false, false>;
}

#endif

RowUnpacker::Kernel choose_kernel([[maybe_unused]] const Rule& rule,
                                  [[maybe_unused]] bool is_usual) {
#if HWY_TARGET != HWY_SCALAR
  if (is_usual) {
    return rule.encoding->type() == bw::DataType::float32 ? kernel_for<float>(rule)
                                                          : kernel_for<std::int16_t>(rule);
  }
#endif
  return unpack_any;
}

}  // namespace
}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace census {
namespace {

// Returns false if the rule cannot say all that its encoding does.
template <class Stored>
bool fill_in(RowUnpacker::Rule& rule) {
  const auto* missing = std::get_if<std::vector<Stored>>(&rule.encoding->missing);
  if (missing == nullptr) return false;
  std::size_t count = 0;
  for (const float value : *missing) {
    if (std::isnan(value) || std::ranges::count(rule.missing, value) > 0) continue;
    if (count == rule.missing.size()) return false;
    rule.missing[count++] = value;
  }
  const auto take = [](double limit, float& exact) {
    if (std::isinf(limit)) return true;
    using Limits = std::numeric_limits<Stored>;
    if (!(limit > Limits::lowest() && limit <= Limits::max())) return false;
    exact = static_cast<Stored>(limit);
    return exact == limit && exact < std::numeric_limits<float>::max();
  };
  return rule.encoding->valid_min <= rule.encoding->valid_max &&
         take(rule.encoding->valid_min, rule.valid_min) &&
         take(rule.encoding->valid_max, rule.valid_max);
}

}  // namespace

RowUnpacker::RowUnpacker(const bw::Encoding& encoding, ValueRange* range)
    : rule_{&encoding}, range_(range) {
  const bool is_usual = (encoding.scale == 1 && encoding.offset == 0 && fill_in<float>(rule_)) ||
                        (!encoding.is_unsigned && fill_in<std::int16_t>(rule_));
  kernel_ = CENSUS_DISPATCH(choose_kernel)(rule_, is_usual);
}

}  // namespace census
#endif
