#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <blockwork/io/table_reader.hpp>
#include <filesystem>
#include <fstream>
#include <random>

namespace bw {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

class TableReading : public testing::TestWithParam<std::string> {
 protected:
  TableReading() { fs::create_directories(folder_); }
  ~TableReading() override { fs::remove_all(folder_); }

  // Each number is that of the rows of one call.
  void write(const std::vector<std::size_t>& calls) {
    const auto table = TableFile::make(path_, "row");
    const Attributes of_dates{{"units", text_attribute("milliseconds since 1970-01-01")}};
    table->add_column({"wide", DataType::int64, {of_dates}});
    table->add_column({"real", DataType::float64, {{{"units", text_attribute("m")}}}});
    table->add_column({"small", DataType::int8});
    table->add_column({"word", DataType::int8, {.labels = words_}});
    table->check_for({});
    table->prepare({"job", "m0"});
    table->begin_attempt("attempt-1");
    const auto writer = table->open("attempt-1");
    std::mt19937_64 random(1);
    for (const std::size_t count : calls) {
      const std::size_t first = wide_.size();
      for (std::size_t i = 0; i < count; ++i) {
        const auto bits = static_cast<std::int64_t>(random());
        wide_.push_back(i % 97 == 5 ? INT64_MIN : bits >> i / 256 % 64);
        real_.push_back(static_cast<double>(bits) / 3e9);
        small_.push_back(static_cast<std::int8_t>(random() % 3 - 1));
      }
      const std::vector<const void*> values{&wide_[first], &real_[first], &small_[first],
                                            &small_[first]};
      table->encode(values, count, [&](const Bytes& piece) { writer->write(piece); });
    }
    writer->publish();
  }

  fs::path largest_file() const {
    if (!fs::is_directory(path_)) return path_;
    std::map<std::uintmax_t, fs::path> by_size;
    for (const auto& entry : fs::recursive_directory_iterator(path_)) {
      if (entry.is_regular_file()) by_size[entry.file_size()] = entry;
    }
    return by_size.rbegin()->second;
  }

  const fs::path folder_ = testing::TempDir() + "table-reader-" + std::to_string(::getpid());
  const std::string path_ = folder_ / ("table." + GetParam());
  const std::map<std::int64_t, std::string> words_{{-1, "a \"b\",\nc"}, {0, ""}, {1, "yes"}};
  std::vector<std::int64_t> wide_;
  std::vector<double> real_;
  std::vector<std::int8_t> small_;
};

TEST_P(TableReading, GivesAnyRowsAsTheyWereWritten) {
  write({1, 70'000, 5, 300, 100'000});
  const TableReader table(path_);
  ASSERT_EQ(table.row_count(), std::ssize(wide_));
  const bool has_words = table.find("word")->type == DataType::text;
  for (const auto& [first, count] : std::vector<std::pair<std::int64_t, std::int64_t>>{
           {0, table.row_count()}, {0, 1}, {7, 0}, {65'530, 70'000}, {table.row_count() - 1, 1}}) {
    std::vector<std::int64_t> wide{9};
    std::vector<std::int64_t> small;
    std::vector<double> real;
    std::vector<std::string> words;
    table.read(first, count, {{"real", &real}, {"wide", &wide}, {"small", &small}});
    EXPECT_TRUE(std::ranges::equal(wide, std::span(wide_).subspan(first, count)));
    EXPECT_TRUE(std::ranges::equal(real, std::span(real_).subspan(first, count)));
    EXPECT_TRUE(std::ranges::equal(small, std::span(small_).subspan(first, count)));
    if (!has_words) continue;
    table.read(first, count, {{"word", &words}});
    EXPECT_TRUE(std::ranges::equal(words, small, {}, {}, [&](auto one) { return words_.at(one); }));
  }
  if (GetParam() == "csv") return;
  EXPECT_EQ(table.find("real")->options.attributes.at("units").text, "m");
  EXPECT_TRUE(table.attributes().contains("blockwork_settings"));
}

TEST_P(TableReading, MayHaveNoRows) {
  write({});
  const TableReader table(path_);
  EXPECT_EQ(table.row_count(), 0);
  EXPECT_EQ(table.columns().size(), 4);
  std::vector<double> values;
  EXPECT_THROW(table.read(0, 1, {{"real", &values}}), std::out_of_range);
}

TEST_P(TableReading, RefusesWhatIsAbsentOrCutShort) {
  EXPECT_THROW(TableReader{path_}, BadInput);
  write({1000});
  std::vector<std::int64_t> integers;
  std::vector<double> reals;
  const auto reading = [&](const std::vector<WantedColumn>& wanted) {
    return [this, wanted] { TableReader(path_).read(0, 1000, wanted); };
  };
  EXPECT_THAT(reading({{"other", &reals}}), ThrowsMessage<BadInput>(HasSubstr("no column")));
  EXPECT_THAT(reading({{"real", &integers}}), ThrowsMessage<BadInput>(HasSubstr("real")));
  fs::resize_file(largest_file(), fs::file_size(largest_file()) - 2);
  EXPECT_THAT(reading({{"real", &reals}, {"wide", &integers}}),
              ThrowsMessage<BadInput>(HasSubstr(path_)));
}

INSTANTIATE_TEST_SUITE_P(, TableReading, testing::Values("csv", "parquet", "nc", "zarr"),
                         [](const auto& about) { return about.param; });

}  // namespace
}  // namespace bw
