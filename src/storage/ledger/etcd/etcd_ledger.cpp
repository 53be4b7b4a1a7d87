// The record is one key, and the ledger's version is etcd's count of the writes to it. Safety rests
// on transactions that compare that count, never on leases or locks. The coordinator status is a
// second key.

#include <fmt/format.h>
#include <unistd.h>

#include <blockwork/errors.hpp>

#include "base/held_folder.hpp"
#include "protocol/timeouts.hpp"
#include "storage/ledger/blocking_ledger.hpp"
#include "storage/ledger/checked_value.hpp"
#include "storage/ledger/etcd/gateway.hpp"
#include "storage/ledger/etcd/wire.hpp"
#include "storage/ledger/round_trip.hpp"

namespace bw::storage {
namespace {

// A call ends a little before the ledger's own deadline, so that there is time to return what it
// has learned.
Clock::duration call_time() { return scaled_for_ledger(Timeouts::ledger_call) * 9 / 10; }

// Whether both replies can belong to one history. Members that lost their disks can form a quorum
// that has forgotten what it acknowledged.
bool follows(const EtcdReply& reply, const EtcdReply& earlier) {
  if (earlier.cluster == 0) return true;
  if (reply.cluster != earlier.cluster || reply.revision < earlier.revision) return false;
  if (reply.record.version > earlier.record.version)
    return reply.record.revision > earlier.revision;
  return reply.record.version == earlier.record.version &&
         reply.record.revision == earlier.record.revision;
}

std::optional<Ledger::Entry> entry_in(const EtcdReply& reply, std::uint64_t known_version) {
  const std::uint64_t version = reply.record.version;
  const bool wanted = version != known_version && version != 0;
  const auto record = wanted ? unwrap_checked(version, reply.record.bytes) : Bytes();
  if (!record) return std::nullopt;
  return Ledger::Entry{
      version, *record,
      unwrap_checked(status_version, reply.coordinator_status.bytes).value_or(Bytes())};
}

class EtcdLedger final : public BlockingLedger {
 public:
  explicit EtcdLedger(const LedgerPlace& place)
      : keys_(place.key),
        reads_(place, Timeouts::first_etcd_read),
        swaps_(place),
        statuses_(place),
        members_(place.endpoints.size()) {}

  std::optional<Ledger::Entry> read(std::uint64_t known_version) override {
    const auto deadline = Clock::now() + call_time();
    const EtcdReply earlier = latest();
    const std::string request = read_request(keys_, known_version);
    std::optional<EtcdReply> reply;
    for (std::size_t asked = 0; asked < members_; ++asked) {
      const auto answer = reads_.call(transaction_path, request, deadline);
      if (!answer.body) return std::nullopt;
      reply = parse_reply(*answer.body);
      // A record that fails its checksum may be damaged on this member alone.
      auto entry = reply ? entry_in(*reply, known_version) : std::nullopt;
      if (entry && accept(*reply, earlier)) return entry;
      reads_.turn_to_next_member();
    }
    // No member's history continues the one that we have seen, so etcd has lost writes. Returning
    // the older version makes the protocol refuse the ledger.
    if (reply && reply->record.version < std::min(known_version, earlier.record.version)) {
      return entry_in(*reply, known_version);
    }
    return std::nullopt;
  }

  Ledger::CasResult compare_and_swap(std::uint64_t expected_version, const Bytes& record) override {
    const EtcdReply earlier = latest();
    if (expected_version < earlier.record.version) return Ledger::CasResult::lost;
    const EtcdValue expected =
        expected_version == earlier.record.version ? earlier.record : EtcdValue{expected_version};
    const auto request = cas_request(keys_, expected, wrap_checked(expected_version + 1, record));
    const auto answer = swaps_.call(transaction_path, request, Clock::now() + call_time());
    if (!answer.body) return Ledger::CasResult::unknown;
    const auto reply = parse_reply(*answer.body);
    if (!reply || !accept(*reply, earlier)) {
      swaps_.turn_to_next_member();
      return Ledger::CasResult::unknown;
    }
    if (reply->succeeded) return Ledger::CasResult::won;
    // A compare-and-swap that was repeated may have lost to its own first try.
    return answer.repeated ? Ledger::CasResult::unknown : Ledger::CasResult::lost;
  }

  void write_status(const Bytes& coordinator_status) override {
    statuses_.call(transaction_path,
                   status_request(keys_, wrap_checked(status_version, coordinator_status)),
                   Clock::now() + call_time());
  }

  bool ping() override { return reads_.ping(transaction_path, read_request(keys_, 0)); }

  void abandon() override {
    for (Gateway* gateway : {&reads_, &swaps_, &statuses_}) gateway->abandon();
  }

 private:
  EtcdReply latest() {
    const std::lock_guard lock(mutex_);
    return latest_;
  }

  // `earlier` is the newest reply from before this request was sent. Later ones are no test, since
  // replies to overlapping calls may arrive in any order.
  bool accept(const EtcdReply& reply, const EtcdReply& earlier) {
    if (!follows(reply, earlier)) return false;
    const std::lock_guard lock(mutex_);
    if (follows(reply, latest_)) {
      latest_ = reply;
      latest_.record.bytes = latest_.coordinator_status.bytes = {};
    }
    return true;
  }

  const EtcdKeys keys_;
  Gateway reads_, swaps_, statuses_;
  const std::size_t members_;
  std::mutex mutex_;
  EtcdReply latest_;
};

}  // namespace

void check_etcd_place(const LedgerPlace& place) {
  for (const auto& url : place.endpoints) {
    if (is_url(url)) continue;
    throw BadInput(fmt::format("'{}' is not an etcd URL: write https://HOST:PORT", url));
  }
  for (const auto& file : {place.ca, place.certificate, place.private_key}) {
    if (file.empty() || ::access(through_held(file).c_str(), R_OK) == 0) continue;
    throw BadInput(fmt::format("cannot read {}, which etcd needs: check the path", file.native()));
  }
}

std::optional<bool> is_earlier_etcd_ledger(const LedgerPlace& place) {
  check_etcd_place(place);
  Gateway gateway(place, Timeouts::first_etcd_read);
  for (const std::string& key : {place.key, place.key + "/registers/resources-0"}) {
    const auto answer =
        gateway.call(transaction_path, read_request(EtcdKeys(key), 0), Clock::now() + call_time());
    const std::optional<EtcdReply> reply = answer.body ? parse_reply(*answer.body) : std::nullopt;
    if (!reply) return std::nullopt;
    if (!reply->record.bytes.empty()) return is_of_earlier_version(reply->record.bytes);
  }
  return false;
}

std::shared_ptr<BlockingLedger> etcd_ledger(const LedgerPlace& place) {
  check_etcd_place(place);
  return std::make_shared<EtcdLedger>(place);
}

}  // namespace bw::storage
