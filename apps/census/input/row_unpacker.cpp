#include "census/input/row_unpacker.hpp"

#include <map>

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

// Rows lie too far apart for the processor to foresee.
constexpr std::int64_t rows_ahead = 2;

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

bool unpack_any(const Rule& rule, Plane stored, std::int64_t count, float* out) {
  prefetch(stored.row(rows_ahead), count * rule.encoding->cell_bytes());
  const bool is_doubtful = rule.encoding->unpack(stored.first, count, out);
  if (rule.range == nullptr) return is_doubtful;
  const auto note_by = [&](auto tag) HWY_ATTR {
    note(tag, out, count, *rule.range,
         [&](std::int64_t i) HWY_ATTR { return hn::LoadU(tag, out + i); });
  };
  count >= vector_lanes ? note_by(floats) : note_by(hn::CappedTag<float, 1>());
  return is_doubtful;
}

// Emulated vectors narrow a huge float64 to the largest float32, and not to infinity.
#if HWY_TARGET != HWY_SCALAR && HWY_TARGET != HWY_EMU128

template <bool Swapped, class Tag>
HWY_INLINE hn::Vec<Tag> load(Tag cells, const std::byte* stored) {
  const hn::Repartition<std::uint8_t, decltype(cells)> bytes;
  auto raw = hn::LoadU(bytes, reinterpret_cast<const std::uint8_t*>(stored));
  if constexpr (Swapped) {
    alignas(64) static constexpr auto order = [] {
      std::array<std::uint8_t, 64> places{};
      for (std::size_t i = 0; i < places.size(); ++i)
        places[i] = i % 16 ^ (sizeof(hn::TFromD<Tag>) - 1);
      return places;
    }();
    raw = hn::TableLookupBytes(raw, hn::Load(bytes, order.data()));
  }
  return hn::BitCast(cells, raw);
}

template <class Vector>
HWY_INLINE auto widened(Vector cells) {
  if constexpr (sizeof(hn::TFromV<Vector>) == sizeof(std::int32_t)) {
    return cells;
  } else {
    return hn::PromoteTo(hn::Rebind<std::int32_t, hn::DFromV<Vector>>(), cells);
  }
}

// The most that a kernel's rule may have.
enum class Marks : std::uint8_t { one_value, two_values, two_values_and_range };

// Adds to `outliers` the lanes that lie outside the range and hold neither missing value.
template <Marks Most, class Tag>
HWY_INLINE hn::Vec<Tag> unless_missing(Tag tag, const Rule& rule, hn::Vec<Tag> stored,
                                       hn::Vec<Tag> values, hn::Mask<Tag>& outliers) {
  const auto all = [&](double one)
                       HWY_ATTR { return hn::Set(tag, static_cast<hn::TFromD<Tag>>(one)); };
  auto is_missing = hn::Eq(stored, all(rule.missing[0]));
  if constexpr (Most != Marks::one_value)
    is_missing = hn::Or(is_missing, hn::Eq(stored, all(rule.missing[1])));
  if constexpr (Most == Marks::two_values_and_range) {
    const auto is_outside =
        hn::Or(hn::Lt(stored, all(rule.valid_min)), hn::Gt(stored, all(rule.valid_max)));
    outliers = hn::Or(outliers, hn::AndNot(is_missing, is_outside));
    is_missing = hn::Or(is_missing, is_outside);
  }
  return hn::IfThenElse(is_missing, all(NAN), values);
}

struct Packing {
  double scale;
  double offset;

  template <class Tag>
  HWY_INLINE hn::Vec<Tag> in_float64(Tag tag, hn::Vec<Tag> stored) const {
    return stored * hn::Set(tag, scale) + hn::Set(tag, offset);
  }

  template <class Tag>
  HWY_INLINE hn::Vec<Tag> in_float32(Tag tag, hn::Vec<Tag> stored) const {
    const auto high = static_cast<float>(scale);
    const auto rest = hn::MulAdd(stored, hn::Set(tag, static_cast<float>(scale - high)),
                                 hn::Set(tag, static_cast<float>(offset)));
    return hn::MulAdd(stored, hn::Set(tag, high), rest);
  }

  // Whether the two give the same bits for every int16, as they do for most packings.
  bool suits_float32() const {
    constexpr hn::Half<decltype(floats)> half;
    constexpr hn::Rebind<double, decltype(half)> wide;
    constexpr hn::RebindToSigned<decltype(half)> bits;
    for (int first = INT16_MIN; first <= INT16_MAX; first += vector_lanes / 2) {
      const auto stored = hn::Iota(half, 0) + hn::Set(half, static_cast<float>(first));
      const auto wanted = hn::DemoteTo(half, in_float64(wide, hn::PromoteTo(wide, stored)));
      if (!hn::AllTrue(
              bits, hn::Eq(hn::BitCast(bits, wanted), hn::BitCast(bits, in_float32(half, stored)))))
        return false;
    }
    return true;
  }
};

bool suits_float32(const bw::Encoding& encoding) {
  constexpr std::size_t max_known = 64;  // Each file may have a packing of its own.
  thread_local std::map<std::array<std::uint64_t, 2>, bool> known;
  if (known.size() > max_known) known.clear();
  const Packing packing{encoding.scale, encoding.offset};
  const auto [found, is_new] =
      known.try_emplace(std::bit_cast<std::array<std::uint64_t, 2>>(packing));
  if (is_new) found->second = packing.suits_float32();
  return found->second;
}

