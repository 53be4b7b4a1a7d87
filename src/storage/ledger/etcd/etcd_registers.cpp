// Each register is like a ledger's record that never gets beyond its first version. The value
// beside it takes the place of the coordinator status.

#include "storage/ledger/blocking_ledger.hpp"
#include "storage/ledger/checked_value.hpp"
#include "storage/ledger/etcd/gateway.hpp"
#include "storage/ledger/etcd/wire.hpp"
#include "storage/ledger/registers.hpp"
#include "storage/ledger/round_trip.hpp"

namespace bw::storage {
namespace {

class EtcdRegisters final : public Registers {
 public:
  explicit EtcdRegisters(const LedgerPlace& place)
      : job_(place.key),
        prefix_(place.key + "/registers/"),
        gateway_(place, Timeouts::ledger_call / 2),
        gauge_(place) {}

  std::optional<Bytes> read(const std::string& name) override {
    const std::optional<EtcdReply> reply = call(read_request(EtcdKeys(prefix_ + name), 0));
    if (!reply) return std::nullopt;
    if (reply->record.bytes.empty()) return Bytes();
    std::optional<Bytes> value = unwrap_checked(version, reply->record.bytes);
    if (!value) gateway_.turn_to_next_member();  // it may be damaged on this one alone
    return value;
  }

  std::optional<Bytes> propose(const std::string& name, const Bytes& value, Durable) override {
    // Most machines find the register written already, and a read is cheaper than a write that
    // fails.
    std::optional<Bytes> found = read(name);
    if (!found || !found->empty()) return found;
    const std::optional<EtcdReply> reply =
        call(cas_request(EtcdKeys(prefix_ + name), {}, wrap_checked(version, value)));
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

  Duration scaled(Duration limit) const override { return scaled_for_ledger(limit); }

 private:
  std::optional<EtcdReply> call(const std::string& request) {
    const Clock::time_point deadline = Clock::now() + scaled_for_ledger(Timeouts::ledger_call);
    const std::optional<std::string> body =
        gauge_.time([&] { return gateway_.call(transaction_path, request, deadline).body; });
    return body ? parse_reply(*body) : std::nullopt;
  }

  static constexpr std::uint64_t version = 1;
  const EtcdKeys job_;
  const std::string prefix_;
  Gateway gateway_;
  RoundTripGauge gauge_;
};

}  // namespace

std::unique_ptr<Registers> etcd_registers(const LedgerPlace& place) {
  check_etcd_place(place);
  return std::make_unique<EtcdRegisters>(place);
}

}  // namespace bw::storage
