#include "protocol/piece_stream.hpp"

#include <gtest/gtest.h>

namespace bw {
namespace {

// Each piece is a letter that counts as a megabyte. The machines x and y hold them all.
class PieceStreamTest : public testing::Test {
 protected:
  PieceStreamTest() { stream_.set_holders({{LogId(1), {{"x"}, {"y"}}}}, now_); }

  static Hash name_of(char letter) { return {0, static_cast<std::uint64_t>(letter)}; }

  std::string take(std::string_view letters, std::size_t index) {
    std::vector<OutputPiece> log;
    for (const char letter : letters) log.push_back({{}, 0, name_of(letter), 1 << 20, LogId(1)});
    return std::string(stream_.take(log, index, now_).value_or(Bytes()).text());
  }
  void give(std::string_view letters) {
    for (const char letter : letters)
      stream_.on_blob({name_of(letter), Bytes::copy_of({&letter, 1})}, now_);
  }
  void pass(Duration time) { stream_.tick(now_ += time); }
  std::string requests() { return std::exchange(requests_, ""); }

  Time now_ = 1h;
  std::string requests_;
  PieceStream stream_{{"writer"}, 4 << 20, [this](const Address& node, const NodeMessage& message) {
                        const auto* wanted = std::get_if<BlobsWanted>(&message);
                        if (wanted == nullptr) return;
                        requests_ += node.host + ":";
                        for (const Hash hash : wanted->hashes)
                          requests_ += static_cast<char>(hash.low);
                      }};
};

TEST_F(PieceStreamTest, ReadsOnlyAWindowAheadOfAWriterThatStalls) {
  EXPECT_EQ(take("abcdefgh", 0), "");
  EXPECT_EQ(requests(), "x:abcd");
  give("dcba");
  pass(1min);
  EXPECT_EQ(requests(), "");
  for (const int index : {0, 1, 2}) EXPECT_EQ(take("abcdefgh", index), std::string(1, 'a' + index));
  EXPECT_EQ(requests(), "x:ef");
}

TEST_F(PieceStreamTest, AsksTheOtherHolderForWhatIsLateAndThenStaysWithIt) {
  take("abcdefgh", 0);
  give("bcd");
  requests();
  pass(Timeouts::slow_piece);
  EXPECT_EQ(requests(), "y:a");
  give("a");
  for (const int index : {0, 1, 2}) take("abcdefgh", index);
  EXPECT_EQ(requests(), "y:ef");
}

TEST_F(PieceStreamTest, AsksForNothingTwiceWhileItsOwnLinkIsFull) {
  take("abcd", 0);
  requests();
  for (int i = 0; i < 100; ++i) {
    stream_.on_arrival(now_);
    pass(100ms);
  }
  EXPECT_EQ(requests(), "");
}

TEST_F(PieceStreamTest, GoesAroundAHolderThatOnlyTrickles) {
  stream_.take(std::vector<OutputPiece>{{{}, 0, name_of('a'), 1000, LogId(1)}}, 0, now_);
  for (int i = 0; i < 30; ++i) {
    stream_.on_arrival(now_);
    pass(100ms);
  }
  EXPECT_EQ(requests(), "x:ay:a");
}

TEST_F(PieceStreamTest, WaitsOnceEveryHolderHasRefused) {
  take("a", 0);
  stream_.on_broken({"x"}, now_);
  stream_.on_blob({name_of('a'), std::nullopt}, now_);
  EXPECT_EQ(requests(), "x:ay:a");
  pass(Timeouts::slow_piece);
  EXPECT_EQ(requests(), "x:a");
}

TEST_F(PieceStreamTest, FollowsALogThatChangesOrRepeatsAPiece) {
  take("aab", 0);
  give("ab");
  EXPECT_EQ(take("aab", 0), "a");
  EXPECT_EQ(take("aac", 1), "a");
  EXPECT_EQ(take("aac", 2), "");
  give("bc");
  EXPECT_EQ(take("aac", 2), "c");
  EXPECT_EQ(requests(), "x:abx:c");
}

}  // namespace
}  // namespace bw
