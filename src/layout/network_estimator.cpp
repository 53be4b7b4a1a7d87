#include "layout/network_estimator.hpp"

#include <algorithm>

namespace bw {
namespace {

constexpr std::size_t max_empty_batches = 8;  // to one node and to many, in turn
constexpr std::size_t nodes_for_message_cost = 16;
constexpr double max_message_share = 0.25;     // of the latency
constexpr double max_message_seconds = 80e-6;  // it is work for a processor, however far it goes
constexpr double loopback_message_seconds = 14e-6;
constexpr double long_enough_seconds = 0.02;       // a probe batch this slow is not worth enlarging
constexpr double small_merge_waits_seconds = 0.1;  // at most, for more than two probe batches
constexpr double min_straggling_share = 0.33;      // of the extra time that many pongs take

// Smaller values are not worth a probe, and a probe batch costs no more than a few of the merge's
// own.
constexpr double min_bytes_worth_probing = 16 << 10;
constexpr double values_in_largest_batch = 8;
constexpr std::size_t nodes_for_intake = 4;
constexpr std::uint32_t first_pong_bytes = 128 << 10;
constexpr std::uint32_t second_pong_bytes = 512 << 10;

// Beyond this, TCP's slow start takes longer than the bytes of any probe batch that we can afford.
constexpr double far_round_trip_seconds = 0.005;
constexpr double jitter_share = 0.03;  // of a round trip: nothing shorter can be told from it

}  // namespace

bool NetworkEstimator::is_far() const { return round_trip_seconds_ > far_round_trip_seconds; }

bool NetworkEstimator::wants_empty_pongs() const {
  const bool is_slow = round_trip_seconds_ > long_enough_seconds;
  return empty_batches_ < (is_slow ? max_empty_batches / 2 : max_empty_batches);
}

std::optional<NetworkEstimator::ProbeBatch> NetworkEstimator::next() const {
  if (wants_empty_pongs()) {
    return ProbeBatch{empty_batches_ % 2 == 0 ? 1 : nodes_for_message_cost, 0};
  }
  return large_batches_.empty() ? std::nullopt : std::optional(large_batches_.front());
}

void NetworkEstimator::record(std::span<const double> arrivals) {
  if (wants_empty_pongs()) return record_empty(arrivals);
  const ProbeBatch batch = large_batches_.front();
  large_batches_.pop_front();
  record_large(batch, arrivals);
  if (large_batches_.empty()) plan_after(batch);
}

void NetworkEstimator::record_empty(std::span<const double> arrivals) {
  ++empty_batches_;
  spent_seconds_ += arrivals.back();
  round_trip_seconds_ = std::min(round_trip_seconds_, arrivals.front());
  const double one_way = round_trip_seconds_ / 2;
  if (std::isinf(many_pongs_seconds_)) network_.latency_seconds = one_way;
  if (arrivals.size() == 1) return;

  // Each further node in the batch cost one message out and one in. But some of the extra time, and
  // on busy machines most of it, is the wait for the slowest node, which a round pays only once.
  many_pongs_seconds_ = std::min(many_pongs_seconds_, arrivals.back());
  const double extra = many_pongs_seconds_ / 2 - one_way;
  const auto further = static_cast<double>(arrivals.size() - 1);
  network_.message_seconds =
      std::max(std::min({extra / further, one_way * max_message_share, max_message_seconds}),
               NetworkSpeed().message_seconds);
  network_.latency_seconds =
      one_way + std::max(extra - further * network_.message_seconds, extra * min_straggling_share);
}

void NetworkEstimator::record_large(ProbeBatch batch, std::span<const double> arrivals) {
  const auto rate_of_first = [&](std::size_t pongs) {
    const double moving =
        std::max(arrivals[pongs - 1] - round_trip_seconds_, jitter_share * round_trip_seconds_);
    return (static_cast<double>(pongs * batch.bytes) + packet_bytes) / (moving + 1e-6);
  };
  // On a network with a long round trip, a pong that waited for TCP's window to open is a whole
  // round trip late, and says nothing about bandwidth. On a near one, the first few pongs may be a
  // burst that is faster than the link can sustain.
  for (std::size_t pongs = is_far() ? 1 : arrivals.size(); pongs <= arrivals.size(); ++pongs) {
    if (pongs == 1) {
      stream_bytes_per_second_ = std::max(stream_bytes_per_second_, rate_of_first(1));
    }
    intake_bytes_per_second_ = std::max(intake_bytes_per_second_, rate_of_first(pongs));
  }
  network_.intake_bytes_per_second = intake_bytes_per_second_;
  network_.stream_bytes_per_second =
      stream_bytes_per_second_ > 0 ? stream_bytes_per_second_ : intake_bytes_per_second_;
}

// Every batch is sent twice, since the first of its size also pays for fresh pages and a small TCP
// window.
void NetworkEstimator::plan_after(ProbeBatch batch) {
  const auto bytes = static_cast<double>(batch.nodes * batch.bytes);
  // A link that is this slow is filled by a single stream.
  const bool is_slow = bytes / intake_bytes_per_second_ >= long_enough_seconds;
  if (batch.nodes == 1 || is_far() || is_slow) return;
  const bool grows =
      batch.bytes < second_pong_bytes && nodes_for_intake * second_pong_bytes <= max_bytes_;
  large_batches_.assign(
      2, grows ? ProbeBatch{nodes_for_intake, second_pong_bytes} : ProbeBatch{1, batch.bytes});
}

std::optional<NetworkSpeed> NetworkEstimator::network_for(double value_bytes) {
  if (is_one_host_) {
    network_.latency_seconds = NetworkSpeed().latency_seconds;
    network_.message_seconds = loopback_message_seconds;
  }
  const bool knows_latency = is_one_host_ || !wants_empty_pongs() ||
                             (empty_batches_ >= 2 && spent_seconds_ > small_merge_waits_seconds);
  if (value_bytes < min_bytes_worth_probing) {
    return knows_latency ? std::optional(network_) : std::nullopt;
  }
  if (max_bytes_ == 0 && !wants_empty_pongs()) {
    max_bytes_ = values_in_largest_batch * value_bytes;
    // With a long round trip three batches are needed: the first opens the connections, and only
    // the third finds their TCP windows grown.
    large_batches_.assign(is_far() ? 3 : 2, {nodes_for_intake, first_pong_bytes});
  }
  return next() ? std::nullopt : std::optional(network_);
}

}  // namespace bw
