#include "protocol/node/transfer.hpp"

namespace bw {
namespace {

constexpr std::uint64_t window_bytes = std::uint64_t{8} << 20;
// Each blob counts as this much larger, so that the window also bounds the number of blobs.
constexpr std::uint64_t overhead_bytes = 2048;
constexpr std::uint64_t slowest_bytes_per_second = 4 << 20;

}  // namespace

void Transfer::set_sources(std::vector<Address> sources) {
  if (sources == sources_) return;
  // If all of the old sources are dead, trying each again would take ever longer.
  const bool has_better =
      !has_answered_ && !sources.empty() && std::ranges::count(sources_, sources.front()) == 0;
  const std::optional<Address> current =
      sources_.empty() || has_better ? std::nullopt : std::optional(source());
  sources_ = std::move(sources);
  const auto kept = std::ranges::find(sources_, current);
  if (kept != sources_.end()) {
    attempt_ = kept - sources_.begin();
  } else {
    try_next_source();
    attempt_ = failures_in_a_row_ = 0;
    resume_at_ = {};
  }
  ask();
}

void Transfer::want(Hash hash, std::uint64_t bytes) {
  if (wanted_.try_emplace(hash, bytes + overhead_bytes).second) to_ask_.push_back(hash);
}

void Transfer::ask() {
  if (sources_.empty() || context_.now < resume_at_) return;
  if (bytes_asked_ + bytes_in_sink_ > window_bytes / 2) return;
  if (asked_.empty()) heard_at_ = context_.now;
  if (asked_.empty() && failures_in_a_row_ == 0) waiting_since_ = context_.now;

  BlobsWanted request{context_.self.address, {}, failures_in_a_row_ > 0};
  while (!to_ask_.empty() && bytes_asked_ + bytes_in_sink_ < window_bytes) {
    const Hash hash = to_ask_.front();
    to_ask_.pop_front();
    asked_.insert(hash);
    bytes_asked_ += wanted_.at(hash);
    request.hashes.push_back(hash);
  }
  if (request.hashes.empty()) return;
  if (const std::optional<Hash> manifest = manifest_of_source(source()))
    return context_.retrieve(*manifest, request.hashes);
  context_.host.send(source(), Lane::bulk, std::move(request));
}

void Transfer::on_blob(const BlobGiven& given) {
  if (!asked_.contains(given.hash)) return;
  // A machine's refusal is meant for another transfer, which may repeat its request in step with
  // ours.
  if (!given.blob && manifest_of_source(source())) return;
  if (!given.blob) return try_next_source();

  const std::uint64_t bytes = wanted_.extract(given.hash).mapped();
  asked_.erase(given.hash);
  bytes_asked_ -= bytes;
  bytes_in_sink_ += bytes;
  // The timeout allows for congestion by itself, so that part of the wait is not learned.
  const Duration wait = context_.now - std::exchange(waiting_since_, context_.now) -
                        allowance_for_congestion() * static_cast<int>(failures_in_a_row_ + 1);
  if (sources_.size() == 1 && wait > slowest_answer()) {
    context_.slowest_answer = wait;
    context_.slowest_answer_at = context_.now;
  }
  heard_at_ = context_.now;
  failures_in_a_row_ = 0;
  has_answered_ = true;
  sink_({given.hash, *given.blob, given.checksum}, guard_.guard([this, bytes] {
    bytes_in_sink_ -= bytes;
    ask();
  }));
}

void Transfer::on_broken(const Address& node) {
  if (!asked_.empty() && node == source()) try_next_source();
}

void Transfer::tick() {
  if (!asked_.empty() && context_.now - heard_at_ > timeout() && !is_every_source_sending()) {
    context_.host.note(Event::transfer_timeout, "a machine did not send the blobs asked of it");
    try_next_source();
  }
  ask();
}

// On a slow link one blob may take any time, and the answer may also be queued behind others.
// But a source that is not sending may be much faster, so it gets its turn.
bool Transfer::is_every_source_sending() const {
  return std::ranges::all_of(sources_, [&](const Address& one) {
    return context_.host.time_since_part_from(one).value_or(Duration::max()) <= timeout();
  });
}

// The timeout grows with each failure, so that a very slow source is not asked for the same blobs
// for ever. The allowance for congestion does not grow with them, since it may explain them.
Duration Transfer::timeout() const {
  if (manifest_of_source(source())) return context_.timeouts().disk;
  const Duration once =
      Timeouts::min_transfer_timeout +
      std::chrono::seconds((bytes_asked_ + others_bytes_) / slowest_bytes_per_second);
  // If there is no other source, asking again only adds to the work of a disk that is behind.
  const Duration learned =
      sources_.size() == 1 ? std::min(3 * slowest_answer(), Timeouts::max_learned_transfer_timeout)
                           : 0s;
  return std::max(once, learned) * std::min<std::size_t>(failures_in_a_row_ + 1, 10) +
         allowance_for_congestion();
}

Duration Transfer::allowance_for_congestion() const {
  return context_.congestion().scaled_for_congestion(Timeouts::min_transfer_timeout) -
         Timeouts::min_transfer_timeout;
}

Duration Transfer::slowest_answer() const {
  const bool is_recent =
      context_.now - context_.slowest_answer_at < Timeouts::slow_answer_remembered;
  return is_recent ? context_.slowest_answer : Duration();
}

void Transfer::try_next_source() {
  to_ask_.insert(to_ask_.begin(), asked_.begin(), asked_.end());
  asked_.clear();
  bytes_asked_ = 0;
  ++attempt_;
  has_answered_ = false;
  if (++failures_in_a_row_ >= sources_.size())
    resume_at_ = context_.now + context_.timeouts().heartbeat();
}

}  // namespace bw
