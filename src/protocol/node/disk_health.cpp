#include "protocol/node/disk_health.hpp"

namespace bw {
namespace {

constexpr std::size_t probe_bytes = 4096;

}  // namespace

void DiskHealth::try_at_start(std::function<void()> done) {
  is_untried_ = true;
  probe([this, done = std::move(done)](bool passed) {
    is_untried_ = false;
    if (!passed) on_write_failed();
    done();
  });
}

void DiskHealth::on_write_failed() {
  if (state_ != State::writable) return;
  context_.host.note(Event::store_failing, "cannot write to " + context_.self.store);
  schedule_probe();
}

void DiskHealth::on_read_failed() {
  const Blob blob = Blob::of(make_probe());
  // They are asked for together, or a collection of garbage between them would delete the probe.
  store_.put(blob, [](bool /*written*/) {});
  store_.get(blob.hash, [this](const std::optional<Blob>& read) {
    if (!read) on_write_failed();
  });
}

// The contents are random, since the store would not write a blob that it already has.
Bytes DiskHealth::make_probe() const {
  return to_bytes(std::vector(probe_bytes / 8, context_.host.random()));
}

void DiskHealth::schedule_probe() {
  state_ = State::failed;
  probe_at_ = context_.host_time + Timeouts::disk_retry;
}

void DiskHealth::tick() {
  if (state_ != State::failed || context_.host_time < probe_at_) return;
  state_ = State::probing;
  probe([this](bool passed) {
    state_ = State::writable;
    if (!passed) schedule_probe();
    on_probed_();
  });
}

void DiskHealth::probe(std::function<void(bool)> done) {
  const Blob blob = Blob::of(make_probe());
  // They are asked for together, since a job may be paused for as long as a slow disk is probed.
  const auto is_durable = std::make_shared<bool>();
  store_.put(blob, [is_durable](bool written) { *is_durable = written; });
  store_.sync([this, is_durable](bool synced) {
    on_sync(synced);
    *is_durable = *is_durable && synced;
  });
  store_.get(blob.hash, [is_durable, done = std::move(done)](const std::optional<Blob>& read) {
    done(*is_durable && read);
  });
}

}  // namespace bw
