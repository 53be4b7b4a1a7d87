#include <gmock/gmock.h>
#include <sys/stat.h>

#include <blockwork/detail/publisher_role.hpp>
#include <blockwork/errors.hpp>
#include <blockwork/output.hpp>
#include <fstream>

#include "runtime/system.hpp"
#include "storage_rig.hpp"

namespace bw {
namespace {

struct Output : testing::Test {
  std::vector<std::string> names() const { return *storage::names_in(file.parent_path()); }

  const storage_rig::Scratch dir;
  const fs::path file = dir / "answer";
};

TEST_F(Output, ReplacesTheOldFileOnlyOnceTheNewOneIsWhole) {
  std::ofstream(file) << "old";
  write_by_rename(file, [&](const std::string& temporary) {
    std::ofstream(temporary) << "new";
    EXPECT_EQ(read_file(file), "old");
  });
  EXPECT_EQ(read_file(file), "new");
  EXPECT_THAT(names(), testing::ElementsAre("answer"));
}

TEST_F(Output, AWriterThatThrowsLeavesOnlyTheOldFile) {
  std::ofstream(file) << "old";
  const auto fail = [](const std::string& temporary) {
    std::ofstream(temporary) << "ne";
    throw std::range_error("half way");
  };
  EXPECT_THROW(write_by_rename(file, fail), std::range_error);
  EXPECT_EQ(read_file(file), "old");
  EXPECT_THAT(names(), testing::ElementsAre("answer"));
}

TEST_F(Output, TheTemporaryFileHasTheSameNameAndNoOtherIsTakenForIt) {
  std::ofstream(file) << "old";
  const auto add_a_suffix = [](const std::string& temporary) {
    EXPECT_EQ(fs::path(temporary).filename(), "answer");
    std::ofstream(temporary + ".npy") << "new";
  };
  EXPECT_THROW(write_by_rename(file, add_a_suffix), JobFailed);
  EXPECT_EQ(read_file(file), "old");
  EXPECT_THAT(names(), testing::ElementsAre("answer"));
}

TEST_F(Output, GoesWhereALinkPoints) {
  fs::create_directory(dir / "elsewhere");
  fs::create_symlink("elsewhere/answer", file);
  for (const char* text : {"where there was none", "over the old"}) {
    check_writable(file);
    write_by_rename(file, [&](const std::string& temporary) { std::ofstream(temporary) << text; });
    EXPECT_TRUE(fs::is_symlink(file));
    EXPECT_EQ(read_file(dir / "elsewhere/answer"), text);
  }
}

TEST_F(Output, WritesThroughNoLinkThatTakesTheTemporaryName) {
  const storage_rig::Scratch home;
  std::ofstream(home / "thesis") << "precious";
  write_by_rename(file, [&](const std::string& temporary) {
    const fs::path planted = file.parent_path() / names().at(0);
    fs::rename(planted, dir / "aside");
    fs::create_symlink(home / "thesis", planted);
    std::ofstream(temporary) << "new";
  });
  EXPECT_EQ(read_file(home / "thesis"), "precious");
  EXPECT_EQ(read_file(file), "new");
}

TEST_F(Output, AnotherProgramCanWriteTheTemporaryFile) {
  write_by_rename(file, [&](const std::string& temporary) {
    EXPECT_EQ(std::system(("printf new >" + temporary).c_str()), 0);
  });
  EXPECT_EQ(read_file(file), "new");
}

TEST_F(Output, LeavesAPipeOrADeviceInPlace) {
  ASSERT_EQ(mkfifo(file.c_str(), 0600), 0);
  EXPECT_THROW(write_by_rename(file, [](const std::string&) {}), JobFailed);
  EXPECT_TRUE(fs::is_fifo(file));
}

TEST_F(Output, RefusesWhatCannotBecomeAFile) {
  check_writable(file);
  EXPECT_THAT(names(), testing::IsEmpty());
  EXPECT_THROW(check_writable(""), BadInput);
  EXPECT_THROW(check_writable(file.parent_path()), BadInput);
  EXPECT_THROW(check_writable(dir / "absent/answer"), BadInput);
  EXPECT_THROW(write_by_rename(dir / "absent/answer", [](const std::string&) {}), JobFailed);
}

// The launcher stalls, and is replaced, just before or just after it has asked the ledger.
TEST_F(Output, AFinishThatHasBeenReplacedRenamesNothing) {
  const auto write = [&](const char* text) {
    write_by_rename(file, [&](const std::string& temporary) { std::ofstream(temporary) << text; });
  };
  for (const bool is_told : {true, false}) {
    bool is_successor = false;
    detail::PublisherRole role;
    role.context.job = "job";
    role.confirm = [&] {
      if (std::exchange(is_successor, true)) return;
      write("new");
      if (is_told) throw JobFailed("replaced");
    };
    detail::publisher_role() = role;
    EXPECT_THROW(write("stale"), JobFailed);
    detail::publisher_role().reset();
    EXPECT_EQ(read_file(file), "new");
    EXPECT_THAT(names(), testing::ElementsAre("answer"));
  }
}

}  // namespace
}  // namespace bw
