#include "layout/soundings.hpp"

#include <algorithm>

namespace bw {
namespace {

constexpr std::size_t most_empty_volleys = 8;  // to one node and to many, in turn
constexpr std::size_t nodes_for_message_cost = 16;
constexpr double most_message_share = 0.25;     // of the latency
constexpr double most_message_seconds = 80e-6;  // it is work for a processor, however far it goes
constexpr double loopback_message_seconds = 14e-6;
constexpr double long_enough_seconds = 0.02;       // a volley this slow is not worth enlarging
constexpr double small_merge_waits_seconds = 0.1;  // at most, for more than two volleys
constexpr double least_straggling_share = 0.33;    // of the extra time that many echoes take

// Smaller values are not worth a probe, and a volley costs no more than a few of the merge's own.
constexpr double least_bytes_worth_probing = 16 << 10;
constexpr double values_in_largest_volley = 8;
constexpr std::size_t nodes_for_intake = 4;
constexpr std::uint32_t first_echo_bytes = 128 << 10;
constexpr std::uint32_t second_echo_bytes = 512 << 10;

// Beyond this, TCP's slow start takes longer than the bytes of any volley that we can afford.
constexpr double far_round_trip_seconds = 0.005;
constexpr double jitter_share = 0.03;  // of a round trip: nothing shorter can be told from it

}  // namespace

bool Soundings::is_far() const { return round_trip_seconds_ > far_round_trip_seconds; }

bool Soundings::wants_empty_echoes() const {
  const bool is_slow = round_trip_seconds_ > long_enough_seconds;
  return empty_volleys_ < (is_slow ? most_empty_volleys / 2 : most_empty_volleys);
}

std::optional<Soundings::Volley> Soundings::next() const {
  if (wants_empty_echoes()) {
    return Volley{empty_volleys_ % 2 == 0 ? 1 : nodes_for_message_cost, 0};
  }
  return large_volleys_.empty() ? std::nullopt : std::optional(large_volleys_.front());
}

void Soundings::record(std::span<const double> arrivals) {
  if (wants_empty_echoes()) return record_empty(arrivals);
  const Volley volley = large_volleys_.front();
  large_volleys_.pop_front();
  record_large(volley, arrivals);
  if (large_volleys_.empty()) plan_after(volley);
}

void Soundings::record_empty(std::span<const double> arrivals) {
  ++empty_volleys_;
  spent_seconds_ += arrivals.back();
  round_trip_seconds_ = std::min(round_trip_seconds_, arrivals.front());
  const double one_way = round_trip_seconds_ / 2;
  if (std::isinf(many_echoes_seconds_)) network_.latency_seconds = one_way;
  if (arrivals.size() == 1) return;

  // Each further node was one message out and one in. But some of the extra, and on busy machines
  // most, is the wait for the slowest, which a round pays only once.
  many_echoes_seconds_ = std::min(many_echoes_seconds_, arrivals.back());
  const double extra = many_echoes_seconds_ / 2 - one_way;
  const auto further = static_cast<double>(arrivals.size() - 1);
  network_.message_seconds =
      std::max(std::min({extra / further, one_way * most_message_share, most_message_seconds}),
               NetworkSpeed().message_seconds);
  network_.latency_seconds = one_way + std::max(extra - further * network_.message_seconds,
                                                extra * least_straggling_share);
}

void Soundings::record_large(Volley volley, std::span<const double> arrivals) {
  const auto rate_of_first = [&](std::size_t echoes) {
    const double moving =
        std::max(arrivals[echoes - 1] - round_trip_seconds_, jitter_share * round_trip_seconds_);
    return (static_cast<double>(echoes * volley.bytes) + packet_bytes) / (moving + 1e-6);
  };
  // When far, an echo whose window was still too small is a whole round trip late, and says nothing
  // of the wire. When near, the first few may be a burst that the wire could not keep up.
  for (std::size_t echoes = is_far() ? 1 : arrivals.size(); echoes <= arrivals.size(); ++echoes) {
    if (echoes == 1) {
      stream_bytes_per_second_ = std::max(stream_bytes_per_second_, rate_of_first(1));
    }
    intake_bytes_per_second_ = std::max(intake_bytes_per_second_, rate_of_first(echoes));
  }
  network_.intake_bytes_per_second = intake_bytes_per_second_;
  network_.stream_bytes_per_second =
      stream_bytes_per_second_ > 0 ? stream_bytes_per_second_ : intake_bytes_per_second_;
}

// Every volley goes twice, as the first of its size also pays for fresh pages and a small window.
void Soundings::plan_after(Volley volley) {
  const auto bytes = static_cast<double>(volley.nodes * volley.bytes);
  // One stream can fill a wire that slow.
  const bool is_slow = bytes / intake_bytes_per_second_ >= long_enough_seconds;
  if (volley.nodes == 1 || is_far() || is_slow) return;
  const bool grows =
      volley.bytes < second_echo_bytes && nodes_for_intake * second_echo_bytes <= most_bytes_;
  large_volleys_.assign(
      2, grows ? Volley{nodes_for_intake, second_echo_bytes} : Volley{1, volley.bytes});
}

std::optional<NetworkSpeed> Soundings::network_for(double value_bytes) {
  if (is_one_host_) {
    network_.latency_seconds = NetworkSpeed().latency_seconds;
    network_.message_seconds = loopback_message_seconds;
  }
  const bool knows_latency = is_one_host_ || !wants_empty_echoes() ||
                             (empty_volleys_ >= 2 && spent_seconds_ > small_merge_waits_seconds);
  if (value_bytes < least_bytes_worth_probing) {
    return knows_latency ? std::optional(network_) : std::nullopt;
  }
  if (most_bytes_ == 0 && !wants_empty_echoes()) {
    most_bytes_ = values_in_largest_volley * value_bytes;
    // When far, the first also opens the connections, and the third finds their windows grown.
    large_volleys_.assign(is_far() ? 3 : 2, {nodes_for_intake, first_echo_bytes});
  }
  return next() ? std::nullopt : std::optional(network_);
}

}  // namespace bw
