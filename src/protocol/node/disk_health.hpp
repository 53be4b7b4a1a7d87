#pragma once

#include "protocol/context.hpp"

namespace bw {

// Knows whether this machine's disk takes writes. After a write or a sync has failed, the disk is
// not used again until it has passed a probe, which is a small write, a sync and a read.
class DiskHealth {
 public:
  // `on_probed` is called after each probe, whether or not the disk has passed it.
  DiskHealth(NodeContext& context, Store& store, std::function<void()> on_probed)
      : context_(context), store_(store), on_probed_(std::move(on_probed)) {}

  // A disk is otherwise taken to work until a write has failed, which is too late for input that
  // can be loaded only once. The disk may be used meanwhile.
  void try_at_start(std::function<void()> done);
  void on_write_failed();
  // One blob may simply have been damaged, so the disk fails only if it loses a new one too.
  void on_read_failed();
  void on_sync(bool ok) { failed_syncs_ += ok ? 0 : 1; }
  void tick();

  bool is_writable() const { return state_ == State::writable; }
  bool is_untried() const { return is_untried_; }
  // A failed sync may lose any blob that had not been synced before. So whoever has seen a blob in
  // the store compares this count before trusting a later sync to have made it durable.
  std::uint64_t failed_syncs() const { return failed_syncs_; }

  Bytes make_probe() const;

 private:
  enum class State : std::uint8_t { writable, failed, probing };

  void schedule_probe();
  void probe(std::function<void(bool passed)> done);

  NodeContext& context_;
  Store& store_;
  std::function<void()> on_probed_;
  State state_ = State::writable;
  bool is_untried_ = false;
  Time probe_at_{};  // on the host's clock, since a disk may be repaired while the node is paused
  std::uint64_t failed_syncs_ = 0;
};

}  // namespace bw
