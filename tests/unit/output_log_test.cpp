// The parts of the output that need no job: the log's index, and a reader of growing stores.

#include "protocol/output_log.hpp"

#include <gtest/gtest.h>

#include "launcher/output_files.hpp"
#include "storage/store/pack_set.hpp"
#include "storage_rig.hpp"

namespace bw {
namespace {

// A log whose rounds each have one piece, which is a letter.
struct TextLog {
  explicit TextLog(std::string_view text) {
    for (const char letter : text) {
      const Bytes piece = Bytes::copy_of({&letter, 1});
      const Bytes segment = log.append({{{Round(log.pieces().size() + 1)}, 0, hash_of(piece), 1}});
      blobs[hash_of(piece)] = piece;
      blobs[log.head()] = segment;
    }
  }

  OutputLog log;
  std::map<Hash, Bytes> blobs;
};

// Returns how many segments it had to be given.
int follow(OutputLog& log, const TextLog& to) {
  int supplied = 0;
  for (; const std::optional<Hash> segment = log.seek(to.log.head()); ++supplied) {
    log.supply(*segment, to.blobs.at(*segment));
  }
  EXPECT_EQ(log.pieces(), to.log.pieces());
  return supplied;
}

TEST(OutputLog, ReadsOnlyTheSegmentsThatItLacks) {
  OutputLog log;
  EXPECT_EQ(follow(log, TextLog("abc")), 3);
  EXPECT_EQ(follow(log, TextLog("abcde")), 2);
  EXPECT_EQ(follow(log, TextLog("ab")), 0);
  EXPECT_EQ(follow(log, TextLog("axc")), 2);
  EXPECT_EQ(log.kept(), 1);
  EXPECT_EQ(follow(log, TextLog("")), 0);
}

TEST(OutputLog, ALongOneIsFetchedInFewRoundTrips) {
  const TextLog whole(std::string(11'688, 'a'));
  OutputLog log;
  int round_trips = 0;
  std::set<Hash> wanted;
  for (; const std::optional<Hash> segment = log.seek(whole.log.head()); ++round_trips) {
    wanted.insert(*segment);
    for (const Hash one : std::exchange(wanted, {})) {
      for (const Hash earlier : log.supply(one, whole.blobs.at(one))) wanted.insert(earlier);
    }
  }
  EXPECT_EQ(log.pieces(), whole.log.pieces());
  EXPECT_LE(round_trips, 30);
}

// Records what its writers are given.
struct Recorder final : Output {
  struct Writer final : OutputWriter {
    explicit Writer(Recorder& recorder) : recorder(recorder) {}
    void write(const Bytes& piece) override {
      text += piece.text();
      ++recorder.writes;
      recorder.writes.notify_all();
    }
    void publish() override { recorder.published = text; }

    Recorder& recorder;
    std::string text;
  };

  Bytes description() const override { return {}; }
  const std::string& path() const override { return published; }
  void prepare(const OutputContext& /*context*/) override {}
  std::unique_ptr<OutputWriter> open(const std::string& /*attempt*/) override {
    return std::make_unique<Writer>(*this);
  }
  void clean_up(bool /*is_over*/) noexcept override {}

  // A capital stands for a piece that was staged again.
  std::optional<Hash> contents_of(const Bytes& piece) const override {
    return Hash{0, static_cast<std::uint64_t>(std::tolower(piece.text().front()))};
  }

  void wait_for_writes(int count) {
    for (int seen = writes; seen < count; seen = writes) writes.wait(seen);
  }

  std::atomic<int> writes = 0;
  std::string published = "nothing";
};

class OutputFilesTest : public testing::Test {
 protected:
  Hash store(std::string_view text) {
    const TextLog text_log(text);
    for (const auto& [hash, blob] : text_log.blobs) EXPECT_TRUE(packs_.put({{hash, blob}}));
    return text_log.log.head();
  }

  bool publish(Hash head) {
    if (!files_.complete(head, files_.attempts().begin(Epoch()))) return false;
    files_.publish();
    return true;
  }

  const storage_rig::Scratch scratch_;
  storage::PackSet packs_{scratch_ / "store", 200};
  std::shared_ptr<Recorder> recorder_ = std::make_shared<Recorder>();
  OutputFiles files_{{recorder_}, {scratch_ / "store"}, "m0"};
};

TEST_F(OutputFilesTest, WaitsForBlobsAndWritesEachPieceOnce) {
  files_.follow(TextLog("abc").log.head());
  store("abc");
  recorder_->wait_for_writes(3);
  files_.follow(store("a"));  // as during a replay
  ASSERT_TRUE(publish(store("abcde")));
  EXPECT_EQ(recorder_->published, "abcde");
  EXPECT_EQ(recorder_->writes, 5);
}

TEST_F(OutputFilesTest, BeginsAgainIfTheLogComesOutDifferently) {
  files_.follow(store("abc"));
  recorder_->wait_for_writes(3);
  ASSERT_TRUE(publish(store("axcd")));
  EXPECT_EQ(recorder_->published, "axcd");
}

TEST_F(OutputFilesTest, GoesOnIfTheSameBytesWereStagedAgain) {
  files_.follow(store("abc"));
  recorder_->wait_for_writes(3);
  ASSERT_TRUE(publish(store("aBCd")));
  EXPECT_EQ(recorder_->published, "abcd");
  EXPECT_EQ(recorder_->writes, 4);
}

TEST_F(OutputFilesTest, BeginsAgainIfTheLogComesOutShorter) {
  files_.follow(store("abc"));
  recorder_->wait_for_writes(3);
  ASSERT_TRUE(publish(store("ab")));
  EXPECT_EQ(recorder_->published, "ab");
}

TEST_F(OutputFilesTest, PublishesNothingIfAPieceIsMissing) {
  TextLog text_log("abc");
  text_log.blobs.erase(text_log.log.pieces()[1].hash);
  for (const auto& [hash, blob] : text_log.blobs) ASSERT_TRUE(packs_.put({{hash, blob}}));
  EXPECT_FALSE(publish(text_log.log.head()));
  EXPECT_EQ(recorder_->published, "nothing");
}

}  // namespace
}  // namespace bw
