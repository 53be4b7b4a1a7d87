#include "io/output/growing_draft.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <blockwork/errors.hpp>
#include <fstream>

#include "io/output/file_checksum.hpp"
#include "storage_rig.hpp"

namespace bw::io {
namespace {

std::uint64_t bytes_read_by_process() {
  std::string name;
  std::uint64_t bytes = 0;
  std::ifstream("/proc/self/io") >> name >> bytes;
  return bytes;
}

// The parameter is what the page cache may hold. The first of the three parts that the draft has
// at the start can be read back at once.
class Growing : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::size_t part_bytes = checked_range_bytes;

  Growing() {
    for (const int part : {1, 0, 2}) write(part);
  }

  void write(int part) {
    const std::span<char> text = align_for_direct(room, 0, part_bytes);
    std::ranges::fill(text, 'a' + part);
    const std::string_view view(text.data(), text.size());
    draft.write(part * part_bytes, view, checksum_of(view));
  }

  Checksum finish() {
    write(3);
    return draft.finish(4 * part_bytes).checksum;
  }

  Checksum of_file() const {
    return checksum_of(read_range(destination, path, 0, 5 * part_bytes).text());
  }

  std::vector<char> room = std::vector<char>(part_bytes + page_bytes);
  const storage_rig::Scratch scratch;
  const Destination destination{scratch / "table.csv"};
  const fs::path path = scratch / "draft";
  GrowingDraft draft{destination, path, GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Draft, Growing, testing::Values(0, 1 << 20));

TEST_P(Growing, IsNotReadAgainAtItsEnd) {
  const OpenFile probe(destination, scratch / "probe", O_WRONLY | O_CREAT);
  if (!DraftWatch(destination, scratch / "probe").would_see_any_writer(probe))
    GTEST_SKIP() << "this file system may have other writers";
  const std::uint64_t before = bytes_read_by_process();
  const Checksum checksum = finish();
  EXPECT_LT(bytes_read_by_process() - before, 3 * part_bytes);
  EXPECT_EQ(checksum, of_file());
}

TEST_P(Growing, MayBeOpenToAReader) {
  const std::ifstream reader(path);
  const Checksum checksum = finish();
  EXPECT_EQ(checksum, of_file());
}

TEST_P(Growing, IsRefusedAfterAnotherHasWrittenAndClosedIt) {
  ASSERT_TRUE(std::fstream(path) << "harm");
  EXPECT_THROW(finish(), JobFailed);
}

TEST_P(Growing, IsRefusedIfThatOneStillHasItOpen) {
  std::fstream held(path);
  ASSERT_TRUE(held << "harm" << std::flush);
  EXPECT_THROW(finish(), JobFailed);
}

TEST_P(Growing, IsRefusedIfThatOneHasOnlyMappedIt) {
  void* const page =
      ::mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, Fd(::open(path.c_str(), O_RDWR)).get(), 0);
  ASSERT_NE(page, MAP_FAILED);
  *static_cast<char*>(page) = '!';
  EXPECT_THROW(finish(), JobFailed);
  ::munmap(page, 1);
}

TEST_P(Growing, IsRefusedIfItWasCutByOneByteAndHasGrownSince) {
  fs::resize_file(path, 3 * part_bytes - 1);
  EXPECT_THROW(finish(), JobFailed);
}

}  // namespace
}  // namespace bw::io
