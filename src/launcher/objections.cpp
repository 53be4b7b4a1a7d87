#include "launcher/objections.hpp"

#include <fmt/format.h>

#include <set>
#include <thread>
#include <utility>

#include "runtime/fingerprint.hpp"
#include "storage/ledger/registers.hpp"

namespace bw {
namespace {

constexpr Clock::duration max_wait_for_withdrawal = 10s;

struct Objection {
  std::string machine;
  Hash program;  // with the secret
  Hash input;
  std::uint64_t files = 0;
  std::int64_t chunk_bytes = 0;  // of Zarr arrays, in which a missing chunk is no error
};

Objection own_view(const PreparedJob& job) {
  const Rereadable input = job.setup.plan.rereadable.value_or(Rereadable());
  Objection own{.machine = job.file.node->name,
                .files = input.files.size() + input.inspected.size()};
  std::vector<FileStamp> stamps;
  for (const auto& [path, stamp] : input.inspected) {
    stamps.push_back(stamp);
    if (input.checks.contains(path)) own.chunk_bytes += stamp.bytes;
  }
  const std::uint64_t secret = Secret::load(job.file.node->secret, "an objection").job();
  own.program = hash_of(to_bytes(program_contents(), secret));
  own.input = hash_of(to_bytes(stamps, job.setup.input));
  return own;
}

std::string name_of(std::size_t number) { return fmt::format("objection-{}", number); }

Bytes answer_to(const std::function<std::optional<Bytes>()>& ask) {
  const Clock::time_point deadline = Clock::now() + Timeouts::launcher_amend;
  while (true) {
    if (std::optional<Bytes> answer = ask()) return std::move(*answer);
    if (Clock::now() > deadline) throw JobFailed("the ledger does not answer; resume when it does");
    std::this_thread::sleep_for(Timeouts::ledger_retry);
  }
}

std::unique_ptr<Registers> registers_of(const PreparedJob& job) {
  return storage::open_registers(job.setup.ledger, job.file.node->share_with);
}

// One with no change withdraws the machine's earlier one, or if it has no machine, all of them.
struct ChangeReport {
  std::string machine;
  Change change;
};

std::string name_of_report(std::size_t number) { return fmt::format("change-{}", number); }

// Applies the reports from number `count` on. Returns false if the ledger does not answer.
bool read_reports(Registers& registers, std::size_t& count,
                  std::map<std::string, std::string>& changes,
                  const std::function<bool(const Change&)>& counts) {
  for (;; ++count) {
    const std::optional<Bytes> bytes = registers.read(name_of_report(count));
    if (!bytes || bytes->empty()) return bytes.has_value();
    const auto [machine, change] = from_bytes<ChangeReport>(*bytes);
    if (machine.empty()) changes.clear();
    changes.erase(machine);
    if (!change.what.empty() && counts(change)) changes[machine] = change.what;
  }
}

bool is_said_to_be_unchanged() { return std::getenv(unchanged_variable) != nullptr; }

}  // namespace

void report_change(const PreparedJob& job, const Change& change) {
  const bool withdraws_all = job.from_start || is_said_to_be_unchanged();
  ChangeReport report{withdraws_all ? "" : job.file.node->name, change};
  if (to_bytes(report).size() > Registers::max_value_bytes) report.change.notes.clear();
  const auto any = [](const Change&) { return true; };
  const std::unique_ptr<Registers> registers = registers_of(job);
  std::map<std::string, std::string> changes;
  for (std::size_t count = 0; read_reports(*registers, count, changes, any);) {
    const auto own = changes.find(report.machine);
    if (withdraws_all ? changes.empty() : (own == changes.end() ? "" : own->second) == change.what)
      return;
    if (!registers->propose(name_of_report(count), to_bytes(report), Durable::yes)) return;
  }
}

bool ChangeReports::read() {
  // After a start from the start, a machine that was away has notes of the work that was dropped.
  if (!job_.file.node || job_.from_start || is_said_to_be_unchanged()) return true;
  if (!registers_) registers_ = registers_of(job_);
  return read_reports(*registers_, count_, changes_,
                      [&](const Change& change) { return is_change_here_too(job_, change); });
}

void ChangeReports::refuse(const std::string& machine) const {
  throw BadInput(fmt::format(
      "{0} has found that {1} has changed since the job began, and going on would mix old and "
      "new. The saved work is kept. Restore it, and resume {0} first; or if it does not bear on "
      "the answer: {2} --unchanged. To compute it all again: {3}",
      machine, changes_.at(machine), job_.resume_command(),
      job_.resume_command(/*drops_commit=*/true)));
}

bool ChangeReports::check(const Record& record) {
  if (!read()) return false;
  for (const auto& [machine, change] : changes_) {
    // A machine that is new to the job has not waited for a withdrawal before it started.
    const std::optional<MachineId> id = record.view->find(machine);
    const bool may_withdraw = id && record.view->member(*id).alive && !job_.was_here_before &&
                              Clock::now() < made_at_ + max_wait_for_withdrawal;
    if (!may_withdraw) refuse(machine);
  }
  return true;
}

// A machine that took part to the end has made its share of the result from the old file.
bool ChangeReports::check_result(const Record& record) {
  if (!read()) return false;
  for (const auto& [machine, change] : changes_) {
    const std::optional<MachineId> id = record.view->find(machine);
    if (!id || !record.view->member(*id).alive) refuse(machine);
  }
  return true;
}

void ChangeReports::check_before_start(const Record& record) {
  if (!record.commit || record.start_over || record.is_done()) return;
  const Clock::time_point deadline = Clock::now() + max_wait_for_withdrawal;
  while (read() && !changes_.empty()) {
    if (Clock::now() > deadline) refuse(changes_.begin()->first);
    std::this_thread::sleep_for(Timeouts::ledger_retry);
  }
}

void object_to_input(const PreparedJob& job) {
  const Bytes own = to_bytes(own_view(job));
  const std::unique_ptr<Registers> registers = registers_of(job);
  for (std::size_t number = 0;; ++number) {
    const auto propose = [&] { return registers->propose(name_of(number), own, Durable::yes); };
    if (answer_to(propose).text() == own.text()) return;
  }
}

void check_objections(const PreparedJob& job, const Record& record) {
  ChangeReports reports(job);
  answer_to([&] { return reports.check_result(record) ? std::optional(Bytes()) : std::nullopt; });
  const std::size_t members = record.view->members.size();
  if (!job.file.node || std::cmp_greater_equal(members, job.file.machines)) return;
  const Objection own = own_view(job);
  const std::unique_ptr<Registers> registers = registers_of(job);
  std::set<std::string> others;
  bool has_less = false;
  for (std::size_t number = 0;; ++number) {
    const Bytes bytes = answer_to([&] { return registers->read(name_of(number)); });
    if (bytes.empty()) break;
    const auto theirs = from_bytes<Objection>(bytes);
    if (theirs.program != own.program || theirs.input == own.input ||
        record.view->find(theirs.machine)) {
      continue;
    }
    others.insert(theirs.machine);
    has_less |= std::tie(own.files, own.chunk_bytes) < std::tie(theirs.files, theirs.chunk_bytes);
  }
  if (!has_less && others.size() < members) return;
  throw BadInput(fmt::format(
      "the input on {} is not that on {}, which may be an incomplete copy, so nothing is written; "
      "make the copies alike, and start a new job",
      fmt::join(others, ", "), own.machine));
}

}  // namespace bw
