#pragma once

#include <blockwork/ids.hpp>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

namespace bw::io {

// Guesses which blocks of a worker will read a variable next, so that a job that gives no hints is
// read ahead too. Once a block has read all of its cells, those after it are expected to do the
// same, and then the first ones in the next window. Pure: no I/O, and no clock.
class ReadPredictor {
 public:
  struct Guess {
    BlockId block;
    std::int64_t window = 0;
    friend bool operator==(const Guess&, const Guess&) = default;
  };

  // `blocks` are the worker's, in the order in which it runs them. Returns those among the next
  // `depth` that have not been named before. It stops guessing while too many guesses are wrong.
  std::vector<Guess> on_read(Guess reader, std::span<const BlockId> blocks,
                             std::int64_t window_count, std::size_t depth);

 private:
  // A job may go over the same window several times.
  struct Pass {
    std::int64_t window = -1;
    std::int64_t count = 0;
    friend auto operator<=>(const Pass&, const Pass&) = default;
  };

  std::map<BlockId, Pass> last_reads_;
  std::map<BlockId, std::int64_t> expected_;  // the window of each guess that has not come true
  std::size_t place_ = 0;                     // of the last reader among the blocks
};

}  // namespace bw::io
