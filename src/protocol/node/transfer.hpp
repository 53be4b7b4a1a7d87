#pragma once

#include <deque>

#include "protocol/context.hpp"

namespace bw {

// Fetches blobs, a bounded amount at a time, from whichever of its sources will give them. It never
// gives up, so its owner destroys it when the blobs are no longer wanted.
class Transfer {
 public:
  // The sink is given each blob once, and calls `done` when it has room for more.
  using Sink = std::function<void(Blob, std::function<void()> done)>;

  Transfer(NodeContext& context, Sink sink) : context_(context), sink_(std::move(sink)) {}

  // The sources are tried in this order. This node may be among them.
  void set_sources(std::vector<Address> sources);
  void want(Hash hash, std::uint64_t bytes);
  void ask();  // Call it after want().
  bool is_idle() const { return wanted_.empty(); }

  // What other transfers have asked for may come first over the same link, so the timeout allows
  // for it.
  std::uint64_t bytes_asked() const { return bytes_asked_; }
  void allow_for_others(std::uint64_t bytes) { others_bytes_ = bytes; }

  void on_blob(const BlobGiven& given);
  void on_broken(const Address& node);
  void tick();

 private:
  const Address& source() const { return sources_[attempt_ % sources_.size()]; }
  void try_next_source();
  bool is_every_source_sending() const;
  Duration timeout() const;
  Duration allowance_for_congestion() const;
  Duration slowest_answer() const;

  NodeContext& context_;
  Sink sink_;
  std::vector<Address> sources_;
  std::size_t attempt_ = 0;
  std::size_t failures_in_a_row_ = 0;
  bool has_answered_ = false;             // the present source has given a blob
  std::map<Hash, std::uint64_t> wanted_;  // with the bytes that each counts toward the window
  std::deque<Hash> to_ask_;
  std::set<Hash> asked_;
  std::uint64_t bytes_asked_ = 0;
  std::uint64_t others_bytes_ = 0;
  std::uint64_t bytes_in_sink_ = 0;
  Time heard_at_{};
  Time waiting_since_{};  // Unlike `heard_at_`, this is not reset by a try that fails.
  Time resume_at_{};
  CallbackGuard guard_;
};

}  // namespace bw
