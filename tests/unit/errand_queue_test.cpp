#include "launcher/errand_queue.hpp"

#include <gmock/gmock.h>

#include "protocol/timeouts.hpp"

namespace bw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class Errands : public testing::Test {
 protected:
  static Address node(int port) { return {"host", static_cast<std::uint16_t>(port)}; }

  void greet(int nodes, int answering) {
    std::set<Address> all;
    for (int i = 0; i < nodes; ++i) all.insert(node(i));
    queue_.set_nodes(all, now_);
    EXPECT_EQ(std::ssize(std::exchange(sent_, {})), nodes);
    for (int i = 0; i < answering; ++i) answer(i, 0);
  }

  void answer(int from, std::uint64_t serial) {
    queue_.on_done({node(from), serial, Bytes()}, now_);
  }
  void add(std::uint64_t serial, std::uint64_t bytes = 8 << 20) { queue_.add(serial, bytes, now_); }
  void wait(Duration time) { queue_.tick(now_ += time); }

  Time now_{};
  std::vector<std::pair<int, std::uint64_t>> sent_;       // to which node, and which errand
  std::vector<std::pair<std::uint64_t, bool>> finished_;  // and whether with a result
  ErrandQueue queue_{
      [this](const Address& to, std::uint64_t serial) { sent_.emplace_back(to.port, serial); },
      [this](std::uint64_t serial, const auto& result) { finished_.emplace_back(serial, result); }};
};

TEST_F(Errands, GoInTurnToTheNodesThatHaveAnsweredTheGreeting) {
  greet(3, 2);
  for (int serial = 1; serial <= 4; ++serial) {
    add(serial);
    answer(sent_.back().first, serial);
  }
  EXPECT_THAT(sent_, ElementsAre(Pair(0, 1), Pair(1, 2), Pair(0, 3), Pair(1, 4)));
  EXPECT_EQ(finished_.size(), 4);
}

TEST_F(Errands, WaitForRoomOnANode) {
  greet(1, 1);
  add(1, 64 << 20);
  for (int serial = 2; serial <= 9; ++serial) add(serial);
  EXPECT_EQ(sent_.size(), 1);
  answer(0, 1);
  EXPECT_EQ(sent_.size(), 1 + ErrandWanted::max_at_once);
}

TEST_F(Errands, GoToASecondNodeIfTheFirstIsSilentAndFinishOnce) {
  greet(2, 2);
  add(1);
  wait(Timeouts::role_timeout);
  add(2);
  EXPECT_THAT(sent_, ElementsAre(Pair(0, 1), Pair(1, 1), Pair(1, 2)));
  answer(1, 1);
  answer(0, 1);
  EXPECT_THAT(finished_, ElementsAre(Pair(1, true)));
  add(3);
  EXPECT_THAT(sent_.back(), Pair(0, 3));
}

TEST_F(Errands, AreNotRepeatedJustBecauseAllAreSlow) {
  greet(2, 2);
  add(1);
  wait(1500ms);
  answer(0, 1);
  add(2);
  wait(4s);
  EXPECT_EQ(sent_.size(), 2);
}

TEST_F(Errands, LeaveANodeAtOnceIfItBreaksOrIsEvicted) {
  greet(3, 3);
  add(1);
  queue_.on_broken(node(0), now_);
  queue_.set_nodes({node(2)}, now_);
  EXPECT_THAT(sent_, ElementsAre(Pair(0, 1), Pair(1, 1), Pair(2, 1)));
  EXPECT_THAT(finished_, IsEmpty());
}

TEST_F(Errands, AreLeftToTheWriterIfTheyFailOrNobodyAnswers) {
  greet(3, 2);
  add(1);
  queue_.on_done({node(0), 1, std::nullopt}, now_);
  add(2);
  wait(Timeouts::role_timeout);
  EXPECT_THAT(finished_, ElementsAre(Pair(1, false)));
  wait(2 * Timeouts::role_timeout);
  EXPECT_THAT(finished_, ElementsAre(Pair(1, false), Pair(2, false)));
  EXPECT_FALSE(queue_.has_nodes(now_));
}

}  // namespace
}  // namespace bw
