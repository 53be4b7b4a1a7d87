#include "launcher/stripe_wait.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "launcher/stripe_server.hpp"
#include "protocol/publishing/publisher.hpp"
#include "storage/ledger/registers.hpp"
#include "storage/store/run_mark.hpp"

namespace bw {
namespace {

std::string holders_of(const Record& record, LogId stripe) {
  std::vector<std::string> names;
  for (const MachineId holder : record.outcome->stripes.at(stripe).holders)
    names.push_back(record.view->member(holder).node.name);
  return fmt::format("{}", fmt::join(names, " or "));
}

std::vector<fs::path> visible_stores_of(const Record& record, LogId stripe) {
  std::vector<fs::path> stores;
  for (const MachineId holder : record.outcome->stripes.at(stripe).holders) {
    const fs::path store = record.view->member(holder).node.store;
    if (storage::run_of_store(store) == record.run) stores.push_back(store);
  }
  return stores;
}

}  // namespace

StripeWait::StripeWait(const PreparedJob& job, const Record& record, OutputFiles& outputs,
                       std::optional<Hash>& given_up, std::string publisher)
    : job_(job),
      record_(record),
      outputs_(outputs),
      given_up_(given_up),
      publisher_(std::move(publisher)) {
  outputs.set_stripe_holders(find_stripe_holders(record, nullptr));
}

void StripeWait::on_absent(const OutputPiece& piece) {
  const Time now = clock_.now();
  if (std::exchange(awaited_, piece.hash) != piece.hash) awaited_since_ = now;
  if (now - std::max(awaited_since_, looked_at_) < Timeouts::ledger_retry) return;
  if (job_.setup.lasting.reads_orphaned_stores) {
    if (auto stores = visible_stores_of(record_, piece.stripe); !stores.empty())
      outputs_.read_stripe_from(piece.stripe, std::move(stores));
  }
  if (!registers_)
    registers_ = storage::open_registers(job_.setup.ledger, job_.file.node->share_with);
  const bool has_port = outputs_.set_stripe_holders(find_stripe_holders(record_, registers_.get()));
  looked_at_ = clock_.now();

  const std::string holders = holders_of(record_, piece.stripe);
  if (now - awaited_since_ >= Timeouts::role_timeout && named_.insert(piece.stripe).second) {
    if (!has_port) throw JobFailed("no port is free to fetch the output; add one to --ports");
    if (!publisher_.empty() && named_.size() == 1)
      say(fmt::format("the output is written on {}, but this machine does not see it", publisher_));
    say(fmt::format("the job has finished, but a part of its output must come from {}; waiting",
                    holders));
  }
  // The full wait costs a publisher its role, which it needs to declare the stripe lost.
  const Duration patience = given_up_ == piece.hash
                                ? Timeouts::role_timeout
                                : job_.setup.settings.timeouts.stripe_holders_timeout();
  if (now - awaited_since_ < patience) return;
  const std::string why = fmt::format(
      "the job has finished, but a part of its output has not come from {}. To write the output, "
      "run this on all of the job's machines together: {}. If that part is lost, compute the job "
      "again with: {}",
      holders, job_.resume_command(), job_.resume_command(/*drops_commit=*/true));
  if (job_.setup.settings.on_loss == OnLoss::wait) throw JobFailed(why);
  given_up_ = piece.hash;
  throw StripeLost(why);
}

}  // namespace bw
