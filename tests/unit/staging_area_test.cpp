// An output's way from the blocks to its name, with no engine in between.

#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <blockwork/errors.hpp>
#include <blockwork/io/field.hpp>
#include <blockwork/io/table.hpp>
#include <blockwork/io/whole_file.hpp>
#include <fstream>
#include <random>
#include <thread>

#include "io/output/bucket_store.hpp"
#include "io/output/files.hpp"
#include "io/output/provenance.hpp"
#include "object_store_rig.hpp"
#include "protocol/staged_piece.hpp"
#include "runtime/system.hpp"
#include "storage_rig.hpp"

namespace bw {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr uid_t another_account = 61002;

// Makes the markers say that the folder is on a file server, so that pieces are staged there.
void pretend_network(const fs::path& folder) {
  for (const std::string& area : storage::names_in(folder).value_or(std::vector<std::string>())) {
    const fs::path markers = folder / area / "markers";
    for (const std::string& name :
         storage::names_in(markers).value_or(std::vector<std::string>())) {
      if (name.starts_with("local-"))
        fs::rename(markers / name, markers / ("network-" + name.substr(6)));
    }
  }
}

// One launcher of a job that writes a table of noise, and its one worker.
class Launcher {
 public:
  explicit Launcher(const fs::path& path, const std::string& column = "noise",
                    const Provenance& provenance = {})
      : table_(TableFile::make(path, "row")) {
    table_->add_column({column, DataType::int64});
    table_->check_for(provenance);
    table_->prepare({"job", "m0", 1});
    table_->on_run(RunId(1), {1});
    pretend_network(path.parent_path());
  }

  Output& output() const { return *table_; }

  // What the log holds of a block's rows. They are enough for a chunk.
  std::vector<Bytes> emit(Epoch epoch = Epoch(1)) const {
    std::vector<std::int64_t> values(1 << 17);
    std::ranges::generate(values, std::mt19937_64(1));
    std::vector<Bytes> made;
    const void* const column = values.data();
    table_->encode({&column, 1}, values.size(), [&](const Bytes& one) { made.push_back(one); });
    std::vector<Bytes> log;
    const auto emit = [&](const Bytes& one) { log.push_back(table_->stage(one, {epoch, {}})); };
    if (const RowChunker* chunker = table_->row_chunker()) {
      detail::RoutedBuffers buffers(1);
      RoutedOutbox<Bytes> outbox(buffers);
      chunker->send(made, {0, std::ssize(values), 0}, 1, outbox, emit);
    } else {
      std::ranges::for_each(made, emit);
    }
    return log;
  }

  std::unique_ptr<OutputWriter> write(const std::vector<Bytes>& log,
                                      const std::string& attempt = "attempt-1") const {
    table_->begin_attempt(attempt);
    std::unique_ptr<OutputWriter> writer = table_->open(attempt);
    for (const Bytes& piece : log) writer->write(piece);
    return writer;
  }

  void run() const {
    write(emit())->publish();
    clean_up();
  }

  void clean_up() const {
    for (const std::string& attempt : table_->attempts()) table_->erase(table_->fence(attempt));
    table_->remove_pieces_if([](const StagedPiece&) { return true; });
    table_->clean_up(true);
  }

 private:
  std::shared_ptr<TableFile> table_;
};

struct Staging : testing::TestWithParam<const char*> {
  std::vector<std::string> names() const { return *storage::names_in(path.parent_path()); }

  // Some file of the output. `key` is the one to take of a Zarr store.
  fs::path file_of_output(const char* key) const {
    if (!is_folder) return path;
    return path / (path.extension() == ".zarr" ? key : "part-00000000.parquet");
  }

  std::vector<fs::path> staged_files() const {
    std::vector<fs::path> files;
    for (const auto& entry : fs::recursive_directory_iterator(path.parent_path())) {
      if (entry.path().parent_path().filename().native().starts_with("pieces-"))
        files.push_back(entry);
    }
    return files;
  }

