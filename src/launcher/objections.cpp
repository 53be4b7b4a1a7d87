#include "launcher/objections.hpp"

#include <fmt/format.h>

#include <set>
#include <thread>
#include <utility>

#include "core/hash.hpp"
#include "launcher/job_sequence.hpp"
#include "runtime/fingerprint.hpp"
#include "storage/ledger/registers.hpp"
#include "storage/ledger/round_trip.hpp"

namespace bw {
namespace {

constexpr Clock::duration max_wait_for_withdrawal = 10s;
constexpr std::size_t max_parts_of_notes = 48;  // more than the samples that a host keeps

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
  const Clock::time_point began_at = Clock::now();
  while (true) {
    if (std::optional<Bytes> answer = ask()) return std::move(*answer);
    if (Clock::now() - began_at > storage::scaled_for_ledger(Timeouts::launcher_amend))
      throw JobFailed("the ledger does not answer; resume when it does");
    std::this_thread::sleep_for(Timeouts::ledger_retry);
  }
}

std::unique_ptr<Registers> registers_of(const PreparedJob& job) {
  return storage::open_registers(job.setup.ledger, job.file.node->share_with);
}

std::string name_of_report(std::size_t number) { return fmt::format("change-{}", number); }

std::string name_of_notes(const ChangeReport& report, std::size_t part) {
  return fmt::format("notes-{:016x}-{}", report.digest_of_notes, part);
}

// Applies the reports from number `count` on. Returns false if the ledger does not answer.
bool read_reports(Registers& registers, std::size_t& count,
                  const std::function<void(const ChangeReport&)>& apply) {
  for (;; ++count) {
    const std::optional<Bytes> bytes = registers.read(name_of_report(count));
    if (!bytes || bytes->empty()) return bytes.has_value();
    apply(from_bytes<ChangeReport>(*bytes));
  }
}

void withdraw(auto& by_machine, const std::string& machine) {
  if (machine.empty()) by_machine.clear();
  by_machine.erase(machine);
}

// Without them, the others must take the report's word.
void attach_notes(Registers& registers, const Secret& secret, ChangeReport& report,
                  const std::vector<detail::Dependency>& notes) {
  const Bytes bytes = secret.encrypt(to_bytes(notes));
  if (notes.empty() || bytes.size() > max_parts_of_notes * Registers::max_value_bytes) return;
  report.digest_of_notes = digest_of(bytes);
  std::uint32_t parts = 0;
  for (std::size_t at = 0; at < bytes.size(); at += Registers::max_value_bytes, ++parts) {
    const Bytes part = Bytes::copy_of(bytes.text().substr(at, Registers::max_value_bytes));
    if (!registers.propose(name_of_notes(report, parts), part, Durable::yes)) return;
  }
  report.parts_of_notes = parts;
}

// Nothing if the ledger does not answer.
std::optional<Change> read_change(Registers& registers, const Secret& secret,
                                  const ChangeReport& report) {
  std::string text;
  for (std::size_t part = 0;
       part < std::min<std::size_t>(report.parts_of_notes, max_parts_of_notes); ++part) {
    const std::optional<Bytes> bytes = registers.read(name_of_notes(report, part));
    if (!bytes) return std::nullopt;
    text += bytes->text();
  }
  const std::optional<Bytes> notes = secret.decrypt(Bytes::copy_of(text));
  if (!notes) return Change{report.what};
  return Change{report.what, from_bytes<std::vector<detail::Dependency>>(*notes)};
}

// A program that has run since before that job began has its result from the file as it was then.
bool is_about_later_change(const ChangeReport& report) {
  const JobSequence* sequence = report.finished_job > 0 ? JobSequence::of_this_process() : nullptr;
  return sequence != nullptr && sequence->is_of_this_launch(report.finished_job);
}

}  // namespace

void report_change(const PreparedJob& job, const Change& change) {
  const bool withdraws_all = job.from_start || is_said_to_be_unchanged();
  report_change(*registers_of(job), job.secret_of_notes, withdraws_all ? "" : job.file.node->name,
                change);
}

void report_change(Registers& registers, const Secret& secret, const std::string& machine,
                   const Change& change, int finished_job) {
  const bool withdraws_all = machine.empty();
  ChangeReport report{machine, change.what, finished_job};
  std::map<std::string, std::string> changes;
  const auto apply = [&](const ChangeReport& one) {
    withdraw(changes, one.machine);
    if (!one.what.empty()) changes[one.machine] = one.what;
  };
  for (std::size_t count = 0; read_reports(registers, count, apply);) {
    const auto own = changes.find(report.machine);
    if (withdraws_all ? changes.empty() : (own == changes.end() ? "" : own->second) == change.what)
      return;
    if (report.parts_of_notes == 0) attach_notes(registers, secret, report, change.notes);
    if (!registers.propose(name_of_report(count), to_bytes(report), Durable::yes)) return;
  }
}

bool ChangeReports::read() {
  // After a start from the start, a machine that was away has notes of the work that was dropped.
  if (!job_.file.node || job_.from_start || is_said_to_be_unchanged()) return true;
  if (!registers_) registers_ = registers_of(job_);
  const auto apply = [&](const ChangeReport& report) {
    withdraw(changes_, report.machine);
    withdraw(unexamined_, report.machine);
    if (!report.what.empty() && !is_about_later_change(report))
      unexamined_[report.machine] = report;
  };
  if (!read_reports(*registers_, count_, apply)) return false;
  for (; !unexamined_.empty(); unexamined_.erase(unexamined_.begin())) {
    const ChangeReport& report = unexamined_.begin()->second;
    const std::optional<Change> change = read_change(*registers_, job_.secret_of_notes, report);
    const std::optional<bool> holds = change ? is_change_here_too(job_, *change) : std::nullopt;
    if (!holds) return false;
    if (*holds) changes_[report.machine] = report.what;
  }
  return true;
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
  if (!record.is_done() && (!record.commit || record.start_over)) return;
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
