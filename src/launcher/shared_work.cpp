#include "launcher/shared_work.hpp"

#include <fmt/format.h>

#include <blockwork/block.hpp>
#include <thread>

#include "job/lease_keeper.hpp"
#include "launcher/job_in_session.hpp"
#include "launcher/joining.hpp"
#include "runtime/fingerprint.hpp"
#include "storage/ledger/blocking_ledger.hpp"

namespace bw {
namespace {

struct Unanswered {};

bool is_yes(RoleLease::Answer answer) {
  if (answer == RoleLease::Answer::unanswered) throw Unanswered();
  return answer == RoleLease::Answer::yes;
}

struct Publication {
  std::int64_t made_at_ms = 0;  // by the wall clock of its machine
  std::optional<Bytes> result;  // none if it failed there, or is too large
};

std::int64_t wall_clock_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

// Launches cannot always be told apart, so a shared result may be from before the files were
// changed. Workers find that out, but none runs for a job that is done.
bool is_job_still_to_be_done(const LedgerPlace& ledger) try {
  const std::optional<Ledger::Entry> entry = storage::blocking_ledger(ledger)->read(0);
  return entry && (entry->version == 0 || !decode_record(entry->record).is_done());
} catch (const Malformed&) {  // the node says so
  return false;
}

// A machine that a peer serves leaves no count of its launches. When it comes back and finds no
// peer, it would take the results of the launch in which it was served.
bool may_have_been_served_before(const NodeOptions& node) {
  return !node.peers.empty() && JobDir(node.dir).holds_job();
}

std::vector<Bytes> compute_all(std::size_t parts, const ComputePart& compute) {
  std::vector<Bytes> results;
  for (std::size_t part = 0; part < parts; ++part) results.push_back(compute(part));
  return results;
}

}  // namespace

SharedWork::SharedWork(storage::Registers& registers, std::string machine,
                       const ComputePart& compute, Timeouts timeouts)
    : registers_(registers),
      machine_(std::move(machine)),
      compute_(compute),
      timeouts_(timeouts),
      process_(random_number()) {}

std::vector<Bytes> SharedWork::run(const Bytes& topic, std::size_t parts) {
  std::vector<std::optional<Bytes>> found(parts);
  try {
    join(topic);
    std::vector<RoleLease> leases;
    for (std::size_t part = 0; part < parts; ++part) {
      const RoleLease::Role role{fmt::format("{}-part{}", prefix_, part), timeouts_.takeover, true};
      leases.emplace_back(registers_, role, machine_, process_);
    }
    const std::size_t first = digest_of(to_bytes(machine_)) % std::max<std::size_t>(parts, 1);
    for (std::size_t i = 0; i < parts; ++i) {
      const std::size_t part = (first + i) % parts;
      if (is_yes(leases[part].try_take(lease_clock()))) {
        found[part] = compute_and_publish(part, leases[part]);
      }
    }
    const Time since = lease_clock();
    for (std::size_t part = 0; part < parts; ++part) {
      if (!found[part]) found[part] = await(part, leases[part], since);
    }
  } catch (const Unanswered&) {  // NOLINT(bugprone-empty-catch): the rest is computed below
  }
  std::vector<Bytes> results;
  for (std::size_t part = 0; part < parts; ++part) {
    results.push_back(found[part] ? *found[part] : compute_(part));
  }
  return results;
}

// The files may have been corrected since an earlier launch with this ledger. So results are shared
// only among machines that have been launched equally often.
void SharedWork::join(const Bytes& topic) {
  const std::string name = fmt::format("{:016x}", digest_of(topic));
  for (int launch = 0; prefix_.empty(); ++launch) {
    const std::string prefix = fmt::format("{}-{}", name, launch);
    RoleLease place(registers_, {prefix + "-machine-" + machine_, {}, true}, machine_, process_);
    if (is_yes(place.try_take(lease_clock()))) prefix_ = prefix;
  }
}

// Any machine's result is as good as another's. So the first to finish says so, even if the part
// has been taken from it.
Bytes SharedWork::compute_and_publish(std::size_t part, RoleLease& lease) {
  const auto publish = [&](std::optional<Bytes> result) {
    const Bytes note = to_bytes(Publication{wall_clock_ms(), std::move(result)});
    while (!lease.is_done() && lease.try_finish(lease_clock(), note) == RoleLease::Answer::no) {
    }
  };
  try {
    Bytes result = compute_(part);
    constexpr std::size_t room_for_the_entry = 1024;
    const bool fits = result.size() < Registers::max_value_bytes - room_for_the_entry;
    publish(fits ? std::optional(result) : std::nullopt);
    return result;
  } catch (const std::exception&) {
    publish(std::nullopt);  // the fault may be this machine's, so the others see for themselves
    throw;
  }
}

// Every machine may be waiting, so they ask less often the longer it takes.
std::optional<Bytes> SharedWork::await(std::size_t part, RoleLease& lease, Time since) {
  lease.begin_waiting(since);
  while (!lease.is_done()) {
    if (is_yes(lease.refresh(lease_clock()))) continue;
    if (!lease.has_lapsed(lease_clock())) {
      std::this_thread::sleep_for(std::clamp<Duration>(
          (lease_clock() - since) / 4, bw::Timeouts::role_poll(0) / 2, LeaseRenewal::interval));
    } else if (is_yes(lease.try_take(lease_clock()))) {
      return compute_and_publish(part, lease);
    }
  }
  const auto [made_at_ms, result] = from_bytes<Publication>(lease.entries().back().note);
  const bool is_recent = std::abs(wall_clock_ms() - made_at_ms) < timeouts_.max_age / 1ms;
  return is_recent ? result : std::nullopt;
}

std::vector<Bytes> share_work(const Bytes& topic, std::size_t parts, const ComputePart& compute) {
  if (!has_several_hosts() || detail::running_job != 0) return compute_all(parts, compute);
  const NodeOptions node = *Handover::from_environment().node;
  // A job may replace the files that the work reads, so no result is shared across one.
  const JobInSession* const sequence = JobInSession::present();
  const std::optional<int> job_passed = sequence != nullptr ? sequence->job_passed() : 0;
  if (!job_passed) return compute_all(parts, compute);
  const Bytes work = to_bytes(topic, parts, program_contents(), *job_passed);
  return from_bytes<std::vector<Bytes>>(agree_on(node, work, [&](storage::Registers& registers) {
    // The program's later jobs go on sharing, although the first is then done.
    static bool may_share = false;
    may_share =
        may_share || (!may_have_been_served_before(node) && is_job_still_to_be_done(node.ledger));
    if (!may_share) return to_bytes(compute_all(parts, compute));
    return to_bytes(SharedWork(registers, node.name, compute, {}).run(work, parts));
  }));
}

// A later job waits only for those that survived the one before, but the others may return. How
// files are stamped depends on the answer, so it must be one for the whole program.
bool has_several_hosts() {
  const Handover handover = Handover::from_environment();
  return handover.node && handover.first_node.value_or(*handover.node).machines > 1;
}

}  // namespace bw
