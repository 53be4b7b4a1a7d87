#include "protocol/worker/replay.hpp"

#include <algorithm>

namespace bw {

void Replay::on_sent(const EnvelopeBatch& batch) {
  if (log_mode_ == LogMode::dropped) {
    forgotten_ = std::max(forgotten_, batch.last_round());
    return;
  }
  sent_.push_back(batch.trimmed());
  sent_bytes_ += sent_.back().bytes();
}

void Replay::on_received(const Envelope& envelope) {
  if (log_mode_ == LogMode::dropped) {
    forgotten_ = std::max(forgotten_, envelope.round);
    return;
  }
  receipts_.push_back({envelope.round, envelope.from, envelope.to, digest_of(envelope.body)});
}

void Replay::for_each_sent(const std::function<void(Envelope)>& take) const {
  for (const EnvelopeBatch& batch : sent_) {
    for (Envelope& envelope : batch.open()) {
      if (envelope.round > forgotten_) take(std::move(envelope));
    }
  }
}

void Replay::forget_through(Round round) {
  forgotten_ = std::max(forgotten_, round);
  std::erase_if(receipts_, [&](const Receipt& receipt) { return receipt.round <= round; });
  std::erase_if(sent_, [&](const EnvelopeBatch& batch) { return batch.last_round() <= round; });
  sent_bytes_ = 0;
  for (const EnvelopeBatch& batch : sent_) sent_bytes_ += batch.bytes();
}

void Replay::drop_log() {
  Round last = forgotten_;
  for (const EnvelopeBatch& batch : sent_) last = std::max(last, batch.last_round());
  for (const Receipt& receipt : receipts_) last = std::max(last, receipt.round);
  forget_through(last);
  log_mode_ = LogMode::dropped;
}

// An earlier replay may be unfinished. What its blocks still owe stays expected, unless they have
// been restored once more and so start from the beginning.
void Replay::expect_again_from(const std::function<bool(BlockId)>& is_restored) {
  std::erase_if(expected_,
                [&](const Receipt& old) { return old.matched || is_restored(old.from); });
  for (const Receipt& receipt : receipts_) {
    if (is_restored(receipt.from)) expected_.push_back(receipt);
  }
  std::ranges::sort(expected_, {}, &Receipt::key);
  set_unmatched(expected_.size());
}

bool Replay::match(const Envelope& envelope) {
  const std::tuple key(envelope.round, envelope.from, envelope.to);
  const auto receipt = std::ranges::lower_bound(expected_, key, {}, &Receipt::key);
  if (receipt == expected_.end() || receipt->key() != key) return false;
  if (receipt->matched || receipt->digest != digest_of(envelope.body)) {
    invalidate(Event::envelope_differs);
  } else {
    receipt->matched = true;
    set_unmatched(unmatched_ - 1);
  }
  return true;
}

void Replay::set_unmatched(std::size_t count) {
  unmatched_ = count;
  if (count == 0) expected_ = {};
  if (status_ != Status::invalid) status_ = count > 0 ? Status::verifying : Status::verified;
}

void Replay::invalidate(Event event) {
  if (std::exchange(status_, Status::invalid) == Status::invalid) return;
  host_.note(event, "the replay cannot be trusted, so all blocks will roll back");
}

}  // namespace bw
