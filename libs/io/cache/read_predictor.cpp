#include "io/cache/read_predictor.hpp"

#include <algorithm>

namespace bw::io {

std::vector<ReadPredictor::Guess> ReadPredictor::on_read(Guess reader,
                                                         std::span<const BlockId> blocks,
                                                         std::int64_t window_count,
                                                         std::size_t depth) {
  Pass& pass = last_reads_[reader.block];
  pass = {reader.window, pass.window == reader.window ? pass.count + 1 : 1};
  expected_.erase(reader.block);
  std::erase_if(expected_, [&](const auto& guess) { return guess.second < reader.window - 1; });

  const bool is_next = ++place_ < blocks.size() && blocks[place_] == reader.block;
  if (!is_next) place_ = std::ranges::find(blocks, reader.block) - blocks.begin();
  if (place_ == blocks.size()) return {};  // it is about to move

  std::vector<Guess> guesses;
  for (std::size_t at = place_ + 1; at <= place_ + std::min(depth, blocks.size()); ++at) {
    const Pass next = at < blocks.size() ? pass : Pass{reader.window + 1, 1};
    const BlockId block = blocks[at % blocks.size()];
    if (next.window >= window_count || expected_.size() >= 2 * depth) break;
    if (last_reads_[block] >= next || !expected_.emplace(block, next.window).second) continue;
    guesses.push_back({block, next.window});
  }
  return guesses;
}

}  // namespace bw::io