  const storage_rig::Scratch dir;
  const fs::path path = dir / GetParam();
  const bool is_folder = path.extension() == ".zarr" || path.extension() == ".parquet";
};

INSTANTIATE_TEST_SUITE_P(Formats, Staging,
                         testing::Values("out.csv", "out.nc", "out.zarr", "out.parquet"));

TEST_P(Staging, AnEarlierOutputIsReplacedAndNothingElseIsLeft) {
  Launcher(path).run();
  Launcher(path).run();
  EXPECT_THAT(names(), testing::ElementsAre(GetParam()));
}

TEST_P(Staging, WhatNoJobWroteStaysAlsoIfItAppearsDuringTheRun) {
  const Launcher launcher(path);
  const auto writer = launcher.write(launcher.emit());
  const fs::path file = file_of_output("zarr.json");
  fs::create_directories(file.parent_path());
  std::ofstream(file) << "noise,salt\n1,2\n";
  EXPECT_THAT([&] { writer->publish(); },
              ThrowsMessage<JobFailed>(HasSubstr("not an earlier job's output")));
  EXPECT_THROW(Launcher{path}, BadInput);
  EXPECT_EQ(read_file(file), "noise,salt\n1,2\n");
}

TEST_P(Staging, AnOutputThatWasMovedIsReplacedButNotOneWithAChangedByte) {
  fs::create_directory(dir / "earlier");
  Launcher(dir / "earlier" / GetParam()).run();
  for (const fs::directory_entry& entry : fs::directory_iterator(dir / "earlier")) {
    fs::rename(entry, dir / entry.path().filename().native());  // its seal may be a file too
  }
  Launcher(path, "other").run();
  const Launcher launcher(path);
  const auto writer = launcher.write(launcher.emit());
  const fs::path file = file_of_output("other/c.0");
  ASSERT_TRUE(std::fstream(file).seekp(5000) << "x");
  const std::optional<std::string> edited = read_file(file);
  EXPECT_THAT([&] { writer->publish(); }, ThrowsMessage<JobFailed>(HasSubstr("has been edited")));
  EXPECT_THROW(Launcher{path}, BadInput);
  EXPECT_EQ(read_file(file), edited);
}

TEST(WholeFile, TheNextWriterClearsAwayWhatADeathHasLeft) {
  const storage_rig::Scratch dir;
  const auto write = [&](bool dies) {
    WholeFile(dir / "map.png", {}).write([&](const std::string& path) {
      std::ofstream(path) << "a picture";
      if (dies) ::_exit(9);
    });
  };
  EXPECT_EXIT(write(true), testing::ExitedWithCode(9), "");
  write(false);
  EXPECT_THAT(*storage::names_in(dir / ""),
              testing::Not(testing::Contains(testing::StartsWith(".blockwork-"))));
}

TEST(WholeFile, TakesNoFolderOfTheUsersForAnAttempt) {
  const storage_rig::Scratch dir;
  const auto write = [&] {
    WholeFile(dir / "map.png", {}).write([&](const std::string& path) {
      std::ofstream(path) << "a picture";
      const fs::path own = fs::path(path).parent_path().parent_path() / "attempt-2";
      if (!fs::exists(dir / "map.png")) fs::create_directories(own / "thesis");
    });
  };
  write();
  write();
  const auto is_thesis = [](const auto& entry) { return entry.path().filename() == "thesis"; };
  EXPECT_EQ(std::ranges::count_if(fs::recursive_directory_iterator(dir / ""), is_thesis), 1);
}

// As a colleague can, in a project's folder.
TEST(SwappedArea, NothingIsDeletedBehindTheLinksInIt) {
  const storage_rig::Scratch project;
  const storage_rig::Scratch home;
  std::ofstream(home / "thesis") << "precious";
  const Launcher launcher(project / "out.csv");
  auto writer = launcher.write(launcher.emit());
  const fs::path area = project / storage::names_in(project / ".")->at(0);
  fs::rename(area, project / "aside");
  ASSERT_EQ(mkdir(area.c_str(), 0700), 0);
  for (const char* name : {"attempt-1", "markers"}) fs::create_symlink(home / ".", area / name);
  writer.reset();
  launcher.clean_up();
  EXPECT_EQ(read_file(home / "thesis"), "precious");
}

TEST(SwappedArea, AFolderOfOursThatIsGivenItsNameLosesNothing) {
  const storage_rig::Scratch project;
  const Launcher first(project / "out.csv");
  const fs::path area = project / storage::names_in(project / ".")->at(0);
  first.clean_up();
  ASSERT_EQ(mkdir(area.c_str(), 0700), 0);
  for (const char* name : {"empty", "markers"}) fs::create_directory(area / name);
  std::ofstream(area / "markers/thesis") << "precious";
  Launcher(project / "out.csv").run();
  EXPECT_EQ(read_file(area / "markers/thesis"), "precious");
  EXPECT_TRUE(fs::exists(area / "empty"));
}

TEST_P(Staging, AnInputStaysUnderWhateverNameItIsRead) {
  Launcher(path).run();
  fs::create_symlink(file_of_output("noise"), dir / "input");
  EXPECT_THAT([&] { Launcher(path, "noise", {.inputs = {dir / "input"}}); },
              ThrowsMessage<BadInput>(HasSubstr("would replace the input")));
}

TEST_P(Staging, ALinkThatAppearsDuringTheRunIsNotFollowed) {
  fs::create_directory(dir / "home");
  const fs::path earlier = dir / "home" / GetParam();
  const Launcher first(earlier);
  first.run();
  const Launcher launcher(path);
  const auto writer = launcher.write(launcher.emit());
  fs::create_symlink(earlier, path);
  EXPECT_THAT([&] { writer->publish(); }, ThrowsMessage<JobFailed>(HasSubstr("symbolic link")));
  EXPECT_TRUE(first.output().is_published(first.output().summary()));
}

TEST_P(Staging, OnlyTheUsersOwnLinkIsFollowed) {
  fs::create_directory(dir / "elsewhere");
  fs::create_symlink(dir / "elsewhere" / GetParam(), path);
  Launcher(path).run();
  EXPECT_TRUE(fs::is_symlink(path) && fs::exists(path));
  if (::lchown(path.c_str(), another_account, -1) != 0) GTEST_SKIP() << "the rest needs root";
  EXPECT_THAT([&] { Launcher{path}; }, ThrowsMessage<BadInput>(HasSubstr("another account")));
  EXPECT_THROW(check_writable(path), BadInput);
}

TEST_P(Staging, AnAreaThatAnotherAccountCouldHaveMadeIsRefused) {
  const Launcher first(path);
  const fs::path area = dir / names().at(0);
  EXPECT_EQ(fs::status(area).permissions() & fs::perms::all, fs::perms::owner_all);
  const auto expect_refusal = [&] {
    EXPECT_THAT([&] { Launcher{path}; }, ThrowsMessage<BadInput>(HasSubstr("another account")));
    EXPECT_THROW(first.output().begin_attempt("attempt-1"), JobFailed);
    first.emit();
    EXPECT_THAT(staged_files(), testing::IsEmpty());
  };
  fs::permissions(area, fs::perms::all);
  expect_refusal();
  fs::permissions(area, fs::perms::owner_all);
  fs::rename(area, dir / "moved");
  fs::create_symlink("moved", area);
  expect_refusal();
  fs::remove(area);
  fs::rename(dir / "moved", area);
  if (::chown(area.c_str(), another_account, -1) == 0) expect_refusal();
}

TEST_P(Staging, AFencedWriterPublishesNothing) {
  const Launcher stalled(path);
  const Launcher other(path);
  const std::vector<Bytes> log = stalled.emit();
  const auto writer = stalled.write(log);
  other.output().fence("attempt-1");
  EXPECT_THROW(writer->publish(), JobFailed);
  EXPECT_FALSE(fs::exists(path));
  other.write(log, "attempt-2")->publish();
  other.clean_up();
  EXPECT_THAT(names(), testing::ElementsAre(GetParam()));
}

TEST(StagingOfAStore, ADraftThatHasLostAChunkIsNotPublished) {
  const storage_rig::Scratch dir;
  const Launcher launcher(dir / "out.zarr");
  launcher.output().on_run(RunId(1), {1, 2});  // the other launcher does not see the folder
  const auto writer = launcher.write(launcher.emit());
  const auto remove_chunk = [&] {
    for (const auto& entry : fs::recursive_directory_iterator(dir / "")) {
      if (entry.path().filename() == "c.0") return fs::remove(entry);
    }
    return false;
  };
  while (!remove_chunk()) std::this_thread::yield();  // a thread of the writer makes it
  EXPECT_THAT([&] { writer->publish(); }, ThrowsMessage<JobFailed>(HasSubstr("has vanished")));
  EXPECT_FALSE(fs::exists(dir / "out.zarr"));
}

TEST(StagingOfAFile, ADraftThatAnotherHasOverwrittenOrReplacedIsNotPublished) {
  for (const char* name : {"out.csv", "out.nc"}) {
    for (const bool is_replaced : {false, true}) {
      const storage_rig::Scratch dir;
      const Launcher launcher(dir / name);
      const auto writer = launcher.write(launcher.emit());
      writer->catch_up();
      const fs::path draft = fs::directory_iterator(dir / "")->path() / "attempt-1/output.part";
      if (is_replaced) {
        fs::copy_file(draft, dir / "copy");
        fs::rename(dir / "copy", draft);
      }
      ASSERT_TRUE(std::fstream(draft).seekp(1) << "x");
      EXPECT_THAT([&] { writer->publish(); },
                  ThrowsMessage<JobFailed>(HasSubstr("another process has changed")));
      EXPECT_FALSE(fs::exists(dir / name));
    }
  }
}

TEST(StagingOfAFile, NorIsOneThatWasCutShortOrWrittenThroughAnOpenDescriptor) {
  for (const char* name : {"out.csv", "out.nc"}) {
    for (const bool is_cut : {false, true}) {
      const storage_rig::Scratch dir;
      const Launcher launcher(dir / name);
      const auto writer = launcher.write(launcher.emit());
      writer->catch_up();
      const fs::path draft = fs::directory_iterator(dir / "")->path() / "attempt-1/output.part";
      constexpr int harm_at = 500'000;
      while (fs::file_size(draft) < 2 * harm_at) std::this_thread::yield();
      std::fstream held(draft);
      is_cut ? fs::resize_file(draft, harm_at) : void(held.seekp(harm_at) << "harm" << std::flush);
      EXPECT_THROW(writer->publish(), JobFailed) << name;
      EXPECT_FALSE(fs::exists(dir / name));
    }
  }
}

std::uint64_t bytes_read() {
  std::string name;
  std::uint64_t count = 0;
  std::ifstream("/proc/self/io") >> name >> count;
  return count;
}

TEST(StagingOfAFile, NetcdfIsReadBackOnce) {
  const storage_rig::Scratch dir;
  const Launcher launcher(dir / "out.nc");
  launcher.output().on_run(RunId(1), {});  // so that no piece is read from the folder
  const std::vector<Bytes> chunk = launcher.emit();
  const auto writer = launcher.write({});
  for (int i = 0; i < 70; ++i) {  // so that the index of the chunks has two levels
    for (const Bytes& piece : chunk) writer->write(piece);
  }
  writer->write(chunk.front());
  const std::uint64_t before = bytes_read();
  writer->publish();
  EXPECT_LT(bytes_read() - before, fs::file_size(dir / "out.nc") * 11 / 10);
  launcher.clean_up();
  Launcher(dir / "out.nc").run();  // which verifies the seal
}

TEST(StagingOfParquet, ALaterFileIsCheckedWhateverItsTime) {
  const storage_rig::Scratch dir;
  const Launcher launcher(dir / "out.parquet");
  const auto writer = launcher.write(launcher.emit());
  writer->catch_up();
  const std::vector<Bytes> later = launcher.emit(Epoch(2));
  for (const auto& entry : fs::recursive_directory_iterator(dir / "")) {
    if (!entry.path().filename().native().starts_with("2-")) continue;
    const fs::file_time_type time = fs::last_write_time(entry);
    std::fstream(entry.path()).seekp(100) << "harm";
    fs::last_write_time(entry, time);
  }
  const auto publish = [&] {
    for (const Bytes& piece : later) writer->write(piece);
    writer->publish();
  };
  EXPECT_THAT(publish, ThrowsMessage<JobFailed>(HasSubstr("is damaged")));
}

TEST_P(Staging, ASummaryKnowsItsOwnFile) {
  const Launcher launcher(path);
  EXPECT_FALSE(launcher.output().is_published(launcher.output().summary()));
  launcher.run();
  const Bytes summary = launcher.output().summary();
  EXPECT_TRUE(Launcher(path).output().is_published(summary));
  const Launcher other(path);
  other.write({})->publish();
  EXPECT_FALSE(other.output().is_published(summary));
}

TEST_P(Staging, ADamagedOrMissingPieceIsNeverPublished) {
  std::vector<std::function<void(const fs::path&)>> harms{
      [](const fs::path& file) { std::fstream(file).seekp(100) << "harm"; },
      [](const fs::path& file) { fs::resize_file(file, 100); },
      [](const fs::path& file) { fs::remove(file); }};
  const auto without_a_trace = [](const fs::path& file) {
    const fs::file_time_type time = fs::last_write_time(file);
    std::fstream(file).seekp(100) << "harm";
    fs::last_write_time(file, time);
  };
  harms.emplace_back(without_a_trace);
  for (const auto& harm : harms) {
    const Launcher launcher(path);
    const std::vector<Bytes> log = launcher.emit();
    ASSERT_FALSE(staged_files().empty()) << "this needs 1 GB of room";
    harm(staged_files().front());
    EXPECT_THAT([&] { launcher.write(log)->publish(); },
                ThrowsMessage<JobFailed>(HasSubstr("--from-start")));
    launcher.clean_up();
    EXPECT_THAT(names(), testing::IsEmpty());
  }
}

TEST(ChecksumErrands, SpareTheWriterOnlyTheChunksThatAnotherMachineConfirms) {
  const auto harm = [](const fs::path& folder) {
    for (const auto& entry : fs::recursive_directory_iterator(folder)) {
      if (!entry.path().parent_path().filename().native().starts_with("pieces-")) continue;
      const fs::file_time_type time = fs::last_write_time(entry);
      std::fstream(entry.path()).seekp(100) << "harm";
      fs::last_write_time(entry, time);
    }
  };
  enum class Case : std::uint8_t { damaged, damaged_and_unanswered, confirmed };
  for (const Case one : {Case::damaged, Case::damaged_and_unanswered, Case::confirmed}) {
    const storage_rig::Scratch dir;
    const fs::path path = dir / "out.zarr";
    const Launcher launcher(path);
    auto& giver = dynamic_cast<detail::GivesErrands&>(launcher.output());
    const auto ask = [&](const Bytes& errand, std::uint64_t) -> std::optional<Bytes> {
      if (one == Case::damaged_and_unanswered) return std::nullopt;
      Bytes result = giver.run_errand(errand);
      harm(path.parent_path());  // which the writer would notice if it read the chunk too
      return result;
    };
    giver.set_runners({[] { return true; }, ask});
    const std::vector<Bytes> log = launcher.emit();
    if (one != Case::confirmed) harm(path.parent_path());
    const auto publish = [&] { launcher.write(log)->publish(); };
    if (one == Case::confirmed) {
      EXPECT_NO_THROW(publish());
    } else {
      EXPECT_THAT(publish, ThrowsMessage<JobFailed>(HasSubstr("damaged")));
    }
  }
}

TEST_P(Staging, AFilesNameTellsWhichPieceOfTheLogItIs) {
  const Launcher launcher(path);
  launcher.emit(Epoch(1));
  const std::vector<Bytes> log = launcher.emit(Epoch(2));
  const std::size_t files = staged_files().size();
  launcher.output().remove_pieces_if([&](const StagedPiece& piece) {
    EXPECT_EQ(std::ranges::count(log, piece.hash, hash_of), piece.origin.epoch == Epoch(2) ? 1 : 0);
    return piece.origin.epoch == Epoch(1);
  });
  EXPECT_EQ(2 * staged_files().size(), files);
  launcher.write(log)->publish();
}

TEST_P(Staging, ThePiecesOfAnotherRunAreNotRemoved) {
  const Launcher launcher(path);
  const std::vector<Bytes> log = launcher.emit();
  const Launcher other(path);
  other.output().on_run(RunId(7), {});
  other.clean_up();
  launcher.write(log)->publish();
}

TEST_P(Staging, AWriterThatHasCaughtUpDoesWithoutPiecesThatWereStagedAgain) {
  const Launcher launcher(path);
  const std::vector<Bytes> first = launcher.emit(Epoch(1));
  const auto writer = launcher.write(first);
  const std::optional<Hash> contents = launcher.output().contents_of(first.front());
  EXPECT_EQ(contents.has_value(), !is_folder);
  EXPECT_EQ(launcher.output().contents_of(launcher.emit(Epoch(2)).front()), contents);
  if (!contents) return;
  writer->catch_up();
  launcher.output().remove_pieces_if([](const StagedPiece&) { return true; });
  writer->publish();
}

TEST_P(Staging, AFencedWriterChangesNothingInABucket) {
  const storage_rig::ObjectStore store;
  if (!store.is_running()) GTEST_SKIP() << "the S3 server needs Go";
  const std::string url = std::string("s3://bucket/") + GetParam();
  Launcher(url).run();
  const Launcher stalled(url);
  const Launcher other(url);
  auto writer = stalled.write(stalled.emit());
  other.output().fence("attempt-1");
  other.write({}, "attempt-2")->publish();
  EXPECT_THAT([&] { writer->publish(); }, ThrowsMessage<JobFailed>(HasSubstr("taken over")));
  EXPECT_TRUE(other.output().is_published(other.output().summary()));
  EXPECT_THAT(other.output().attempts(), testing::Not(testing::Contains("attempt-1")));
  other.clean_up();
  const objects::Client client;
  EXPECT_THAT(client.list("s3://bucket/.blockwork").objects, testing::IsEmpty());
  EXPECT_THAT(client.list_uploads(url), testing::IsEmpty());
}

// A writer that shows no progress for ten seconds loses its role.
TEST(StagingOfAStore, EachFileThatIsRemovedCountsAsProgress) {
  const storage_rig::Scratch dir;
  const io::Destination destination(dir / "out.zarr");
  fs::create_directories(dir / "earlier/cells");
  for (int i = 0; i < 50; ++i) std::ofstream(dir / "earlier/cells" / std::to_string(i));
  io::remove_tree(destination, dir / "earlier");
  EXPECT_FALSE(exists(dir / "earlier"));
  EXPECT_GE(destination.progress(), 50U);
}

TEST(StagingOfAStore, SoDoesEachPageOfAListingAndEachTombstoneThatIsRead) {
  const storage_rig::ObjectStore store;
  if (!store.is_running()) GTEST_SKIP() << "the S3 server needs Go";
  const io::Destination destination("s3://bucket/out.zarr");
  std::vector<std::pair<std::string, Bytes>> objects;
  for (int i = 0; i < 1001; ++i) {  // the tombstones' ETags differ, as where the server encrypts
    objects.emplace_back("s3://bucket/out.zarr/cells/" + std::to_string(i),
                         Bytes::copy_of(i < 50 ? io::new_tombstone() : "chunk"));
  }
  io::put_all(objects);
  EXPECT_EQ(io::urls_under(destination, "s3://bucket/out.zarr/").size(), 1001U);
  EXPECT_EQ(destination.progress(), 2U);
  EXPECT_EQ(io::StoreListing(destination).tombstones.size(), 50U);
  EXPECT_GE(destination.progress(), 2U + 2 + 50);
}

TEST(CsvOutput, ReplacesAnEmptyFileOrAnyJobsTableButNotOneThatOnlyHasItsHeader) {
  const storage_rig::Scratch dir;
  const fs::path path = dir / "out.csv";
  std::ofstream(path) << "noise\n1\n";
  EXPECT_THROW(Launcher{path}, BadInput);
  fs::resize_file(path, 0);
  Launcher(path).run();
  Launcher(path, "other").run();
  std::ofstream(path) << "my,own\n";  // the same file, so the label is still on it
  EXPECT_THROW(Launcher{path}, BadInput);
}

TEST(StagedPiece, IsGarbageIfMadeBeforeItsBlocksRestoreAndNotCommitted) {
  View view;
  view.placement.append({{BlockId(0), BlockId(1)}, {}, Epoch(1)});
  view.placement.append({{BlockId(1), BlockId(2)}, {}, Epoch(3)});
  const Record record{.view = std::make_shared<View>(view)};
  const Hash committed{1, 1};
  const auto is_it = [&](int epoch, int block, Hash hash = {2, 2}) {
    return GarbageRule().is_garbage({{Epoch(epoch), BlockId(block)}, hash}, record, {committed});
  };
  EXPECT_TRUE(is_it(2, 1));
  EXPECT_FALSE(is_it(2, 1, committed));
  EXPECT_FALSE(is_it(3, 1));
  EXPECT_FALSE(is_it(4, 1));  // the record is stale
  EXPECT_FALSE(is_it(2, 0));
  EXPECT_FALSE(GarbageRule().is_garbage({}, {.view = std::make_shared<View>()}, {}));
}

TEST(StagedPiece, OfAJobThatSlidesIsGarbageOnlyOnceACommitHasPassedItOver) {
  View view{.epoch = Epoch(3)};
  view.placement.append({{BlockId(0), BlockId(1)}, {}, Epoch(3)});
  Record record{.view = std::make_shared<View>(view)};
  const Hash committed{1, 1};
  const auto is_it = [&](int epoch, int window, Hash hash = {2, 2}) {
    return GarbageRule(true).is_garbage({{Epoch(epoch), {}, window}, hash}, record, {committed});
  };
  EXPECT_FALSE(is_it(1, 0));
  record.commit = std::make_shared<Commit>(Commit{.round = Round(5)});
  EXPECT_TRUE(is_it(1, 4));
  EXPECT_TRUE(is_it(3, 4));  // a duplicate that lost
  EXPECT_FALSE(is_it(1, 4, committed));
  EXPECT_FALSE(is_it(1, 5));
  EXPECT_FALSE(is_it(4, 4));  // the record is stale, and the job may have started again
}

TEST(Provenance, HasNoSecrets) {
  const std::string url = "https://me:hunter2@host/a.nc?signature=hunter2";
  const auto texts =
      io::texts_of({{"job", url, "--token", "hunter2", "--api-key=hunter2", "--name", "it's"},
                    {{"password", "hunter2"}, {"source", url}, {"sigma", "0.2"}},
                    {url, "/in.zarr", "/in.zarr/u", "/in.zarr"}});
  EXPECT_EQ(texts.at("blockwork_command"),
            R"(job 'https://***@host/a.nc?***' --token '***' '--api-key=***' --name 'it'\''s')");
  EXPECT_EQ(texts.at("blockwork_settings"),
            R"({"password":"***","sigma":"0.2","source":"https://***@host/a.nc?***"})");
  EXPECT_EQ(texts.at("blockwork_inputs"), "https://***@host/a.nc?***\n/in.zarr");
}

}  // namespace
}  // namespace bw
