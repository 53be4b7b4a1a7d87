#include "protocol/coordinator/network_probe.hpp"

#include "protocol/relay.hpp"

namespace bw {

NetworkProbe::NetworkProbe(NodeContext& context)
    : context_(context), serial_(context.self.instance.value) {}

// In a large job these are the relays, since a first packet to any other node may take seconds.
std::vector<Address> NetworkProbe::others(const View& view) const {
  std::vector<Address> nodes;
  for (const auto& group : groups_of(view, context_.settings))
    nodes.push_back(group.back()->address);
  return nodes;
}

void NetworkProbe::advance(const View& view) {
  if (missing_ > 0 && context_.host.now() - sent_at_ > Timeouts::tolerable_rtt) {
    missing_ = 1;
    on_pong({serial_, {}});
  }
  const std::optional<NetworkEstimator::ProbeBatch> batch = estimator_.next();
  if (missing_ > 0 || !batch || context_.plan.merge_count == 0) return;
  const std::vector<Address> nodes = others(view);
  if (nodes.empty()) return;

  missing_ = std::min(batch->nodes, nodes.size());
  ++serial_;
  sent_at_ = context_.host.now();
  // Large pongs are always asked of the same few nodes, whose connections have opened their TCP
  // windows.
  const Lane lane = batch->bytes > 0 ? Lane::bulk : Lane::control;
  const std::size_t first = lane == Lane::control ? serial_ - context_.self.instance.value - 1 : 0;
  for (std::size_t i = 0; i < missing_; ++i) {
    context_.host.send(nodes[(first + i) % nodes.size()], Lane::control,
                       Ping{context_.self.address, serial_, batch->bytes, lane});
  }
}

Pong NetworkProbe::answer(const Ping& wanted) {
  const Bytes padding(std::min(wanted.bytes, Ping::max_bytes));
  std::fill_n(padding.data(), padding.size(), std::byte{0});
  return {wanted.serial, padding};
}

bool NetworkProbe::on_pong(const Pong& pong) {
  if (pong.serial != serial_ || missing_ == 0) return false;
  arrivals_.push_back(std::chrono::duration<double>(context_.host.now() - sent_at_).count());
  if (--missing_ > 0) return false;
  estimator_.record(std::exchange(arrivals_, {}));
  return true;
}

std::optional<NetworkSpeed> NetworkProbe::network_for(double value_bytes, const View& view) {
  const std::vector<Address> nodes = others(view);
  if (nodes.empty()) return NetworkSpeed();
  const auto is_here = [&](const Address& node) { return node.host == context_.self.address.host; };
  if (std::ranges::all_of(nodes, is_here)) estimator_.assume_one_host();
  const std::optional<NetworkSpeed> network = estimator_.network_for(value_bytes);
  if (!network) advance(view);
  return network;
}

}  // namespace bw
