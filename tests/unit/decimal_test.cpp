#include "io/output/decimal.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <random>

namespace bw::io {
namespace {

std::string decimal(double number) {
  std::array<char, max_decimal_chars> text{};
  return {text.data(), print_decimal(number, text.data())};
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
    std::array<char, max_decimal_chars> text{};
    ASSERT_EQ(std::string(text.data(), print_whole(number, text.data())), std::to_string(number));
  };
  for (std::uint64_t power = 1; power < UINT64_MAX / 10; power *= 10) {
    check(power - 1);
    check(power);
  }
  for (std::uint64_t four = 0; four < 10'000; ++four) check(four * 10'001);
  for (int trial = 0; trial < 100'000; ++trial) check(random() >> trial % 64);
}

TEST(Decimal, KeepsEveryBitOfAFloat) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 200'000; ++trial) {
    const auto number = std::bit_cast<float>(static_cast<std::uint32_t>(random()));
    if (!std::isfinite(number)) continue;
    const std::string text = decimal(number);
    ASSERT_EQ(std::strtof(text.c_str(), nullptr), number) << text;
    ASSERT_LE(std::abs(std::stod(text) - number), 5.1e-9 * std::abs(number)) << text;
  }
}

}  // namespace
}  // namespace bw::io
