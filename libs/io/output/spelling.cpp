#include "io/output/spelling.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <blockwork/kernel.hpp>
#include <vector>

namespace bw::io {
namespace {

constexpr std::uint32_t eight_digit_limit = 100'000'000;

// In `model`, the letters from 'A' to 'P' stand for the sixteen digits. The first is always zero.
Pattern pattern_of(const std::string& model, bool is_negative = false) {
  Pattern pattern{.length = 0};
  if (is_negative) pattern.text[pattern.length++] = '-';
  for (const char letter : model) {
    const bool is_digit = letter >= 'A' && letter <= 'P';
    pattern.places[pattern.length] = is_digit ? letter - 'A' : 0;
    pattern.text[pattern.length++] = is_digit ? '0' : letter;
  }
  return pattern;
}

// Has the point after `whole` of the digits, if more than those are kept.
std::string with_point(const std::string& digits, std::size_t whole, std::size_t kept) {
  if (kept <= whole) return digits.substr(0, whole);
  return fmt::format("{}.{}", digits.substr(0, whole), digits.substr(whole, kept - whole));
}

// `kept` counts the digits that are left without the zeros at their end.
std::string fixed_model(int exponent, std::size_t kept) {
  const std::string digits = "HIJKLMNOP";
  if (exponent >= 0) return with_point(digits, exponent + 1, kept);
  return fmt::format("0.{}{}", std::string(-exponent - 1, '0'), digits.substr(0, kept));
}

// Its patterns go by form, and then by the number of digits that are kept after the first.
struct RealTable {
  void set(std::uint64_t form, std::size_t more, const Pattern& pattern) {
    patterns.at(form * real_digits + more) = pattern;
  }
  std::vector<Pattern> patterns = std::vector<Pattern>((form_in(UINT64_MAX) + 1) * real_digits);
};

RealTable make_nine_digit_table() {
  RealTable table;
  for (int exponent = -max_real_exponent; exponent <= max_real_exponent; ++exponent) {
    const bool is_fixed = exponent >= min_fixed_exponent && exponent < real_digits;
    for (std::size_t more = 0; more < real_digits; ++more) {
      const std::string model = fixed_model(is_fixed ? exponent : 0, 1 + more) +
                                (is_fixed ? "," : fmt::format("e{:+03},", exponent));
      for (const bool is_negative : {false, true})
        table.set(real_form(exponent, is_negative), more, pattern_of(model, is_negative));
    }
  }
  return table;
}

RealTable make_head_table() {
  RealTable table;
  for (int exponent = min_fixed_exponent; exponent <= max_head_exponent; ++exponent) {
    for (std::size_t more = 0; more < real_digits; ++more) {
      for (const bool is_negative : {false, true}) {
        for (const bool keeps_zeros : {false, true}) {
          const std::string model = fixed_model(exponent, keeps_zeros ? real_digits : 1 + more);
          table.set(head_form(exponent, is_negative, keeps_zeros), more,
                    pattern_of(model, is_negative));
        }
      }
    }
  }
  return table;
}

RealTable make_tail_table() {
  RealTable table;
  const std::string digits = "IJKLMNOP";
  for (std::size_t kept = 0; kept < real_digits; ++kept) {
    table.set(fixed_tail_form(0), kept, pattern_of(digits.substr(0, kept) + ','));
    for (int exponent = real_digits - 1; exponent <= max_head_exponent; ++exponent) {
      const std::string model = with_point(digits, exponent + 1 - real_digits, kept) + ',';
      table.set(fixed_tail_form(exponent), kept, pattern_of(model));
    }
    for (int exponent = -max_tail_exponent; exponent <= max_tail_exponent; ++exponent) {
      const std::string model = fmt::format("{}e{:+03},", digits.substr(0, kept), exponent);
      table.set(scientific_tail_form(exponent), kept, pattern_of(model));
    }
  }
  return table;
}

template <RealTable (*Make)()>
const Pattern* real_patterns() {
  static const RealTable table = Make();
  return table.patterns.data();
}

// By sign, and then by the number of digits less one.
const Pattern* integer_patterns() {
  static const std::vector<Pattern> patterns = [] {
    const std::string digits = "ABCDEFGHIJKLMNOP";
    std::vector<Pattern> all(2 * cell_chars);
    for (std::size_t more = 0; more < max_integer_digits; ++more) {
      all[more] = pattern_of(digits.substr(cell_chars - 1 - more) + ',');
      all[cell_chars + more] = pattern_of(digits.substr(cell_chars - 1 - more) + ',', true);
    }
    return all;
  }();
  return patterns.data();
}

static_assert(std::endian::native == std::endian::little);

// One digit to a byte, the first lowest. It splits the number into two pairs of digits, and then
// both pairs at once. Each step moves a remainder up and puts its quotient below it.
[[gnu::always_inline]] inline std::uint32_t four_digits(std::uint32_t number) {
  const std::uint32_t hundreds = number * 5243 >> 19;
  const std::uint32_t pairs = (number << 16) - hundreds * ((100 << 16) - 1);
  const std::uint32_t tens = pairs * 103 >> 10 & 0x000f'000f;
  return (pairs << 8) - tens * ((10 << 8) - 1);
}

// All products have 32 bits, since AVX2 has no wider ones.
[[gnu::always_inline]] inline void eight_digits(const std::uint32_t* numbers, std::size_t count,
                                                void* out) {
  std::array<std::uint32_t, 4 * Cells::capacity> fours;
  for (std::size_t i = 0; i < count; ++i) {
    fours[2 * i] = numbers[i] / 10'000;
    fours[2 * i + 1] = numbers[i] % 10'000;
  }
  for (std::size_t i = 0; i < 2 * count; ++i) {
    const std::uint32_t digits = four_digits(fours[i]);
    std::memcpy(static_cast<char*>(out) + i * sizeof digits, &digits, sizeof digits);
  }
}

// The loops are short, since a processor overlaps only a few turns of a long chain of steps.
BW_KERNEL void spell_all_reals(const std::uint64_t* __restrict numerals, std::size_t count,
                               const Pattern* patterns, Cells& __restrict cells) {
  std::array<std::uint32_t, Cells::capacity> firsts;
  std::array<std::uint32_t, Cells::capacity> numbers;
  for (std::size_t i = 0; i < count; ++i) {
    firsts[i] = static_cast<std::uint32_t>(numerals[i]) / eight_digit_limit;
    numbers[i] = static_cast<std::uint32_t>(numerals[i]) % eight_digit_limit;
  }
  std::array<std::uint64_t, Cells::capacity> rests;
  eight_digits(numbers.data(), count, rests.data());
  for (std::size_t i = 0; i < count; ++i) {
    cells.digits[2 * i] = std::uint64_t{firsts[i]} << 56;
    cells.digits[2 * i + 1] = rests[i];
    const std::uint64_t more =
        static_cast<std::uint64_t>(70 - __builtin_clzll(rests[i] << 1 | 1)) / 8;
    cells.patterns[i] = patterns + (form_in(numerals[i]) * real_digits + more);
  }
}

BW_KERNEL void spell_all_integers(const std::uint64_t* __restrict numerals, std::size_t count,
                                  const Pattern* patterns, Cells& __restrict cells) {
  std::array<std::uint32_t, 2 * Cells::capacity> halves;
  for (std::size_t i = 0; i < count; ++i) {
    // This divides by 10^8, and falls one short at most.
    const std::uint32_t guess =
        std::uint64_t{static_cast<std::uint32_t>(numerals[i] >> 20)} * 45'035'996 >> 32;
    const std::uint32_t rest = static_cast<std::uint32_t>(numerals[i]) - guess * eight_digit_limit;
    halves[2 * i] = guess + (rest >= eight_digit_limit ? 1 : 0);
    halves[2 * i + 1] = std::min(rest, rest - eight_digit_limit);
  }
  eight_digits(halves.data(), 2 * count, cells.digits.data());
  for (std::size_t i = 0; i < count; ++i) {
    const std::uint64_t high = cells.digits[2 * i];
    const std::uint64_t low = cells.digits[2 * i + 1];
    const std::uint64_t lead = (high != 0 ? high : low) | std::uint64_t{1} << 63;
    const std::uint64_t more =
        (high != 0 ? 8 : 0) + static_cast<std::uint64_t>(__builtin_clzll(lead & -lead)) / 8;
    cells.patterns[i] = patterns + ((form_in(numerals[i]) & 1) * cell_chars + more);
  }
}

}  // namespace

const Pattern* copying_pattern(std::size_t length) {
  static const auto patterns = [] {
    std::array<Pattern, cell_chars + 2> all{};
    for (std::size_t size = 0; size < all.size(); ++size) {
      for (std::size_t i = 0; i < cell_chars; ++i) all[size].places[i] = i;
      all[size].length = size;
    }
    return all;
  }();
  return &patterns[length];
}

void spell(Notation notation, std::span<const std::uint64_t> numerals, Cells& cells) {
  if (notation == Notation::integer)
    return spell_all_integers(numerals.data(), numerals.size(), integer_patterns(), cells);
  const Pattern* const patterns = notation == Notation::head ? real_patterns<make_head_table>()
                                  : notation == Notation::tail
                                      ? real_patterns<make_tail_table>()
                                      : real_patterns<make_nine_digit_table>();
  spell_all_reals(numerals.data(), numerals.size(), patterns, cells);
}

}  // namespace bw::io
