#include "runtime/machine/greeter.hpp"

#include "transport/tls.hpp"

namespace bw {
namespace {

// All have the same name, since any peer's greeting will do for any machine.
constexpr const char* name = "greeting";

std::unique_ptr<Connection> send(TcpTransport& transport, const Address& to, Frame frame,
                                 OnBroken on_broken) {
  auto connection = transport.connect({name, to.host, to.port, Traffic::control}, on_broken);
  connection->send(std::move(frame), Flush::now);
  return connection;
}

}  // namespace

Greeter::Greeter(asio::io_context& io, CongestionGauge& gauge, const JobSetup& job, Address node)
    : greeting_{std::move(node), job.ledger.key, job.joining.agreed, {}},
      transport_(io, job.joining.secret, gauge, name, Fd(job.joining.greets_on),
                 [this](const Bytes& body) { waiting_.insert(from_bytes<Address>(body)); }) {}

void Greeter::tick(const Record& record) {
  if (waiting_.empty() || !record.view || record.outcome) return;
  greeting_.record = to_bytes(record);
  for (const Address& machine : std::exchange(waiting_, {})) {
    connections_[machine] = send(transport_, machine, make_frame(greeting_),
                                 [this, machine](auto) { connections_.erase(machine); });
  }
}

std::optional<Greeting> ask_peers(const std::vector<Address>& peers, const Secret& secret,
                                  const Network& network, Duration timeout) {
  prepare_tls(secret);
  Fd listening = listen_on(network.listen, {network.first_port, network.last_port});
  const Address self{network.advertise, bound_port(listening)};
  std::optional<Greeting> greeting;
  CongestionGauge gauge;
  asio::io_context io(1);
  TcpTransport transport(io, secret, gauge, name, std::move(listening), [&](const Bytes& body) {
    greeting = from_bytes<Greeting>(body);
    io.stop();
  });
  std::vector<std::unique_ptr<Connection>> connections(peers.size());
  const Clock::time_point start = Clock::now();
  for (Duration waited{}; !greeting && waited < timeout; waited = Clock::now() - start) {
    // If all turned to another peer at once, the first to be launched would get them all.
    const std::size_t asked =
        std::min<std::size_t>(1 + waited / Timeouts().control_unacknowledged(), peers.size());
    for (std::size_t i = 0; i < asked; ++i) {
      if (connections[i]) continue;
      connections[i] =
          send(transport, peers[i], make_frame(self), [&, i](auto) { connections[i].reset(); });
    }
    io.run_for(Timeouts::accept_retry);
  }
  return greeting;
}

}  // namespace bw
