#include "io/output/decimal.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <blockwork/kernel.hpp>
#include <charconv>
#include <cmath>
#include <cstdint>
#include <cstring>

namespace bw::io {
namespace {

constexpr int digits = 9;
constexpr int widest_exponent = 60;

// Ten to the power of the index less `widest_exponent`.
constexpr auto powers = [] {
  std::array<double, 2 * widest_exponent + 1> table{};
  double power = 1;
  for (int i = 0; i <= widest_exponent; ++i, power *= 10) {
    table[widest_exponent + i] = power;
    table[widest_exponent - i] = 1 / power;
  }
  return table;
}();

// Digits stay in a register, one to a byte and the first lowest, until they are stored for good: a
// load across several small stores would wait for all of them.
static_assert(std::endian::native == std::endian::little);
constexpr std::uint64_t zero_characters = 0x3030'3030'3030'3030;
constexpr std::uint32_t eight_digit_limit = 100'000'000;

// Splits the number into two pairs of digits, and then both pairs into digits at once.
[[gnu::always_inline]] inline std::uint32_t four_digits(std::uint32_t number) {
  const std::uint32_t hundreds = number * 5243 >> 19;
  const std::uint32_t pairs = hundreds | (number - 100 * hundreds) << 16;
  const std::uint32_t tens = (pairs * 103 >> 10) & 0x000f'000f;
  return tens | (pairs - 10 * tens) << 8;
}

std::uint64_t eight_digits(std::uint32_t number) {
  return four_digits(number / 10'000) | std::uint64_t{four_digits(number % 10'000)} << 32;
}

void store(std::uint64_t eight, char* out) {
  eight |= zero_characters;
  std::memcpy(out, &eight, sizeof eight);
}

BW_KERNEL void round_all(const double* __restrict numbers, std::int32_t* __restrict exponents,
                         std::uint32_t* __restrict first, std::uint32_t* __restrict middle,
                         std::uint32_t* __restrict last) {
  for (std::size_t i = 0; i < Decimals::count; ++i) {
    // The exponent is clamped without a branch. print() leaves numbers beyond it to std::to_chars.
    const auto bits = std::bit_cast<std::int64_t>(std::abs(numbers[i]));
    const int binary_exponent = std::min(std::max(static_cast<int>(bits >> 52) - 1023, -170), 170);
    const auto size =
        std::bit_cast<double>((bits & ((1LL << 52) - 1)) | (binary_exponent + 1023LL) << 52);
    const int guess = (binary_exponent * 1233) >> 12;  // times log10(2): one short at most
    const int power = widest_exponent + digits - 1 - guess;
    const double scaled = size * powers[power] + 0.5;
    const double tenth = size * powers[power - 1] + 0.5;
    exponents[i] = guess + (scaled >= 1e9 ? 1 : 0);
    const auto whole =
        static_cast<std::uint32_t>(static_cast<std::int32_t>(scaled >= 1e9 ? tenth : scaled));
    first[i] = whole / eight_digit_limit;
    middle[i] = four_digits(whole / 10'000 % 10'000);
    last[i] = four_digits(whole % 10'000);
  }
}

}  // namespace

char* print_whole(std::uint64_t number, char* out) {
  if (number >= eight_digit_limit) {
    out = print_whole(number / eight_digit_limit, out);
    store(eight_digits(number % eight_digit_limit), out);
    return out + 8;
  }
  const std::uint64_t eight = eight_digits(number);
  const int leading_zeros = std::countr_zero(eight | std::uint64_t{1} << 56) / 8;
  store(eight >> 8 * leading_zeros, out);
  return out + 8 - leading_zeros;
}

void Decimals::round() {
  round_all(numbers_.data(), exponents_.data(), digits_[0].data(), digits_[1].data(),
            digits_[2].data());
}

char* Decimals::print(std::size_t index, char* out) const {
  const double number = numbers_[index];
  if (!(std::abs(number) > 1e-50 && std::abs(number) < 1e50)) {
    if (number == 0) return print_whole(0, out);
    return std::to_chars(out, out + max_decimal_chars, number, std::chars_format::general, digits)
        .ptr;
  }
  *out = '-';
  out += number < 0 ? 1 : 0;
  const int exponent = exponents_[index];
  const auto first = static_cast<char>('0' + digits_[0][index]);
  const std::uint64_t rest = digits_[1][index] | std::uint64_t{digits_[2][index]} << 32;
  const int kept =
      static_cast<int>(std::bit_width(rest) + 7) / 8;  // of `rest`, less its last zeros
  const bool scientific = exponent < -4 || exponent >= digits;
  if (exponent < 0 && !scientific) {
    store(0, out);
    out[1] = '.';
    out += 1 - exponent;
    *out = first;
    store(rest, out + 1);
    return out + 1 + kept;
  }
  const int before_point = scientific ? 0 : exponent;  // of `rest`
  *out++ = first;
  store(rest, out);
  out[before_point] = '.';
  store(rest >> 4 * before_point >> 4 * before_point, out + before_point + 1);
  out += kept > before_point ? kept + 1 : before_point;
  if (!scientific) return out;
  out[0] = 'e';
  out[1] = exponent < 0 ? '-' : '+';
  out[2] = static_cast<char>('0' + std::abs(exponent) / 10);
  out[3] = static_cast<char>('0' + std::abs(exponent) % 10);
  return out + 4;
}

char* print_decimal(double number, char* out) {
  Decimals decimals;
  decimals.set(0, number);
  decimals.round();
  return decimals.print(0, out);
}

}  // namespace bw::io
