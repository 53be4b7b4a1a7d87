#include "protocol/coordinator/network_probe.hpp"

namespace bw {
namespace {

using namespace std::chrono_literals;

constexpr Duration give_up_after = 400ms;

}  // namespace

NetworkProbe::NetworkProbe(NodeContext& context)
    : context_(context), serial_(context.self.boot.value) {}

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
  const std::optional<Soundings::Volley> volley = soundings_.next();
  if (missing_ > 0 || !volley || context_.plan.merge_count == 0) return;
  const std::vector<Address> nodes = others(view);
  if (nodes.empty()) return;

  missing_ = std::min(volley->nodes, nodes.size());
  ++serial_;
  sent_at_ = context_.host.now();
  // Large echoes come from the same few nodes, whose connections have grown their windows.
  const Lane lane = volley->bytes > 0 ? Lane::bulk : Lane::control;
  const std::size_t first = lane == Lane::control ? serial_ - context_.self.boot.value - 1 : 0;
  for (std::size_t i = 0; i < missing_; ++i) {
    context_.host.send(nodes[(first + i) % nodes.size()], Lane::control,
                       EchoWanted{context_.self.address, serial_, volley->bytes, lane});
  }
}

Echo NetworkProbe::answer(const EchoWanted& wanted) {
  const Bytes padding(std::min(wanted.bytes, EchoWanted::most_bytes));
  std::fill_n(padding.data(), padding.size(), std::byte{0});
  return {wanted.serial, padding};
}

bool NetworkProbe::on_echo(const Echo& echo) {
  if (echo.serial != serial_ || missing_ == 0) return false;
  arrivals_.push_back(std::chrono::duration<double>(context_.host.now() - sent_at_).count());
  if (--missing_ > 0) return false;
  soundings_.record(std::exchange(arrivals_, {}));
  return true;
}

std::optional<NetworkSpeed> NetworkProbe::network_for(double value_bytes, const View& view) {
  const std::vector<Address> nodes = others(view);
  if (nodes.empty()) return NetworkSpeed();
  const auto is_here = [&](const Address& node) { return node.host == context_.self.address.host; };
  if (std::ranges::all_of(nodes, is_here)) soundings_.assume_one_host();
  const std::optional<NetworkSpeed> network = soundings_.network_for(value_bytes);
  if (!network) advance(view);
  return network;
}

}  // namespace bw
