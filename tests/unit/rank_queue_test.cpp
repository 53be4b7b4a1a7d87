#include "protocol/worker/rank_queue.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace bw {
namespace {

TEST(RankQueue, GivesOutWhatASortedSetWould) {
  std::mt19937 random(1);
  for (const std::uint32_t ranks : {1, 64, 65, 4096, 10'000}) {
    RankQueue queue(ranks);
    std::set<std::pair<std::uint64_t, std::uint32_t>> model;
    std::vector<bool> queued(ranks);
    for (int turn = 0; turn < 40'000; ++turn) {
      const bool is_filling = turn / 5000 % 2 == 0;
      const std::uint32_t rank = random() % ranks;
      if (random() % 4 < (is_filling ? 3U : 1U) && !queued[rank]) {
        const std::uint64_t band = random() % 3 << 40;
        queue.push(band, rank);
        model.emplace(band, rank);
        queued[rank] = true;
      } else if (!model.empty()) {
        const std::uint32_t lowest = model.extract(model.begin()).value().second;
        ASSERT_EQ(queue.pop(), lowest);
        queued[lowest] = false;
      }
      ASSERT_EQ(queue.empty(), model.empty());
    }
  }
}

}  // namespace
}  // namespace bw
