#include "launcher/joining.hpp"

#include "job/ledger_client.hpp"
#include "runtime/machine/greeter.hpp"
#include "status/status.hpp"
#include "storage/ledger/blocking_ledger.hpp"

namespace bw {
namespace {

// These last through all of a program's jobs.
Agreed offered;
std::optional<Secret> secret;
Fd greets_on;
bool is_ledger_version_known = false;

// These are forgotten at each launch.
bool has_asked = false;
std::optional<Greeting> greeting;
std::unique_ptr<storage::Registers> registers;
std::string job_of_registers;  // between two jobs of a program, it is the first

// Machines that were given different ledgers must not take each other's records.
Secret secret_for_greetings(const NodeOptions& node) {
  const std::set<std::string> members(node.ledger.endpoints.begin(), node.ledger.endpoints.end());
  return Secret::load(node.secret,
                      to_bytes(node.ledger.dir.string(), members, node.ledger.key).text());
}

// A peer takes its port at once, so that others wait for it while it inspects the input. Of several
// machines on one host, the first to take the port is the peer.
void take_port_if_peer(const NodeOptions& node) {
  for (const Address& peer : node.peers) {
    if (greets_on || peer.host != node.network.advertise) continue;
    try {
      greets_on = listen_on(node.network.listen, {peer.port, peer.port});
    } catch (const BadInput&) {  // NOLINT(bugprone-empty-catch): another is the peer
    }
  }
}

bool is_known_to_hold_result(const NodeOptions& node) {
  const std::optional<Record> seen = read_record_copy(JobDir(node.dir).last_record());
  if (!seen || !seen->is_done() || !seen->view) return false;
  const std::optional<MachineId> self = seen->view->find(node.name);
  return self && std::ranges::count(seen->outcome->log.holders, *self) > 0;
}

void ask_once(const NodeOptions& node) {
  if (node.peers.empty() || std::exchange(has_asked, true)) return;
  if (!secret) {
    secret = secret_for_greetings(node);
    take_port_if_peer(node);
    // No peer greets for a job that is done, and the holders of stripes would leave meanwhile.
    if (is_known_to_hold_result(node)) return;
  }
  if (greets_on) return;
  greeting = ask_peers(node.peers, *secret, node.network,
                       Timeouts().first_contact() / 2 + draw_ledger_backoff(node));
  if (!greeting) say("none of --peers answers, so this machine asks the ledger");
}

// Two versions may have one kind of ledger, and differ in the record that it holds.
void check_record(const LedgerPlace& place) {
  LedgerClient ledger(place);
  try {
    ledger.refresh();
  } catch (const UnreadableRecord& error) {
    throw BadInput(error.what());
  }
  is_ledger_version_known = true;
}

}  // namespace

void check_ledger_version(const NodeOptions& node) {
  if (is_ledger_version_known) return;
  ask_once(node);
  if (greeting) return;
  if (node.ledger.endpoints.empty()) return check_record(node.ledger);
  const std::optional<bool> is_earlier = node.ledger.is_in_object_store()
                                             ? storage::is_earlier_object_ledger(node.ledger)
                                             : storage::is_earlier_etcd_ledger(node.ledger);
  if (is_earlier.value_or(false)) {
    throw BadInput("the ledger of " + node.ledger.key +
                   " was written by an earlier version of Blockwork, and only that can resume its "
                   "job; for a new job, use another --job");
  }
  if (is_earlier.has_value()) check_record(node.ledger);
}

Bytes agree_on(const NodeOptions& node, const Bytes& topic,
               const std::function<Bytes(storage::Registers&)>& agree) {
  ask_once(node);
  const Hash key = hash_of(topic);
  if (greeting && greeting->agreed.contains(key)) return greeting->agreed.at(key);
  if (!registers) {
    registers = storage::open_registers(node.ledger, node.share_with);
    job_of_registers = node.ledger.key;
  }
  Bytes value = agree(*registers);
  if (greets_on) offer(topic, value);
  return value;
}

void offer(const Bytes& topic, Bytes value) { offered[hash_of(topic)] = std::move(value); }

Joining join(const NodeOptions& node) {
  ask_once(node);
  Joining joining{
      .greets_on = greets_on.get(), .secret = secret.value_or(Secret()), .agreed = offered};
  if (job_of_registers != node.ledger.key) registers.reset();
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
