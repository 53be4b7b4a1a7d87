#include "protocol/node/disk_health.hpp"

namespace bw {
namespace {

constexpr std::size_t probe_bytes = 4096;

}  // namespace

void DiskHealth::on_write_failed() {
  if (state_ != State::writable) return;
  context_.host.note(Event::store_failing, "cannot write to " + context_.self.store);
  schedule_probe();
}

void DiskHealth::schedule_probe() {
  state_ = State::failed;
  probe_at_ = context_.host_time + Timeouts::disk_retry;
}

void DiskHealth::tick() {
  if (state_ != State::failed || context_.host_time < probe_at_) return;
  state_ = State::probing;
  // The contents are random, since the store would not write a blob that it already has.
  const Bytes blob = to_bytes(std::vector(probe_bytes / 8, context_.host.random()));
  store_.put(hash_of(blob), blob, [this](bool written) {
    store_.sync([this, written](bool synced) {
      on_sync(synced);
      state_ = State::writable;
      if (!written || !synced) schedule_probe();
      on_probed_();
    });
  });
}

}  // namespace bw
