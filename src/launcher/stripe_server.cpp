#include "launcher/stripe_server.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "job/lease_keeper.hpp"
#include "job/stop_signals.hpp"
#include "launcher/job_in_session.hpp"
#include "launcher/messenger.hpp"
#include "protocol/publishing/onlooker.hpp"
#include "storage/ledger/registers.hpp"

namespace bw {
namespace {

std::string register_of(const Record& record, MachineId holder) {
  return fmt::format("{}-stripes-{}-{}", Publisher::role_in(record.run).name,
                     record.view->epoch.value, holder.value);
}

std::string farewell_of(const Record& record, MachineId holder) {
  return register_of(record, holder) + "-farewell";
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
    : job_(job), record_(record), store_({job.dir.store(job.file.node->name)}), reader_(reader) {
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
  if (JobInSession::present() != nullptr) return;  // a lost machine would delay each of its jobs
  const std::unique_ptr<Registers> registers = open_registers(job);
  Onlooker onlooker(record.run, record.view->epoch, *registers);
  onlooker.look(lease_clock());
  earlier_publishers_ = onlooker.publishers();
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

std::string StripeServer::read_farewell(Registers& registers, const std::string& holder) const {
  const std::optional<MachineId> machine = record_.view->find(holder);
  if (!machine) return "";
  return std::string(registers.glance(farewell_of(record_, *machine)).value_or(Bytes()).text());
}

void StripeServer::serve_while_needed() const {
  if (!address_) return;
  const StopSignals signals;  // Python's own handler would not run until the wait was over
  const std::unique_ptr<Registers> registers = open_registers(job_);
  const std::string old_farewells = read_file(job_.dir.last_farewells()).value_or("");
  std::set<std::string> awaited = earlier_publishers_;
  std::optional<Bytes> sign_of_life;
  bool has_said_why = false;
  const Time deadline = lease_clock() + Timeouts::holders_timeout;
  for (Time heard_at = lease_clock(); !StopSignals::must_stop();) {
    std::this_thread::sleep_for(LeaseRenewal::interval);
    const std::optional<Bytes> sign = Onlooker::sign_of_holders(*registers, record_.run);
    if (sign && std::exchange(sign_of_life, sign) != sign) heard_at = lease_clock();
    if (lease_clock() - heard_at < registers->scaled(Timeouts::role_timeout)) continue;
    std::erase_if(awaited, [&](const std::string& holder) {
      return old_farewells.find(read_farewell(*registers, holder)) == std::string::npos;
    });
    if (awaited.empty() || lease_clock() >= deadline || StopSignals::count() > 0) break;
    if (std::exchange(has_said_why, true)) continue;
    say(fmt::format("waiting a little for {}, which needs this machine if its output is gone",
                    fmt::join(awaited, " and ")));
  }
  std::string farewells;
  for (const MachineId holder : record_.outcome->log.holders)
    farewells += read_farewell(*registers, record_.view->member(holder).node.name);
  storage::try_replace_file(job_.dir.last_farewells(), farewells, Durable::no);
}

void bid_stripes_farewell(const PreparedJob& job, const Record& record) {
  const std::optional<MachineId> self = record.view->find(job.file.node->name);
  if (record.outcome->stripes.empty() || std::ranges::count(record.outcome->log.holders, self) == 0)
    return;
  open_registers(job)->overwrite(farewell_of(record, *self),
                                 Bytes::copy_of(fmt::format("{:016x}\n", random_number())));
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
