#include "io/number_filters.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <blockwork/errors.hpp>
#include <chrono>

#include "io/data_type.hpp"

namespace bw::io {
namespace {

using Words = std::array<std::uint32_t, 2>;

template <class From, class To>
std::size_t transform(std::span<const std::byte> in, std::span<std::byte> out, auto change) {
  const std::size_t count = in.size() / sizeof(From);
  if (in.size() % sizeof(From) != 0 || count > out.size() / sizeof(To))
    throw Malformed("it has the wrong size");
  for (std::size_t i = 0; i < count; ++i) {
    From stored;
    std::memcpy(&stored, &in[i * sizeof stored], sizeof stored);
    const To value = change(stored, i);
    std::memcpy(&out[i * sizeof value], &value, sizeof value);
  }
  return count * sizeof(To);
}

// Integers wrap around, as in NumPy.
template <class T>
T sum_of(T a, T b) {
  if constexpr (std::is_floating_point_v<T>)
    return a + b;
  else
    return static_cast<T>(static_cast<std::uint64_t>(a) + static_cast<std::uint64_t>(b));
}

// A date that is out of range becomes NumPy's NaT.
std::int64_t days_for_months(std::int64_t steps, std::uint32_t months_in_a_step) {
  using namespace std::chrono;
  constexpr double max_months = 12 * 30'000;
  const double count = static_cast<double>(steps) * months_in_a_step;
  if (std::abs(count) > max_months) return INT64_MIN;
  return sys_days((1970y / January + months(static_cast<int>(count))) / 1)
      .time_since_epoch()
      .count();
}

void check_parameters(const Codec& codec) {
  const std::vector<std::uint32_t>& words = codec.parameters;
  const bool is_scaling = codec.kind == Codec::Kind::scaling;
  if (words.size() < (is_scaling                          ? 6U
                      : codec.kind == Codec::Kind::months ? 3U
                                                          : 1U) ||
      std::max(words[0], words[is_scaling ? 1 : 0]) > static_cast<std::uint32_t>(DataType::uint64))
    throw Malformed("a filter on numbers has the wrong parameters");
}

}  // namespace

Codec delta_filter(DataType type) {
  return {Codec::Kind::delta, {static_cast<std::uint32_t>(type)}};
}

Codec scaling_filter(DataType type, DataType stored, double scale, double offset) {
  const auto [a, b] = std::bit_cast<Words>(scale);
  const auto [c, d] = std::bit_cast<Words>(offset);
  return {Codec::Kind::scaling,
          {static_cast<std::uint32_t>(stored), static_cast<std::uint32_t>(type), a, b, c, d}};
}

Codec byte_swap_filter(DataType type) {
  return {Codec::Kind::byte_swap, {static_cast<std::uint32_t>(type)}};
}

Codec months_filter(std::uint32_t months_in_a_step, bool swapped) {
  return {Codec::Kind::months,
          {static_cast<std::uint32_t>(DataType::int64), months_in_a_step, swapped ? 1U : 0U}};
}

double growth_by_scaling(const Codec& codec) {
  check_parameters(codec);
  const auto bytes = [&](int at) {
    return with_type(static_cast<DataType>(codec.parameters.at(at)),
                     [](auto one) -> double { return sizeof one; });
  };
  return std::max(bytes(0) / bytes(1), 1.0);
}

std::size_t undo_number_filter(const Codec& codec, std::span<const std::byte> in,
                               std::span<std::byte> out) {
  const std::vector<std::uint32_t>& words = codec.parameters;
  check_parameters(codec);
  if (codec.kind == Codec::Kind::months) {
    const auto in_order = [&](std::uint64_t bits) {
      return words[2] != 0 ? __builtin_bswap64(bits) : bits;
    };
    return transform<std::uint64_t, std::uint64_t>(in, out, [&](std::uint64_t steps, std::size_t) {
      return in_order(days_for_months(static_cast<std::int64_t>(in_order(steps)), words[1]));
    });
  }
  return with_type(static_cast<DataType>(words.at(0)), [&]<class T>(T sum) {
    if (codec.kind == Codec::Kind::delta) {
      return transform<T, T>(
          in, out, [&](T step, std::size_t i) { return sum = i == 0 ? step : sum_of(sum, step); });
    }
    if (codec.kind == Codec::Kind::byte_swap) {
      using Cell = std::array<std::byte, sizeof(T)>;
      return transform<Cell, Cell>(in, out, [](Cell cell, std::size_t) {
        std::ranges::reverse(cell);
        return cell;
      });
    }
    const auto scale = std::bit_cast<double>(Words{words.at(2), words.at(3)});
    const auto offset = std::bit_cast<double>(Words{words.at(4), words.at(5)});
    return with_type(static_cast<DataType>(words[1]), [&]<class Value>(Value) {
      return transform<T, Value>(in, out, [=](T stored, std::size_t) {
        if constexpr (std::is_integral_v<Value>) {
          return static_cast<Value>(stored);
        } else {
          return static_cast<Value>(static_cast<double>(stored) / scale + offset);
        }
      });
    });
  });
}

}  // namespace bw::io
