#include "census/output/decimal.hpp"

#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <cstdint>
#include <cstring>

namespace census {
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

// Halves the number into fours, those into pairs and those into digits, all lanes at once.
std::uint64_t eight_digits(std::uint32_t number) {
  const std::uint64_t fours = number / 10'000 | std::uint64_t{number % 10'000} << 32;
  const std::uint64_t hundreds = (fours * 10'486 >> 20) & 0x7f'0000'007f;
  const std::uint64_t pairs = hundreds | (fours - 100 * hundreds) << 16;
  const std::uint64_t tens = (pairs * 103 >> 10) & 0x000f'000f'000f'000f;
  return tens | (pairs - 10 * tens) << 8;
}

void store(std::uint64_t eight, char* out) {
  eight |= zero_characters;
  std::memcpy(out, &eight, sizeof eight);
}

struct Decimal {
  char first;
  std::uint64_t rest;  // eight digits
  int exponent;        // of the first digit
};

Decimal round_to_digits(double size) {
  const int binary_exponent = static_cast<int>(std::bit_cast<std::uint64_t>(size) >> 52) - 1023;
  int exponent = (binary_exponent * 1233) >> 12;  // times log10(2): one short at most
  const auto scaled = [&] { return size * powers[widest_exponent + digits - 1 - exponent] + 0.5; };
  exponent += scaled() >= 1e9 ? 1 : 0;
  const auto whole = static_cast<std::uint32_t>(scaled());
  return {static_cast<char>('0' + whole / eight_digit_limit),
          eight_digits(whole % eight_digit_limit), exponent};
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

char* print_decimal(double number, char* out) {
  const double size = std::abs(number);
  if (!(size > 1e-50 && size < 1e50)) {
    if (number == 0) return print_whole(0, out);
    return std::to_chars(out, out + most_decimal_chars, number, std::chars_format::general, digits)
        .ptr;
  }
  *out = '-';
  out += number < 0 ? 1 : 0;
  const auto [first, rest, exponent] = round_to_digits(size);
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

}  // namespace census
