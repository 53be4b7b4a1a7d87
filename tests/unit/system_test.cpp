#include "runtime/system.hpp"

#include <sys/mman.h>

#include <blockwork/errors.hpp>

#include "storage_rig.hpp"

namespace bw {
namespace {

// As when two `blockwork status` each remember what they have shown.
TEST(ReplaceFile, WritersAtOnceNeitherFailNorLeaveItTorn) {
  const storage_rig::Scratch dir;
  const fs::path file = dir / "shown";
  const std::string text(100'000, 'x');
  const auto write_and_read = [&] {
    for (int i = 0; i < 300; ++i) {
      ASSERT_NO_THROW(replace_file(file, text, Durable::no));
      ASSERT_EQ(read_file(file).value_or("").size(), text.size());
    }
  };
  const std::jthread other(write_and_read);
  write_and_read();
}

TEST(ReplaceFile, SaysWhyItCannot) {
  const storage_rig::Scratch dir;
  try {
    replace_file(dir / "absent/file", "text", Durable::yes);
    FAIL();
  } catch (const JobFailed& error) {
    EXPECT_TRUE(std::string_view(error.what()).ends_with(std::strerror(ENOENT))) << error.what();
  }
}

TEST(InheritedFiles, AFileOfOursThatTakesAClosedOnesNumberStaysWritable) {
  const auto open_new = [] { return Fd(memfd_create("file", 0)); };
  const auto run = [&] {
    const int number = [&] {
      const Fd programs = open_new();
      note_inherited_files();
      return programs.get();
    }();
    const Fd ours = open_new();
    unshare_file_offsets();
    _exit(ours.get() == number && pwrite(number, "x", 1, 0) == 1 ? 0 : 1);
  };
  EXPECT_EXIT(run(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace bw
