#include "launcher/joining.hpp"

#include <fmt/format.h>

#include <thread>

#include "runtime/machine/greeter.hpp"

namespace bw {
namespace {

// These last through all of a program's jobs.
Agreed offered;
std::optional<Secret> secret;
Fd greets_on;
std::vector<Address> peers;

// These are forgotten at each launch.
bool has_asked = false;
std::optional<Greeting> greeting;
std::unique_ptr<storage::Registers> registers;

// Machines that were given different ledgers must not take each other's records.
Secret secret_for_greetings(const NodeOptions& node) {
  const std::set<std::string> members(node.ledger.endpoints.begin(), node.ledger.endpoints.end());
  return Secret::load(node.secret,
                      to_bytes(node.ledger.dir.string(), members, node.ledger.key).text());
}

// A peer takes its port at once, so that others wait for it while it inspects the input. Of several
// machines on one host, the first to take the port is the peer.
void take_port_if_peer(const NodeOptions& node) {
  for (const Address& peer : peers) {
    if (greets_on || peer.host != node.network.advertise) continue;
    try {
      greets_on = listen_on(node.network.listen, {peer.port, peer.port});
    } catch (const BadInput&) {  // NOLINT(bugprone-empty-catch): another is the peer
    }
  }
}

// The machines of a large job may all come at once, and one that gave up would add a handshake.
storage::Registers& connect(const NodeOptions& node) {
  if (!registers) {
    registers = storage::open_registers(node.ledger, node.share_with,
                                        Timeouts::ledger_queue(node.machines));
  }
  return *registers;
}

// A peer needs one more port, so a machine does not offer itself if --ports is tight.
bool has_spare_port(const NodeOptions& node) {
  const Network& network = node.network;
  return network.last_port == 0 ||
         network.last_port - network.first_port > 2 * std::max(node.processes, usable_cores()) + 2;
}

// Without --peers, the machines of a large job fall into groups by their names, and the first of
// each to write its address in the group's register is a peer. So most make one handshake with the
// ledger, and only read. The peer of the next group stands in for one that has died.
std::vector<Address> find_peers(const NodeOptions& node) {
  const int width = static_cast<int>(Settings().relay_width);
  if (node.machines <= width) return {};
  // There are enough to share the inspection of the input, which has 16 parts.
  const std::uint64_t groups = std::max(16, node.machines / width);
  const auto name_of = [&](int next) {
    return fmt::format("peer-{}", (digest_of(to_bytes(node.name)) + next) % groups);
  };
  std::optional<Bytes> first = connect(node).read(name_of(0));
  if (first && first->empty() && has_spare_port(node)) {
    // A write costs every member of etcd, even if it fails, so a group does not try all at once.
    std::this_thread::sleep_for(Timeouts::ledger_queue(node.machines) * (random_number() % 64) /
                                1024);
    greets_on = listen_on(node.network.listen, {node.network.first_port, node.network.last_port});
    const Bytes self = to_bytes(Address{node.network.advertise, bound_port(greets_on)});
    first = registers->propose(name_of(0), self, storage::Durable::no);
    if (first != self) greets_on = Fd();
  }
  std::vector<Address> found;
  if (!first || first->empty()) return found;
  for (const Bytes& value : {*first, registers->read(name_of(1)).value_or(Bytes())}) {
    try {
      found.push_back(from_bytes<Address>(value));
    } catch (const Malformed&) {  // NOLINT(bugprone-empty-catch): that group has no peer yet
    }
  }
  return found;
}

void ask_once(const NodeOptions& node) {
  if (std::exchange(has_asked, true)) return;
  if (!secret) {
    secret = secret_for_greetings(node);
    peers = node.peers.empty() ? find_peers(node) : node.peers;
    take_port_if_peer(node);
  }
  if (greets_on || peers.empty()) return;
  greeting = ask_peers(peers, *secret, node.network,
                       Timeouts().first_contact() / 2 + draw_ledger_backoff(node));
  if (!greeting) say("none of its peers answers, so this machine asks the ledger");
}

}  // namespace

Bytes agree_on(const NodeOptions& node, const Bytes& topic,
               const std::function<Bytes(storage::Registers&)>& agree) {
  ask_once(node);
  const Hash key = hash_of(topic);
  if (greeting && greeting->agreed.contains(key)) return greeting->agreed.at(key);
  Bytes value = agree(connect(node));
  if (greets_on) offer(topic, value);
  return value;
}

void offer(const Bytes& topic, Bytes value) { offered[hash_of(topic)] = std::move(value); }

Joining join(const NodeOptions& node) {
  ask_once(node);
  Joining joining{
      .greets_on = greets_on.get(), .secret = secret.value_or(Secret()), .agreed = offered};
  if (greeting && greeting->job == node.ledger.key) joining.peer = greeting->node;
  const Bytes record = joining.peer             ? greeting->record
                       : registers && !greeting ? registers->read_record()
                                                : Bytes();
  try {
    if (!record.empty()) joining.record = decode_record(record);
  } catch (const Malformed&) {  // NOLINT(bugprone-empty-catch): the node reads it, and says so
  }
  has_asked = false;
  greeting.reset();
  registers.reset();
  return joining;
}

Duration draw_ledger_backoff(const NodeOptions& node) {
  return Timeouts::ledger_backoff(node.machines, random_number());
}

}  // namespace bw
