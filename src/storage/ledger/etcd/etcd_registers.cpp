// Each register is like a ledger's record that never gets beyond its first version. The value
// beside it takes the place of the coordinator status.

#include "storage/ledger/blocking_ledger.hpp"
#include "storage/ledger/checked_value.hpp"
#include "storage/ledger/etcd/gateway.hpp"
#include "storage/ledger/etcd/wire.hpp"
#include "storage/ledger/registers.hpp"

namespace bw::storage {
namespace {

class EtcdRegisters final : public Registers {
 public:
  EtcdRegisters(const LedgerPlace& place, Duration queue)
      : job_(place.key),
        prefix_(place.key + "/registers/"),
        queue_(queue),
        gateway_(place, Timeouts::first_etcd_read + queue) {}

  std::optional<Bytes> read(const std::string& name) override {
    const std::optional<EtcdReply> reply = call(read_request(EtcdKeys(prefix_ + name), 0));
    return reply ? std::optional(reply->record.bytes) : std::nullopt;
  }

  std::optional<Bytes> propose(const std::string& name, const Bytes& value, Durable) override {
    // Most machines find the register written already, and a read is cheaper than a write that
    // fails.
    std::optional<Bytes> found = read(name);
    if (!found || !found->empty()) return found;
    const std::optional<EtcdReply> reply = call(cas_request(EtcdKeys(prefix_ + name), {}, value));
    if (!reply) return std::nullopt;
    found = reply->succeeded ? value : read(name);
    return found && !found->empty() ? found : std::nullopt;
  }

  void overwrite(const std::string& name, const Bytes& value) override {
    call(status_request(EtcdKeys(prefix_ + name), value));
  }

  std::optional<Bytes> glance(const std::string& name) override {
    const std::optional<EtcdReply> reply = call(read_request(EtcdKeys(prefix_ + name), 1));
    if (!reply || reply->coordinator_status.bytes.empty()) return std::nullopt;
    return reply->coordinator_status.bytes;
  }

  Bytes read_record() override {
    const std::optional<EtcdReply> reply = call(read_request(job_, 0));
    if (!reply) return {};
    return unwrap_checked(reply->record.version, reply->record.bytes).value_or(Bytes());
  }

 private:
  std::optional<EtcdReply> call(const std::string& request) {
    const Duration limit = Timeouts::ledger_call + std::exchange(queue_, {});
    const auto answer = gateway_.call(transaction_path, request, Clock::now() + limit);
    return answer.body ? parse_reply(*answer.body) : std::nullopt;
  }

  const EtcdKeys job_;
  const std::string prefix_;
  Duration queue_;  // for the first call
  Gateway gateway_;
};

}  // namespace

std::unique_ptr<Registers> etcd_registers(const LedgerPlace& place, Duration queue) {
  check_etcd_place(place);
  return std::make_unique<EtcdRegisters>(place, queue);
}

}  // namespace bw::storage
