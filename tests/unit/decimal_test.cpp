#include <fmt/format.h>
#include <gtest/gtest.h>

#include <bit>
#include <charconv>
#include <cmath>
#include <random>

#include "io/output/csv_printer.hpp"

namespace bw::io {
namespace {

template <class T>
std::string decimal(T number) {
  CsvPrinter printer;
  printer.add_column({"x", data_type_of<T>(), {.nine_digits = true}});
  std::string text(printer.max_row_chars(), ' ');
  const void* const column = &number;
  return {text.data(), printer.print({&column, 1}, 1, text.data()) - 1};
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

// Columns of every style, with few and with many distinct values, across the ends of batches.
TEST(PackedLines, ComeBackAsEachValueWouldBePrintedAlone) {
  std::mt19937_64 random(1);
  const std::map<std::int64_t, std::string> labels{
      {0, ""}, {1, std::string(15, 'a')}, {2, std::string(16, 'b')}, {3, std::string(300, 'c')}};
  const std::array specials{0.0, -0.0, std::nan(""), HUGE_VAL, 1e-50, -9.9999999999e49, 1e-200};
  CsvPrinter printer;
  printer.add_column({"integer", DataType::int64});
  printer.add_column({"nine", DataType::float64, {.nine_digits = true}});
  printer.add_column({"label", DataType::int64, {.labels = labels}});
  printer.add_column({"shortest", DataType::float64});
  for (int trial = 0; trial < 300; ++trial) {
    const std::size_t rows = 1 + random() % (trial % 3 == 0 ? 130 : 1500);
    const std::uint64_t distinct = std::uint64_t{1} << random() % 12;
    const std::uint64_t min_shift = random() % 64;
    std::vector<std::int64_t> integers, keys;
    std::vector<double> reals;
    std::string expected;
    for (std::size_t row = 0; row < rows; ++row) {
      std::minstd_rand same(1 + trial + 1000 * (random() % distinct));
      const auto bits = static_cast<std::int64_t>(same() * 0x9e37'79b9'7f4a'7c15);
      integers.push_back(bits >> (min_shift + same() % (64 - min_shift)));
      const double real = std::ldexp(static_cast<double>(bits), static_cast<int>(same() % 99) - 99);
      reals.push_back(trial % 2 == 0 && same() % 9 == 0 ? specials[same() % specials.size()]
                                                        : real);
      keys.push_back(static_cast<std::int64_t>(same() % labels.size()));
      std::array<char, 32> shortest{};
      std::to_chars(shortest.begin(), shortest.end(), reals.back());
      expected += fmt::format("{},{:.9g},{},{}\n", integers.back(), reals.back() + 0.0,
                              keys.back() == 0 ? "\"\"" : labels.at(keys.back()), shortest.data());
    }
    const std::array<const void*, 4> columns{integers.data(), reals.data(), keys.data(),
                                             reals.data()};
    const Bytes packed = pack(printer.lines_of(columns, rows));
    std::vector<char> text(expected.size() + Cells::max_chars);
    ASSERT_EQ(std::string(text.data(), print(unpack_lines(packed), text.data())), expected);
  }
}

}  // namespace
}  // namespace bw::io
