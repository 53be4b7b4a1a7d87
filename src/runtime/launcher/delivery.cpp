#include "runtime/launcher/delivery.hpp"

#include <fmt/format.h>

#include <condition_variable>
#include <thread>

#include "protocol/outcome.hpp"
#include "runtime/input.hpp"

namespace bw {
namespace {

constexpr Clock::duration head_start = 10s;
constexpr Clock::duration head_start_without_a_pulse = 2s;

// From the stores of these machines, which must have all of it between them.
Result read_result(const PreparedJob& job, const Record& record,
                   const std::vector<std::string>& machines) {
  std::vector<fs::path> stores;
  for (const std::string& machine : machines) stores.push_back(job.dir.store(machine));
  const auto read = [&](const auto& hashes) { return read_blobs(stores, hashes); };
  if (auto result = result_of(job.setup.plan, record, read)) return std::move(*result);
  throw JobFailed(
      fmt::format("the job finished, but its result is no longer in a store here (it was on {}); "
                  "to compute it again: blockwork resume --from-start {}",
                  fmt::join(result_holders(record), " and "), job.dir.path().string()));
}

// Tells the second holder of the result that the first is still at work on the output.
void keep_pulse_going(const std::stop_token& stop, const LedgerPlace& place) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any woken;
  std::optional<LedgerClient> ledger;
  try {
    while (!woken.wait_for(lock, stop, 250ms, [&] { return stop.stop_requested(); })) {
      if (!ledger) ledger.emplace(place);
      if (!ledger->latest().record) ledger->refresh(500ms);
      ledger->beat();
    }
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): a pulse is only advice
  }
}

bool is_delivered(const LedgerClient& ledger) {
  return !ledger.latest().record->delivered_by.empty();
}

// Until it has written the output, or its head start is over. The ledger says only who has written
// it, and not who is about to: a machine that made such a claim might then die.
void wait_for_first_holder(LedgerClient& ledger) {
  const Clock::time_point latest = Clock::now() + head_start;
  Clock::time_point pulse_at = Clock::now();
  while (!is_delivered(ledger) &&
         Clock::now() < std::min(latest, pulse_at + head_start_without_a_pulse)) {
    const Bytes pulse = to_bytes(ledger.latest().pulse);
    std::this_thread::sleep_for(50ms);
    ledger.refresh();
    if (to_bytes(ledger.latest().pulse) != pulse) pulse_at = Clock::now();
  }
}

void record_delivery(LedgerClient& ledger, const std::string& machine) {
  try {
    ledger.amend([&](Record& record) {
      if (!record.ending || !record.delivered_by.empty()) return false;
      record.delivered_by = machine;
      return true;
    });
  } catch (const JobFailed&) {  // NOLINT(bugprone-empty-catch)
    // The other holder will write it too. The same output twice is better than none.
  }
}

}  // namespace

std::vector<std::string> result_holders(const Record& record) {
  std::vector<std::string> names;
  for (const MachineId holder : record.ending->result.holders) {
    names.push_back(record.view->member(holder).node.name);
  }
  return names;
}

std::string output_writer(const Record& record) {
  return record.delivered_by.empty() ? result_holders(record).front() : record.delivered_by;
}

std::optional<Result> deliver(const PreparedJob& job, LedgerClient& ledger, bool again,
                              const std::function<void(Result&)>& write_output) {
  const Record record = *ledger.latest().record;
  const std::vector<std::string> holders = result_holders(record);
  const std::optional<NodeOptions>& node = job.file.node;
  if (node && std::ranges::count(holders, node->name) == 0) return std::nullopt;

  const bool is_first_holder = node && node->name == holders.front();
  std::jthread pulse;
  if (is_first_holder) pulse = std::jthread(keep_pulse_going, job.setup.ledger);
  Result result = read_result(job, record, node ? std::vector{node->name} : holders);
  if (node && !again) {
    if (!is_first_holder) wait_for_first_holder(ledger);
    if (is_delivered(ledger)) return std::nullopt;
  }
  if (holders.size() < 2) say("no second machine could keep it, so the result has only one copy");
  // The workers have checked what they read, except for any that died.
  check_inspected_input(job.setup.plan);
  write_output(result);
  if (node) record_delivery(ledger, node->name);
  return result;
}

}  // namespace bw
