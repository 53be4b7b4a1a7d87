#include "protocol/coordinator/network_probe.hpp"

namespace bw {
namespace {

using namespace std::chrono_literals;

constexpr int empty_repeats = 4;
constexpr std::size_t nodes_for_message_cost = 16;
constexpr double most_message_share = 0.25;  // of the latency
constexpr std::size_t nodes_for_intake = 4;
constexpr Duration long_enough = 20ms;  // for a small merge to wait for the repeats
constexpr Duration give_up_after = 400ms;

// Smaller values are not worth a probe. Volleys grow until one is slow enough to be trusted, but
// cost no more than a few of the merge's own messages.
constexpr double least_bytes_worth_probing = 16 << 10;
constexpr std::uint32_t first_volley_bytes = 128 << 10;
constexpr double values_in_largest_volley = 8;
constexpr double trusted_seconds = 0.02;

}  // namespace

NetworkProbe::NetworkProbe(NodeContext& context)
    : context_(context), serial_(context.self.boot.value) {
  for (int repeat = 0; repeat < empty_repeats && context.plan.merge_count > 0; ++repeat) {
    volleys_.push_back({1, 0, Lane::control});
    volleys_.push_back({nodes_for_message_cost, 0, Lane::control});
  }
}

std::vector<Address> NetworkProbe::others(const View& view) const {
  std::vector<Address> nodes;
  for (const Member& member : view.members) {
    if (member.alive && member.node.boot != context_.self.boot)
      nodes.push_back(member.node.address);
  }
  return nodes;
}

void NetworkProbe::advance(const View& view) {
  if (missing_ > 0 && context_.host.now() - sent_at_ > give_up_after) {
    missing_ = 1;
    on_echo({serial_, {}});
  }
  if (missing_ > 0 || volleys_.empty()) return;
  const std::vector<Address> nodes = others(view);
  if (nodes.empty()) return;

  Volley& volley = volleys_.front();
  missing_ = volley.nodes = std::min(volley.nodes, nodes.size());
  ++serial_;
  sent_at_ = context_.host.now();
  // Large echoes come from the same few nodes, whose connections have grown their windows.
  const std::size_t first = volley.lane == Lane::control ? volleys_done_ : 0;
  for (std::size_t i = 0; i < volley.nodes; ++i) {
    context_.host.send(nodes[(first + i) % nodes.size()], Lane::control,
                       EchoWanted{context_.self.address, serial_, volley.bytes, volley.lane});
  }
}

Echo NetworkProbe::answer(const EchoWanted& wanted) {
  const Bytes padding(std::min(wanted.bytes, EchoWanted::most_bytes));
  std::fill_n(padding.data(), padding.size(), std::byte{0});
  return {wanted.serial, padding};
}

bool NetworkProbe::on_echo(const Echo& echo) {
  if (echo.serial != serial_ || missing_ == 0 || --missing_ > 0) return false;
  const Volley volley = volleys_.front();
  volleys_.pop_front();
  ++volleys_done_;
  const Duration time = context_.host.now() - sent_at_;
  spent_ += time;
  record(volley, std::chrono::duration<double>(time).count());
  return true;
}

void NetworkProbe::record_empty(std::size_t nodes, double seconds) {
  // Load on either machine only ever adds to a time, so the least is kept.
  auto& least = nodes == 1 ? one_echo_seconds_ : many_echoes_seconds_;
  least = std::min(seconds, least.value_or(seconds));
  const double one_way = one_echo_seconds_.value_or(seconds) / 2;
  if (!many_echoes_seconds_) network_.latency_seconds = one_way;
  if (nodes == 1) return;

  // Each further node was one message out and one in. But on busy machines most of the extra is the
  // wait for the slowest, which a round pays only once.
  const double extra = std::max(*many_echoes_seconds_ / 2 - one_way, 0.0);
  const auto further = static_cast<double>(nodes - 1);
  network_.message_seconds = std::max(std::min(extra / further, one_way * most_message_share),
                                      NetworkSpeed().message_seconds);
  network_.latency_seconds = one_way + std::max(extra - further * network_.message_seconds, 0.0);
}

void NetworkProbe::record(const Volley& volley, double seconds) {
  if (volley.lane == Lane::control) return record_empty(volley.nodes, seconds);
  if (volley.bytes == 0) return;

  const double bytes = static_cast<double>(volley.bytes) * volley.nodes;
  const double moving = std::max(seconds - one_echo_seconds_.value_or(0), seconds / 8) + 1e-6;
  double& rate =
      volley.nodes == 1 ? network_.stream_bytes_per_second : network_.intake_bytes_per_second;
  rate = volley.is_repeat ? std::max(rate, bytes / moving) : bytes / moving;
  network_.intake_bytes_per_second =
      volley.nodes == 1 ? rate : std::max(rate, network_.stream_bytes_per_second);
  if (moving < trusted_seconds && !volley.is_repeat) {
    // The first of any size also pays for fresh pages and a small window.
    const bool grows = 4 * bytes <= most_bytes_;
    volleys_.push_front({volley.nodes, (grows ? 4 : 1) * volley.bytes, Lane::bulk, !grows});
  } else if (volley.nodes == 1 && volleys_.size() == 1) {
    volleys_.front().bytes = volley.bytes / 2;
  }
}

std::optional<NetworkSpeed> NetworkProbe::network_for(double value_bytes, const View& view) {
  if (others(view).empty()) return network_;
  if (value_bytes < least_bytes_worth_probing) {
    const bool is_known =
        volleys_done_ >= 2 * empty_repeats || (volleys_done_ >= 2 && spent_ > long_enough);
    return is_known ? std::optional(network_) : std::nullopt;
  }
  if (most_bytes_ == 0) {
    most_bytes_ = static_cast<std::uint32_t>(
        std::min<double>(values_in_largest_volley * value_bytes, EchoWanted::most_bytes));
    volleys_.push_back({nodes_for_intake, 0, Lane::bulk});  // opens the connections
    volleys_.push_back({1, first_volley_bytes, Lane::bulk});
    volleys_.push_back({nodes_for_intake, first_volley_bytes, Lane::bulk});
  }
  advance(view);
  return volleys_.empty() ? std::optional(network_) : std::nullopt;
}

}  // namespace bw
