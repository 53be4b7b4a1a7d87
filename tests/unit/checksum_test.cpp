#include "io/output/checksum.hpp"

#include <fcntl.h>

#include "io/output/file_checksum.hpp"
#include "io/output/files.hpp"
#include "storage_rig.hpp"

namespace bw::io {
namespace {

// It must not depend on the processor. Try others with `qemu-x86_64 -cpu Nehalem`.
TEST(Checksum, HasTheValuesOfItsDefinition) {
  EXPECT_EQ(checksum_of("123456789"), (Checksum{9, {0x995dc9bbdf1939fa, 0x3558e8e979f60d7e}}));
}

TEST(Checksum, OfAWholeFollowsFromThoseOfItsPartsWhereverItIsCut) {
  const Bytes bytes = storage_rig::random_bytes(1, 1'000'003);
  std::mt19937_64 random(2);
  for (const std::size_t longest : {300, 70'000, 900'000}) {
    Checksum joined;
    while (joined.size < bytes.size()) {
      joined.append(checksum_of(bytes.text().substr(joined.size, random() % longest)));
    }
    EXPECT_EQ(joined, checksum_of(bytes.text())) << longest;
  }
}

TEST(Checksum, OfAFileIsTheSameWhetherOrNotThePageCacheHasIt) {
  const storage_rig::Scratch dir;
  const fs::path path = dir / "out.csv";
  const Destination destination(path);
  const Bytes bytes = storage_rig::random_bytes(1, (9 << 20) + 5);
  const OpenFile file(destination, path, O_WRONLY | O_CREAT);
  file.write(0, bytes.text());
  file.sync();
  for (const std::uint64_t size : {bytes.size(), 2 * bytes.size(), std::size_t{0}}) {
    const std::vector expected{checksum_of(bytes.text().substr(0, size))};
    EXPECT_EQ(checksums_of_files(destination, std::array{FileToRead{path, size}}), expected);
    ::posix_fadvise(file.fd(), 0, 0, POSIX_FADV_DONTNEED);
    EXPECT_EQ(checksums_of_files(destination, std::array{FileToRead{path, size}}), expected);
  }
  EXPECT_FALSE(checksums_of_files(destination, std::array{FileToRead{dir / "absent", 1}}));
}

}  // namespace
}  // namespace bw::io
