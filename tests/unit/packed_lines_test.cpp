#include <fmt/format.h>
#include <gtest/gtest.h>

#include <blockwork/serialize.hpp>
#include <charconv>
#include <cmath>
#include <numeric>
#include <random>

#include "io/output/csv_printer.hpp"

namespace bw::io {
namespace {

struct Sample {
  Bytes packed;
  std::string expected;  // by the standard library
};

// Columns of every style, with few and with many distinct values, across the ends of batches.
Sample make_sample(int trial) {
  std::mt19937_64 random(trial);
  const std::map<std::int64_t, std::string> labels{
      {0, ""}, {1, std::string(15, 'a')}, {2, std::string(16, 'b')}, {3, std::string(300, 'c')}};
  const std::array specials{0.0, -0.0, std::nan(""), HUGE_VAL, 1e-50, -9.9999999999e49, 1e-200};
  CsvPrinter printer;
  printer.add_column({"integer", DataType::int64});
  printer.add_column({"nine", DataType::float64, {.nine_digits = true}});
  printer.add_column({"label", DataType::int64, {.labels = labels}});
  printer.add_column({"shortest", DataType::float64});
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
    reals.push_back(trial % 2 == 0 && same() % 9 == 0 ? specials[same() % specials.size()] : real);
    keys.push_back(static_cast<std::int64_t>(same() % labels.size()));
    std::array<char, 32> shortest{};
    std::to_chars(shortest.begin(), shortest.end(), reals.back());
    expected += fmt::format("{},{:.9g},{},{}\n", integers.back(), reals.back() + 0.0,
                            keys.back() == 0 ? "\"\"" : labels.at(keys.back()), shortest.data());
  }
  const std::array<const void*, 4> columns{integers.data(), reals.data(), keys.data(),
                                           reals.data()};
  const Spare spare = trial % 5 == 0 ? Spare::time : Spare::bytes;
  return {pack(printer.lines_of(columns, rows), spare), expected};
}

// Floats of one sign and of both, and an area with its radius. In odd trials a row breaks the rule.
Sample make_coded_sample(int trial, std::size_t rows) {
  std::mt19937_64 random(trial);
  const auto between = [&](double least, double most) {
    return std::uniform_real_distribution(least, most)(random);
  };
  std::array<std::vector<double>, 4> values;
  for (std::size_t row = 0; row < rows; ++row) {
    // An odd multiple of so small a power of two is no tie, which the printers would round apart.
    values[0].push_back(-std::ldexp(static_cast<double>(random() >> 41 | 1 << 23 | 1), -50));
    values[1].push_back(values[0].back() * (random() % 2 == 0 ? 2 : -2));
    values[2].push_back(std::pow(10, between(7, 9)));
    values[3].push_back(std::sqrt(values[2].back() / 3.1));
  }
  const std::array strays{0.0, -0.0, 0.1, 0x1p-149, 0x1p127, 1e-200, HUGE_VAL, std::nan("")};
  if (trial % 2 == 1) values[trial / 2 % 4][random() % rows] = strays[trial / 8 % strays.size()];
  CsvPrinter printer;
  std::vector<const void*> columns;
  for (const std::vector<double>& column : values) {
    printer.add_column({"real", DataType::float64, {.nine_digits = true}});
    columns.push_back(column.data());
  }
  std::string expected;
  for (std::size_t row = 0; row < rows; ++row) {
    for (const auto& column : values) expected += fmt::format("{:.9g},", column[row] + 0.0);
    expected.back() = '\n';
  }
  return {pack(printer.lines_of(columns, rows), Spare::bytes), expected};
}

// The buffers are no larger than promised, so that the address sanitizer sees any step beyond them.
std::string text_of(const Bytes& packed, std::size_t bytes) {
  PackedLines lines = unpack_lines(packed, bytes);
  std::vector<std::byte> bits(lines.bits.data(), lines.bits.data() + lines.bits.size());
  std::vector<std::byte> literals(lines.literals.data(),
                                  lines.literals.data() + lines.literals.size());
  lines.bits = Bytes::adopt(bits, [] {});
  lines.literals = Bytes::adopt(literals, [] {});
  std::vector<char> text(bytes + cell_chars);
  print(lines, text.data());
  return {text.data(), bytes};
}

TEST(PackedLines, ComeBackAsEachValueWouldBePrintedAlone) {
  for (int trial = 0; trial < 300; ++trial) {
    const Sample sample = make_sample(trial);
    ASSERT_EQ(text_of(sample.packed, sample.expected.size()), sample.expected) << trial;
  }
}

TEST(PackedLines, OfFloatsAndRootsComeBackWhateverRowBreaksTheirRule) {
  for (int trial = 0; trial < 320; ++trial) {
    const Sample sample = make_coded_sample(trial, 1 + trial);
    ASSERT_EQ(text_of(sample.packed, sample.expected.size()), sample.expected) << trial;
  }
}

TEST(PackedLines, OfFloatsAndRootsTakeFewerBitsThanTheirDigits) {
  constexpr std::size_t rows = 10'000;
  constexpr std::size_t max_bits = (23 + 1) + (24 + 1) + (32 + 1) + (4 + 1);
  EXPECT_LT(make_coded_sample(0, rows).packed.size(), rows * max_bits / 8);
}

TEST(PackedNumbers, OfEveryWidthAndCountComeBack) {
  std::mt19937_64 random(1);
  for (int width = 0; width <= PackedNumbers::max_width; ++width) {
    for (std::size_t count = 1; count <= 2 * PackedNumbers::batch_size + 1; ++count) {
      std::vector<std::uint64_t> numbers(count), found;
      for (std::uint64_t& number : numbers) number = random() >> 1 >> (63 - width);
      Bytes bits;
      PackedNumbers packed = PackedNumbers::append(numbers, bits);
      std::fill_n(bits.extend(packed.padding_bytes), packed.padding_bytes, std::byte{0xff});
      for (PackedNumbers::Batch room; found.size() < count;) {
        const std::size_t next = std::min(room.size(), count - found.size());
        std::ranges::copy(packed.take_batch(bits, next, room).first(next),
                          std::back_inserter(found));
      }
      ASSERT_EQ(found, numbers) << width;
    }
  }
}

TEST(PackedNumbers, ThatRiseTakeTheBitsOfABatchsRange) {
  std::vector<std::uint64_t> numbers(1 << 16);
  std::iota(numbers.begin(), numbers.end(), 0);
  Bytes bits;
  PackedNumbers::append(numbers, bits);
  EXPECT_LT(bits.size(), numbers.size() * 7 / 8);
}

TEST(PackedLines, AreRefusedIfCutShortOrOfAnotherSize) {
  const auto [packed, expected] = make_sample(3);
  EXPECT_THROW(text_of(packed, expected.size() + 1), Malformed);
  for (std::size_t size = 0; size < packed.size(); ++size)
    ASSERT_THROW(text_of(packed.slice(0, size), expected.size()), Malformed);
  for (const int error : {-100, -1, 1}) {
    PackedLines lines = unpack_lines(packed, expected.size());
    lines.text_bytes += error;
    EXPECT_THROW(text_of(pack(lines, Spare::bytes), lines.text_bytes), Malformed);
  }
}

// Hashes catch damage before it gets here. If they did not, it may change digits, but no memory.
int count_refused_damage(const std::function<Sample(int)>& make) {
  std::mt19937 random(1);
  int refused = 0;
  for (int trial = 0; trial < 120; trial += 3) {
    const Sample sample = make(trial);
    for (int damage = 0; damage < 300; ++damage) {
      const Bytes copy = Bytes::copy_of(sample.packed.text());
      const std::size_t reach = damage % 4 == 0 ? copy.size() : std::min(copy.size(), 200UL);
      for (int more = damage % 3; more >= 0; --more)
        copy.data()[random() % reach] ^= std::byte(damage % 2 == 0 ? random() : 1 << random() % 8);
      try {
        EXPECT_EQ(text_of(copy, sample.expected.size()).back(), '\n');
      } catch (const Malformed&) {
        ++refused;
      }
    }
  }
  return refused;
}

TEST(PackedLines, AreRefusedOrStayInBoundsWhenDamaged) {
  EXPECT_GT(count_refused_damage(make_sample), 6000);
  EXPECT_GT(count_refused_damage([](int trial) { return make_coded_sample(trial, 100); }), 5000);
}

}  // namespace
}  // namespace bw::io
