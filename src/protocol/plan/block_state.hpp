#pragma once

// A block's data. Its state is either in memory or spilled to the machine's disk.

#include <blockwork/detail/plan.hpp>

#include "protocol/host.hpp"

namespace bw {

// Bytes in a worker's spill file. Their place there is free again when this is destroyed.
class SpilledBytes {
 public:
  SpilledBytes(SpillHost& host, const Bytes& bytes);  // throws SpillFailed
  SpilledBytes(const SpilledBytes&) = delete;
  ~SpilledBytes() { host_.release(extent_); }

  std::uint64_t size() const { return extent_.bytes; }
  // Throws SpillFailed if they cannot be read, or do not match their hash.
  Bytes read() const;

 private:
  SpillHost& host_;
  std::uint64_t digest_;
  SpillExtent extent_;
};

// Serializes a block in the form in which a checkpoint has it, and returns the size. With a null
// `out` it writes nothing.
std::size_t write_block(const detail::Plan& plan, const std::vector<Bytes>& partial_values,
                        const void* state, std::byte* out);
Bytes encode_block(
    const detail::Plan& plan, const std::vector<Bytes>& partial_values, const void* state,
    const std::function<Bytes(std::size_t)>& allocate = [](std::size_t bytes) {
      return Bytes(bytes);
    });
// Throws Malformed, or whatever the job's own code does.
detail::State decode_block(const detail::Plan& plan, const Bytes& bytes,
                           std::vector<Bytes>& partial_values);

class BlockState {
 public:
  void set(detail::State state) { state_ = std::move(state); }

  // The state in memory. A spilled state is read back only here, so a round that calls none of the
  // job's callbacks costs no I/O. This runs the job's own code, and throws as SpilledBytes::read()
  // does.
  void* get() const {
    if (spilled_) [[unlikely]] {
      read_back();
    }
    return state_.get();
  }
  const void* if_in_memory() const { return state_.get(); }

  // Null if the state is in memory. The spilled bytes are the same as the checkpoint of this block
  // without any partial values.
  const SpilledBytes* if_spilled() const { return spilled_ ? &spilled_->bytes : nullptr; }
  // If this throws, the state is still in memory.
  void spill(const detail::Plan& plan, SpillHost& host, const Bytes& encoded);

 private:
  struct Spilled {
    Spilled(const detail::Plan& plan, SpillHost& host, const Bytes& encoded)
        : plan(plan), bytes(host, encoded) {}

    const detail::Plan& plan;
    SpilledBytes bytes;
  };

  void read_back() const;

  mutable detail::State state_;
  mutable std::unique_ptr<Spilled> spilled_;
};

// All that a checkpoint saves of one block.
struct BlockData {
  BlockState state;
  // What the block holds between the rounds of one step: the partial values of a merge, or the
  // messages of a redistribution. Once it has finished, this is its chunk of the gathered result.
  std::vector<Bytes> partial_values;

  Bytes take_last() {
    Bytes last = std::move(partial_values.back());
    partial_values.pop_back();
    return last;
  }
};

}  // namespace bw
