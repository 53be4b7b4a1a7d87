#pragma once

// Keeps a worker within its machine's memory, by moving the states, the messages and the partial
// values of the blocks that will run last to the local disk. They come back when a callback needs
// them: see BlockState and SpilledValues. The host says when memory is short, and by how much. See
// journal/memory.md.

#include "protocol/settings.hpp"
#include "protocol/worker/local_block.hpp"

namespace bw {

class Spiller {
 public:
  // Runs the job's own code for a block. Returns false if that threw.
  using Guard = std::function<bool(const LocalBlock&, const std::function<void()>&)>;

  // Without a SpillHost, memory is never short.
  Spiller(const detail::Plan& plan, const Settings& settings, Host& host, SpillHost* spill_host)
      : plan_(plan), min_bytes_(settings.min_spill_bytes), host_(host), spill_host_(spill_host) {}

  // Whether to call make_room(). This is called very often, and must be cheap.
  bool is_short_of_memory();
  // Spills until memory is no longer short, nothing is left to spill, or the disk fails.
  void make_room(std::span<LocalBlock> blocks, const Guard& guard);

  bool has_spilled() const { return written_bytes_ > 0; }
  bool must_wait_for_peers() const {
    return spill_host_ != nullptr && spill_host_->must_wait_for_peers();
  }

  // While the disk is full or failing, no block may run. This returns when to try it again.
  std::optional<Time> blocked_until() const;
  // What is wrong with the disk, once that has lasted for a while. Otherwise it is empty.
  std::string lasting_error() const;

 private:
  // A pause after a try that achieved nothing.
  struct Rest {
    Time until{};
    std::uint64_t unless_wanted_bytes = UINT64_MAX;
  };
  struct Blockage {
    std::string error;
    Time since;
    Time last_try;
  };

  void unblock();
  std::uint64_t spill_some(std::vector<LocalBlock*>& victims, std::uint64_t wanted_bytes,
                           const Guard& guard);
  std::uint64_t spill(LocalBlock& block, const Guard& guard);
  void spill_state(LocalBlock& block);
  void spill_values(LocalBlock& block);
  void count_written(std::uint64_t bytes);

  const detail::Plan& plan_;
  std::uint64_t min_bytes_;
  Host& host_;
  SpillHost* spill_host_;
  std::uint64_t largest_state_bytes_ = 0;  // or value, of those that were spilled
  std::uint64_t written_bytes_ = 0;
  Rest rest_;
  std::optional<Blockage> blockage_;
};

}  // namespace bw
