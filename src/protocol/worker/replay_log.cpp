#include "protocol/worker/replay_log.hpp"

#include <algorithm>

namespace bw {

void ReplayLog::on_sent(const EnvelopeBatch& envelopes) {
  if (!keeping_) {
    forgotten_ = std::max(forgotten_, envelopes.last_round());
    return;
  }
  sent_.push_back(envelopes.trimmed());
  sent_bytes_ += sent_.back().bytes();
}

void ReplayLog::for_each_sent(const std::function<void(Envelope)>& take) const {
  for (const EnvelopeBatch& batch : sent_) {
    for (Envelope& envelope : batch.open()) {
      if (envelope.round > forgotten_) take(std::move(envelope));
    }
  }
}

void ReplayLog::on_received(const Envelope& envelope) {
  if (!keeping_) {
    forgotten_ = std::max(forgotten_, envelope.round);
    return;
  }
  receipts_.push_back({envelope.round, envelope.from, envelope.to, digest_of(envelope.body)});
}

void ReplayLog::forget_through(Round round) {
  forgotten_ = std::max(forgotten_, round);
  std::erase_if(receipts_, [&](const Receipt& receipt) { return receipt.round <= round; });
  std::erase_if(sent_, [&](const EnvelopeBatch& batch) { return batch.last_round() <= round; });
  sent_bytes_ = 0;
  for (const EnvelopeBatch& batch : sent_) sent_bytes_ += batch.bytes();
}

void ReplayLog::give_up() {
  Round last = forgotten_;
  for (const EnvelopeBatch& batch : sent_) last = std::max(last, batch.last_round());
  for (const Receipt& receipt : receipts_) last = std::max(last, receipt.round);
  forget_through(last);
  keeping_ = false;
}

void ReplayLog::await_replay(const std::function<bool(BlockId)>& is_restored) {
  std::erase_if(awaited_, [&](const Receipt& old) { return old.matched || is_restored(old.from); });
  for (const Receipt& receipt : receipts_) {
    if (is_restored(receipt.from)) awaited_.push_back(receipt);
  }
  std::ranges::sort(awaited_, {}, &Receipt::key);
  unmatched_ = awaited_.size();
}

ReplayLog::Match ReplayLog::match(const Envelope& envelope) {
  const std::tuple key(envelope.round, envelope.from, envelope.to);
  const auto receipt = std::ranges::lower_bound(awaited_, key, {}, &Receipt::key);
  if (receipt == awaited_.end() || receipt->key() != key) return Match::is_new;
  if (receipt->matched || receipt->digest != digest_of(envelope.body)) return Match::differs;
  receipt->matched = true;
  if (--unmatched_ == 0) awaited_ = {};
  return Match::same;
}

}  // namespace bw
