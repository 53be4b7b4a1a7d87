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

constexpr auto triples = [] {
  std::array<std::array<char, 4>, 1000> table{};
  for (int i = 0; i < 1000; ++i) {
    table[i] = {static_cast<char>('0' + i / 100), static_cast<char>('0' + i / 10 % 10),
                static_cast<char>('0' + i % 10), '0'};
  }
  return table;
}();

struct Decimal {
  std::array<char, 2 * digits> text;  // the digits first
  int exponent;                       // of the first digit
};

Decimal round_to_digits(double size) {
  const int binary_exponent = static_cast<int>(std::bit_cast<std::uint64_t>(size) >> 52) - 1023;
  Decimal decimal{.exponent = (binary_exponent * 1233) >> 12};  // times log10(2): one short at most
  const auto scaled = [&] {
    return size * powers[widest_exponent + digits - 1 - decimal.exponent] + 0.5;
  };
  decimal.exponent += scaled() >= 1e9 ? 1 : 0;
  const auto whole = static_cast<std::uint32_t>(scaled());
  std::memcpy(&decimal.text[0], &triples[whole / 1'000'000], 4);
  std::memcpy(&decimal.text[3], &triples[whole / 1000 % 1000], 4);
  std::memcpy(&decimal.text[6], &triples[whole % 1000], 4);
  return decimal;
}

}  // namespace

char* print_decimal(double number, char* out) {
  if (number == 0) {
    *out = '0';
    return out + 1;
  }
  const double size = std::abs(number);
  if (!(size > 1e-50 && size < 1e50)) {
    return std::to_chars(out, out + most_decimal_chars, number, std::chars_format::general, digits)
        .ptr;
  }
  *out = '-';
  out += number < 0 ? 1 : 0;
  const auto [text, exponent] = round_to_digits(size);
  const bool scientific = exponent < -4 || exponent >= digits;
  if (scientific || exponent >= 0) {
    const int before_point = scientific ? 1 : exponent + 1;
    std::memcpy(out, text.data(), digits);
    std::memcpy(out + before_point + 1, &text[before_point], digits);
    out[before_point] = '.';
    out += digits + 1;
  } else {
    constexpr std::array zeros{'0', '.', '0', '0', '0'};
    std::memcpy(out, zeros.data(), zeros.size());
    std::memcpy(out + 1 - exponent, text.data(), digits);
    out += 1 - exponent + digits;
  }
  while (out[-1] == '0') --out;
  if (out[-1] == '.') --out;
  if (!scientific) return out;
  std::memcpy(out + 1, &triples[std::abs(exponent)], 3);
  out[0] = 'e';
  out[1] = exponent < 0 ? '-' : '+';
  return out + 4;
}

}  // namespace census
