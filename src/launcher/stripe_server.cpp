#include "launcher/stripe_server.hpp"

#include <fmt/format.h>

#include "job/lease_keeper.hpp"
#include "job/stop_signals.hpp"
#include "launcher/messenger.hpp"
#include "protocol/publishing/onlooker.hpp"
#include "storage/ledger/registers.hpp"

namespace bw {
namespace {

std::string register_of(const Record& record, MachineId holder) {
  return fmt::format("{}-stripes-{}-{}", Publisher::role_in(record.run).name,
                     record.view->epoch.value, holder.value);
}

std::unique_ptr<Registers> open_registers(const PreparedJob& job) {
  return storage::open_registers(job.setup.ledger, job.file.node->share_with);
}

bool holds_a_stripe(const Record& record, MachineId machine) {
  return std::ranges::any_of(record.outcome->stripes, [&](const auto& entry) {
    return std::ranges::count(entry.second.holders, machine) > 0;
  });
}

}  // namespace

StripeServer::StripeServer(const PreparedJob& job, const Record& record, StripeReader& reader)
    : job_(job), run_(record.run), store_({job.dir.store(job.file.node->name)}), reader_(reader) {
  const std::optional<MachineId> self = record.view->find(job.file.node->name);
  if (!self || !holds_a_stripe(record, *self) ||
      record.view->member(*self).node.instance == job.setup.instance)
    return;
  address_ = reader.share_port(std::bind_front(&StripeServer::serve, this));
  if (!address_) {
    say("this machine cannot serve its part of the output: no port is free; add one to --ports");
    return;
  }
  // Such a value may be lost, so it is written again and again.
  announcer_ =
      at_each_renewal([&job, name = register_of(record, *self), address = to_bytes(*address_),
                       registers = std::shared_ptr<Registers>()]() mutable {
        if (!registers) registers = open_registers(job);
        registers->overwrite(name, address);
      });
}

StripeServer::~StripeServer() {
  if (address_) reader_.close_port();
}

void StripeServer::serve(const BlobsWanted& wanted, Messenger& messenger) {
  for (const Hash hash : wanted.hashes) {
    std::optional<Blob> blob = store_.read_blob(hash);
    messenger.send(wanted.reply_to, blob ? BlobGiven{hash, std::move(blob->bytes), blob->checksum}
                                         : BlobGiven{hash, {}});
  }
}

void StripeServer::serve_while_needed() const {
  if (!address_) return;
  const StopSignals signals;  // Python's own handler would not run until the wait was over
  const std::unique_ptr<Registers> registers = open_registers(job_);
  std::optional<Bytes> sign_of_life;
  for (Time heard_at = lease_clock();
       lease_clock() - heard_at < registers->scaled(Timeouts::role_timeout) &&
       !StopSignals::must_stop();) {
    std::this_thread::sleep_for(LeaseRenewal::interval);
    const std::optional<Bytes> sign = Onlooker::sign_of_holders(*registers, run_);
    if (sign && std::exchange(sign_of_life, sign) != sign) heard_at = lease_clock();
  }
}

StripeHolders find_stripe_holders(const Record& record, Registers* registers) {
  StripeHolders holders;
  for (const auto& [id, stripe] : record.outcome->stripes) {
    for (const MachineId holder : stripe.holders) {
      holders[id].push_back(record.view->member(holder).node.address);
      if (registers == nullptr) continue;
      try {
        if (const std::optional<Bytes> address = registers->glance(register_of(record, holder)))
          holders[id].push_back(from_bytes<Address>(*address));
      } catch (const Malformed&) {  // NOLINT(bugprone-empty-catch): it will be written again
      }
    }
  }
  return holders;
}

}  // namespace bw
