#include "io/output/packed_reals.hpp"

#include <algorithm>
#include <bit>
#include <blockwork/kernel.hpp>
#include <cmath>

#include "io/output/decimal.hpp"
#include "io/output/packed_numbers.hpp"

namespace bw::io {
namespace {

using Batch = PackedNumbers::Batch;
constexpr std::size_t batch_size = PackedNumbers::batch_size;
constexpr std::uint64_t no_correction = 1 << 7;  // The codes of roots go up to twice this.

constexpr int rotation_of(RealCoding::Kind kind) { return kind == RealCoding::Kind::floats; }

bool is_float(std::uint64_t value) {
  return static_cast<float>(std::bit_cast<double>(value)) == std::bit_cast<double>(value);
}

BW_KERNEL std::optional<RealCoding> encode_floats(std::span<const std::uint64_t> values,
                                                  std::uint64_t* __restrict codes) {
  std::uint64_t others = 0;
  std::uint64_t differences = 0;
  for (const std::uint64_t value : values) {
    others += is_float(value) ? 0 : 1;
    differences |= value ^ values.front();
  }
  if (others > 0) return std::nullopt;
  using enum RealCoding::Kind;
  const RealCoding coding{differences >> 63 != 0 ? floats : floats_of_one_sign};
  const std::uint32_t rotation = rotation_of(coding.kind);
  for (std::size_t i = 0; i < values.size(); ++i) {
    const auto bits =
        std::bit_cast<std::uint32_t>(static_cast<float>(std::bit_cast<double>(values[i])));
    codes[i] = bits << rotation | (bits >> 31 & rotation);
  }
  return coding;
}

BW_KERNEL void decode_floats(std::span<const std::uint64_t> codes, std::uint32_t rotation,
                             std::uint64_t* __restrict values) {
  for (std::size_t i = 0; i < codes.size(); ++i) {
    const auto code = static_cast<std::uint32_t>(codes[i]);
    const double value = std::bit_cast<float>(code >> rotation | (code & rotation) << 31);
    values[i] = std::bit_cast<std::uint64_t>(value);
  }
}

// IEEE 754 fixes every bit of a product and of a square root, so all machines agree.
BW_KERNEL void predict_roots(std::span<const std::uint64_t> before, double factor,
                             std::uint64_t* numerals) {
  alignas(64) std::array<double, batch_size> sizes;
  alignas(64) Batch roots;
  sizes_of_numerals(before, sizes.data());
  for (std::size_t i = 0; i < before.size(); ++i)
    roots[i] = std::bit_cast<std::uint64_t>(factor * std::sqrt(sizes[i]));
  round_to_nine_digits({roots.data(), before.size()}, numerals);
}

// The mean over the first few rows, whose roundings then mostly cancel.
std::optional<double> factor_of_roots(std::span<const std::uint64_t> values,
                                      std::span<const std::uint64_t> before) {
  std::array<double, 16> sizes;
  if (before.size() < sizes.size()) return std::nullopt;
  sizes_of_numerals(before.first(sizes.size()), sizes.data());
  const double first = std::bit_cast<double>(values[0]) / std::sqrt(sizes[0]);
  double sum = 0;
  for (std::size_t i = 0; i < sizes.size(); ++i) {
    const double factor = std::bit_cast<double>(values[i]) / std::sqrt(sizes[i]);
    if (!(std::abs(factor - first) < 1e-6 * first)) return std::nullopt;
    sum += factor;
  }
  return sum / sizes.size();
}

BW_KERNEL bool encode_roots(std::span<const std::uint64_t> numerals,
                            std::span<const std::uint64_t> before, double factor,
                            std::uint64_t* __restrict codes) {
  for (std::size_t first = 0; first < before.size(); first += batch_size) {
    predict_roots(before.subspan(first, std::min(batch_size, before.size() - first)), factor,
                  codes + first);
  }
  std::uint64_t all = 0;
  for (std::size_t i = 0; i < numerals.size(); ++i) {
    codes[i] = no_correction + numerals[i] - codes[i];
    all |= codes[i];
  }
  return all < 2 * no_correction;
}

BW_KERNEL void correct(std::span<const std::uint64_t> codes, std::uint64_t* __restrict numerals) {
  for (std::size_t i = 0; i < codes.size(); ++i) numerals[i] += codes[i] - no_correction;
}

}  // namespace

std::optional<RealCoding> RealCoding::encode(std::span<const std::uint64_t> values,
                                             std::span<const std::uint64_t> numerals,
                                             std::span<const std::uint64_t> before,
                                             std::span<std::uint64_t> codes) {
  const std::optional<double> factor = factor_of_roots(values, before);
  if (factor && encode_roots(numerals, before, *factor, codes.data()))
    return RealCoding{Kind::roots, *factor};
  return is_float(values.back()) ? encode_floats(values, codes.data()) : std::nullopt;
}

void RealCoding::decode(std::span<const std::uint64_t> codes,
                        std::span<std::uint64_t> numerals) const {
  if (kind == Kind::roots) {
    predict_roots(numerals, factor, numerals.data());
    return correct(codes, numerals.data());
  }
  alignas(64) Batch values;
  decode_floats(codes, rotation_of(kind), values.data());
  round_to_nine_digits({values.data(), codes.size()}, numerals.data());
}

}  // namespace bw::io
