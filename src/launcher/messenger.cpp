#include "launcher/messenger.hpp"

#include <fmt/format.h>

#include <asio/post.hpp>

#include "runtime/machine/node_process.hpp"

namespace bw {

Messenger::Messenger(const JobSetup& job, const Network& network)
    : Messenger(job, network, listen_on(network.listen, {network.first_port, network.last_port})) {}

Messenger::Messenger(const JobSetup& job, const Network& network, Fd listening)
    : address_{network.advertise, bound_port(listening)},
      transport_(
          io_, job.secret, gauge_, node_name(address_), std::move(listening),
          [this](const Bytes& body) { handlers_.on_message(from_bytes<NodeMessage>(body)); },
          job.settings.timeouts) {}

Messenger::~Messenger() { stop(); }

void Messenger::stop() {
  io_.stop();
  thread_ = {};
}

void Messenger::start(Handlers handlers) {
  handlers_ = std::move(handlers);
  schedule_tick();
  thread_ = std::jthread([this] {
    try {
      io_.run();
    } catch (const std::exception& error) {
      say(fmt::format("this machine can pass on no more of the output: {}", error.what()));
    }
  });
}

void Messenger::send(const Address& node, NodeMessage message) {
  asio::post(io_, [this, node, message = std::move(message)] {
    std::unique_ptr<Connection>& connection = connections_[node];
    if (!connection) {
      const Destination to{node_name(node), node.host, node.port, Traffic::bulk};
      connection = transport_.connect(to, [this, node](std::string_view) {
        connections_.erase(node);
        handlers_.on_broken(node);
      });
    }
    // The other end asks again for whatever is dropped.
    constexpr std::uint64_t max_queued_bytes = 512 << 20;
    if (connection->queued_bytes() < max_queued_bytes)
      connection->send(make_frame(message), Flush::batched);
  });
}

void Messenger::schedule_tick() {
  ticker_.expires_after(Timeouts::tick);
  ticker_.async_wait([this](const asio::error_code&) {
    handlers_.on_tick(gauge_.take_arrived_bytes() > 0);
    schedule_tick();
  });
}

}  // namespace bw
