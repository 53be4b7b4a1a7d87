#include <fmt/format.h>
#include <gtest/gtest.h>

#include <bit>
#include <cfloat>
#include <charconv>
#include <cmath>
#include <random>
#include <sstream>

#include "io/output/csv_printer.hpp"

namespace bw::io {
namespace {

// Many numbers go through the vector loops, and a lone one does not.
template <class T>
std::vector<std::string> decimals(const std::vector<T>& numbers, bool nine_digits = true) {
  CsvPrinter printer;
  printer.add_column({"x", data_type_of<T>(), {.nine_digits = nine_digits}});
  const void* const column = numbers.data();
  const PackedLines lines = printer.lines_of({&column, 1}, numbers.size());
  std::string text(lines.text_bytes + cell_chars, ' ');
  print(lines, text.data());
  std::istringstream stream(text);
  std::vector<std::string> texts(numbers.size());
  for (std::string& one : texts) std::getline(stream, one);
  return texts;
}

template <class T>
std::string decimal(T number) {
  return decimals<T>({number}).at(0);
}

TEST(Decimal, PrintsAsPrintfDoes) {
  for (const double number :
       {0.0, 1.0, -10.0, 0.1, 1e-4, 9.9e-5, 1e8, 123456789.0, 999999999.7, 1e9, 0.99999999996,
        -2.5e-11, 1e-300, 1e300, -HUGE_VAL, std::nan("")}) {
    EXPECT_EQ(decimal(number), fmt::format("{:.9g}", number));
  }
}

TEST(Decimal, PutsThePointAndDropsZerosAtEveryPlace) {
  for (int exponent = -45; exponent < 45; ++exponent) {
    for (const char* digits : {"1", "-1.2", "9.03", "4.0005", "7.6543211", "1.00000001"}) {
      const double number = std::stod(fmt::format("{}e{}", digits, exponent));
      ASSERT_EQ(decimal(number), fmt::format("{:.9g}", number));
    }
  }
}

TEST(Decimal, PrintsWholeNumbersOfEveryLength) {
  std::mt19937_64 random(1);
  const auto check = [](std::uint64_t number) {
    ASSERT_EQ(decimal(number), std::to_string(number));
  };
  for (std::uint64_t power = 1; power < UINT64_MAX / 10; power *= 10) {
    check(power - 1);
    check(power);
  }
  for (std::uint64_t four = 0; four < 10'000; ++four) check(four * 10'001);
  for (int trial = 0; trial < 20'000; ++trial) check(random() >> trial % 64);
}

TEST(Decimal, KeepsEveryBitOfAFloat) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 100'000; ++trial) {
    const auto number = std::bit_cast<float>(static_cast<std::uint32_t>(random()));
    if (!std::isfinite(number)) continue;
    const std::string text = decimal(number);
    ASSERT_EQ(std::strtof(text.c_str(), nullptr), number) << text;
    ASSERT_LE(std::abs(std::stod(text) - number), 5.1e-9 * std::abs(number)) << text;
  }
}

TEST(Decimal, RoundsAnyDoubleAsPrintfDoesButForNearTies) {
  std::mt19937_64 random(1);
  std::vector<double> numbers;
  for (int trial = 0; trial < 200'000; ++trial) {
    const auto any = std::bit_cast<double>(random());
    int exponent = 0;
    numbers.push_back(trial % 4 == 0 ? any
                                     : std::ldexp(std::frexp(any, &exponent), trial % 350 - 175));
  }
  const std::vector<std::string> texts = decimals(numbers);
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    if (texts[i] == fmt::format("{:.9g}", numbers[i])) continue;
    const std::string rest = fmt::format("{:.20e}", std::abs(numbers[i])).substr(10, 5);
    ASSERT_TRUE(rest == "49999" || rest == "50000") << texts[i];
  }
}

// Otherwise a table would depend on how its rows are divided among the blocks.
TEST(Decimal, RoundsANumberTheSameWayAmongAnyNeighbors) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 20'000; ++trial) {
    std::array<std::uint64_t, 64> values{}, alike{}, beside_zero{};
    for (std::uint64_t& value : values) {
      const double tie = static_cast<double>(100'000'000 + random() % 900'000'000) + 0.5;
      const double digits = std::array{1e8, 999'999'999.5, tie, -tie}[random() % 4];
      const int exponent = trial % 111 - 63 + static_cast<int>(random() % (1 + trial % 7));
      value = std::bit_cast<std::uint64_t>(digits * std::pow(10, exponent)) + random() % 5 - 2;
    }
    round_to_nine_digits(values, alike.data());
    values[0] = 0;
    round_to_nine_digits(values, beside_zero.data());
    beside_zero[0] = alike[0];
    ASSERT_EQ(alike, beside_zero) << trial;
  }
}

TEST(Decimal, PrintsTheShortestDigitsAsTheStandardLibraryDoes) {
  std::mt19937_64 random(1);
  std::vector<double> numbers{0.0,      -0.0,      std::nan(""), -std::nan(""),
                              HUGE_VAL, -HUGE_VAL, 5e-324,       DBL_MAX};
  for (int trial = 0; trial < 20'000; ++trial) numbers.push_back(std::bit_cast<double>(random()));
  for (int exponent = -102; exponent <= 102; ++exponent) {
    for (std::size_t count = 1; count <= 17; ++count) {
      for (int trial = 0; trial < 12; ++trial) {
        std::string digits(count, trial == 0 ? '9' : '0');
        for (char& digit : digits) digit += trial > 1 && random() % 3 > 0 ? random() % 10 : 0;
        if (digits.front() == '0') digits.front() = '1';
        const double number = std::stod(fmt::format("0.{}e{}", digits, exponent));
        numbers.insert(numbers.end(), {number, -number, std::nextafter(number, trial % 2 * 1e300)});
      }
    }
  }
  const std::vector<std::string> texts = decimals(numbers, /*nine_digits=*/false);
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    std::array<char, 32> expected{};
    std::to_chars(expected.begin(), expected.end(), numbers[i]);
    ASSERT_EQ(texts[i], expected.data());
  }
}

TEST(Decimal, PrintsThirdsWhoseLastDigitsRepeat) {
  std::vector<double> numbers(5000);
  for (int index = 0; double& number : numbers) number = index++ / 3.0;
  const std::vector<std::string> texts = decimals(numbers, /*nine_digits=*/false);
  for (std::size_t i = 0; i < numbers.size(); ++i)
    ASSERT_EQ(texts[i], fmt::format("{}", numbers[i]));
}

TEST(Decimal, SpellsEveryGroupOfFourDigitsInEveryPlace) {
  std::vector<std::int64_t> numbers;
  for (std::int64_t four = 0; four < 10'000; ++four) {
    for (const std::int64_t place : {1L, 10'000L, 100'000'000L, 10'000'000'000L}) {
      for (const std::int64_t near :
           {four * place - 1, four * place, -four * place, four * place + four})
        numbers.push_back(near);
    }
  }
  const std::vector<std::string> texts = decimals(numbers);
  for (std::size_t i = 0; i < numbers.size(); ++i) ASSERT_EQ(texts[i], std::to_string(numbers[i]));
}

}  // namespace
}  // namespace bw::io
