#include "runtime/launcher/delivery.hpp"

#include <condition_variable>
#include <thread>

#include "protocol/outcome.hpp"

namespace bw {
namespace {

constexpr Clock::duration head_start = 10s;
constexpr Clock::duration head_start_without_a_sign = 2s;

}  // namespace

std::vector<std::string> result_holders(const Record& record) {
  std::vector<std::string> names;
  for (const MachineId holder : record.ending->result.holders) {
    names.push_back(record.view->member(holder).node.name);
  }
  return names;
}

std::optional<Result> read_result(const detail::Plan& plan, const Record& record, const JobDir& dir,
                                  const std::vector<std::string>& machines) {
  std::vector<fs::path> stores;
  for (const std::string& machine : machines) stores.push_back(dir.store(machine));
  return result_of(plan, record, [&](const auto& hashes) { return read_blobs(stores, hashes); });
}

SignOfLife::SignOfLife(LedgerPlace place)
    : thread_([place = std::move(place)](const std::stop_token& stop) {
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
        } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): it is only advice
        }
      }) {}

bool is_our_turn_to_deliver(LedgerClient& ledger, const std::string& machine) {
  const auto is_delivered = [&] { return !ledger.latest().record->delivered_by.empty(); };
  if (result_holders(*ledger.latest().record).front() != machine) {
    const Clock::time_point turn = Clock::now() + head_start;
    Clock::time_point sign_at = Clock::now();
    while (!is_delivered() && Clock::now() < std::min(turn, sign_at + head_start_without_a_sign)) {
      const Bytes pulse = to_bytes(ledger.latest().pulse);
      std::this_thread::sleep_for(50ms);
      ledger.refresh();
      if (to_bytes(ledger.latest().pulse) != pulse) sign_at = Clock::now();
    }
  }
  return !is_delivered();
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

}  // namespace bw
