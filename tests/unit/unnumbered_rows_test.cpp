// A job that slides emits each window's rows in one call, and tells no format where they belong.

#include <gmock/gmock.h>

#include <blockwork/detail/errands.hpp>
#include <blockwork/io/table.hpp>
#include <numeric>

#include "io/output/compression.hpp"
#include "object_store_rig.hpp"
#include "runtime/system.hpp"

namespace bw {
namespace {

constexpr std::array rows_of_windows{40'000, 3, 0, 2'100'000, 1, 40'000, 131'072};
constexpr int all_rows = std::accumulate(rows_of_windows.begin(), rows_of_windows.end(), 0);

void write_rising_numbers(const std::string& path, std::atomic<int>* errands = nullptr) {
  const auto table = TableFile::make(path, "row");
  table->add_column({"number", DataType::int32});
  table->check_for({});
  table->prepare({"job", "m0", 1});
  table->on_run(RunId(1), {1});
  auto& giver = dynamic_cast<detail::GivesErrands&>(*table);
  const auto ask = [&](const Bytes& errand, std::uint64_t) {
    ++*errands;
    return giver.run_errand(errand);
  };
  giver.set_runners({[&] { return errands != nullptr; }, ask});
  table->begin_attempt("attempt-1");
  const auto writer = table->open("attempt-1");
  for (int next = 0; const int count : rows_of_windows) {
    std::vector<std::int32_t> values(count);
    std::iota(values.begin(), values.end(), std::exchange(next, next + count));
    const void* const column = values.data();
    table->encode({&column, 1}, count,
                  [&](const Bytes& piece) { writer->write(table->stage(piece, {})); });
  }
  writer->publish();
  EXPECT_EQ(table->row_count(), all_rows);
}

void expect_rising_numbers(const std::string& folder,
                           const std::function<std::string(const std::string&)>& read) {
  write_rising_numbers(folder + "/out.csv");
  std::string text = "number\n";
  for (int row = 0; row < all_rows; ++row) text += std::to_string(row) + '\n';
  EXPECT_TRUE(read(folder + "/out.csv") == text);

  write_rising_numbers(folder + "/out.zarr");
  std::vector<std::int32_t> chunk(1 << 17);
  for (int row = 0; row < all_rows; ++row) {
    if (row % chunk.size() == 0) {
      const std::string key = "/out.zarr/number/c." + std::to_string(row / chunk.size());
      io::blosc_decode(Bytes::copy_of(read(folder + key)), as_writable_bytes(std::span(chunk)));
    }
    ASSERT_EQ(chunk[row % chunk.size()], row);
  }
}

TEST(UnnumberedRows, ComeOutInOrderInAFolder) {
  const storage_rig::Scratch dir;
  expect_rising_numbers((dir / "out").parent_path(),
                        [](const std::string& path) { return read_file(path).value(); });
}

TEST(UnnumberedRows, OfACsvAreJoinedByErrands) {
  const storage_rig::ObjectStore store;
  if (!store.is_running()) GTEST_SKIP() << "the S3 server needs Go";
  std::atomic<int> errands = 0;
  write_rising_numbers("s3://bucket/out.csv", &errands);
  EXPECT_EQ(errands, objects::Client().head("s3://bucket/out.csv").value().bytes / (8 << 20));
}

TEST(UnnumberedRows, ComeOutInOrderInABucket) {
  const storage_rig::ObjectStore store;
  if (!store.is_running()) GTEST_SKIP() << "the S3 server needs Go";
  expect_rising_numbers("s3://bucket", [](const std::string& url) {
    return objects::Client().get(url).value().bytes;
  });
}

}  // namespace
}  // namespace bw