// It computes in `Real`, which holds each stored value exactly.
template <class Stored, class Real, bool Swapped, Marks Most, int Width = vector_lanes>
bool unpack_usual(const Rule& given, Plane stored, std::int64_t count, float* out) {
  if (count < Width) {
    return count < 4 ? unpack_any(given, stored, count, out)
                     : unpack_usual<Stored, Real, Swapped, Marks::two_values_and_range, 4>(
                           given, stored, count, out);
  }
  constexpr hn::CappedTag<float, Width> tag;
  constexpr hn::Repartition<Real, decltype(tag)> reals;
  const Rule rule = given;  // Local copies stay in registers across the stores.
  const Packing packing{rule.encoding->scale, rule.encoding->offset};
  auto outliers = hn::FirstN(reals, 0);
  const auto reals_at = [&](std::int64_t i) HWY_ATTR __attribute__((always_inline)) {
    const auto cells =
        load<Swapped>(hn::Rebind<Stored, decltype(reals)>(), stored.first + i * sizeof(Stored));
    if constexpr (std::is_same_v<Stored, float>) {
      return unless_missing<Most>(reals, rule, cells, cells, outliers);
    } else if constexpr (std::is_same_v<Stored, double>) {
      return unless_missing<Most>(reals, rule, cells, packing.in_float64(reals, cells), outliers);
    } else if constexpr (std::is_same_v<Real, float>) {
      const auto exact = hn::ConvertTo(reals, widened(cells));
      return unless_missing<Most>(reals, rule, exact, packing.in_float32(reals, exact), outliers);
    } else {
      const auto exact = hn::PromoteTo(reals, widened(cells));
      return unless_missing<Most>(reals, rule, exact, packing.in_float64(reals, exact), outliers);
    }
  };
  const std::byte* const ahead = stored.row(rows_ahead);
  const auto unpack = [&](std::int64_t i) HWY_ATTR __attribute__((always_inline)) {
    for (std::size_t line = 0; line < Width * sizeof(Stored); line += cache_line_bytes)
      __builtin_prefetch(ahead + i * sizeof(Stored) + line);
    auto values = hn::Zero(tag);
    if constexpr (std::is_same_v<Real, float>) {
      values = reals_at(i);
    } else {
      constexpr hn::Half<decltype(tag)> half;
      values = hn::Combine(tag, hn::DemoteTo(half, reals_at(i + Width / 2)),
                           hn::DemoteTo(half, reals_at(i)));
    }
    hn::StoreU(values, tag, out + i);
    return values;
  };
  __builtin_prefetch(ahead + count * sizeof(Stored) - 1);
  rule.range != nullptr ? note(tag, out, count, *rule.range, unpack)
                        : for_each_vector(tag, out, count, unpack);
  return Most == Marks::two_values_and_range && !hn::AllFalse(reals, outliers) &&
         !rule.encoding->is_range_trusted;
}

// Returns false if the rule cannot say all that its encoding does.
template <class Stored>
bool fill_in(Rule& rule) {
  const bw::Encoding& encoding = *rule.encoding;
  std::size_t count = 0;
  for (const double value : std::get<std::vector<Stored>>(encoding.missing)) {
    if (std::isnan(value) || std::ranges::count(rule.missing, value) > 0) continue;
    if (count == rule.missing.size()) return false;
    rule.missing[count++] = value;
  }
  const auto take = [](double limit, double& exact) {
    using Limits = std::numeric_limits<Stored>;
    if (std::isinf(limit)) return true;
    exact = limit;
    // The encoding takes the extreme values of a float for infinities.
    const bool is_inside = Limits::is_integer ? limit >= Limits::lowest() && limit <= Limits::max()
                                              : std::abs(limit) < Limits::max();
    return is_inside && static_cast<Stored>(limit) == limit;
  };
  return !encoding.is_unsigned && encoding.valid_min <= encoding.valid_max &&
         take(encoding.valid_min, rule.valid_min) && take(encoding.valid_max, rule.valid_max);
}

template <class Stored, class Real>
RowUnpacker::Kernel kernel_for(Rule& rule) {
  if (!fill_in<Stored>(rule)) return unpack_any;
  const bool is_swapped = rule.encoding->swapped;
  if (!std::isnan(rule.valid_min) || !std::isnan(rule.valid_max)) {
    return is_swapped ? unpack_usual<Stored, Real, true, Marks::two_values_and_range>
                      : unpack_usual<Stored, Real, false, Marks::two_values_and_range>;
  }
  if (is_swapped) return unpack_usual<Stored, Real, true, Marks::two_values>;
  return std::isnan(rule.missing[1]) ? unpack_usual<Stored, Real, false, Marks::one_value>
                                     : unpack_usual<Stored, Real, false, Marks::two_values>;
}

#endif

RowUnpacker::Kernel choose_kernel([[maybe_unused]] Rule& rule) {
#if HWY_TARGET != HWY_SCALAR && HWY_TARGET != HWY_EMU128
  using enum bw::DataType;
  const bw::Encoding& encoding = *rule.encoding;
  if (encoding.type() == float32 && encoding.scale == 1 && encoding.offset == 0)
    return kernel_for<float, float>(rule);
  if (encoding.type() == float64) return kernel_for<double, double>(rule);
  if (encoding.type() == int32) return kernel_for<std::int32_t, double>(rule);
  if (encoding.type() == int16) {
    return suits_float32(encoding) ? kernel_for<std::int16_t, float>(rule)
                                   : kernel_for<std::int16_t, double>(rule);
  }
#endif
  return unpack_any;
}

}  // namespace
}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace census {

RowUnpacker::RowUnpacker(const bw::Encoding& encoding, ValueRange* range)
    : rule_{.encoding = &encoding, .range = range},
      kernel_(CENSUS_DISPATCH(choose_kernel)(rule_)) {}

}  // namespace census
#endif
