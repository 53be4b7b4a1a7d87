#include "runtime/launcher/delivery.hpp"

#include <fmt/format.h>

#include <condition_variable>
#include <nlohmann/json.hpp>
#include <thread>

#include "protocol/outcome.hpp"

namespace bw {
namespace {

using Json = nlohmann::ordered_json;

constexpr Clock::duration head_start = 10s;
constexpr Clock::duration head_start_without_a_sign = 2s;

double in_thousandths(double seconds) { return std::round(seconds * 1000) / 1000; }

void print(const Json& outcome) {
  std::puts(outcome.dump(-1, ' ', false, Json::error_handler_t::replace).c_str());
  std::fflush(stdout);
}

Json json_of(const MergeReport& merge) {
  return {{"schedule", merge.schedule},
          {"auto", merge.automatic},
          {"split_levels", merge.split_levels},
          {"absent_blocks", merge.absent_blocks},
          {"fan_out", merge.fan_out},
          {"value_bytes", merge.value_bytes},
          {"predicted_ms", in_thousandths(merge.predicted_seconds * 1000)},
          {"measured_ms", in_thousandths(merge.measured_seconds * 1000)}};
}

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

void say_what_auto_chose(const Result& result) {
  for (std::size_t index = 0; index < result.merges.size(); ++index) {
    const MergeReport& merge = result.merges[index];
    if (!merge.automatic || merge.schedule.empty()) continue;
    const std::string padding = fmt::format(" (padded with {} absent blocks)", merge.absent_blocks);
    const std::string measured = fmt::format(", measured {:.2f} ms", merge.measured_seconds * 1000);
    say(fmt::format("merge {}: auto chose {}{}; predicted {:.2f} ms{}", index + 1,
                    describe(merge.schedule, merge.split_levels),
                    merge.absent_blocks > 0 ? padding : "", merge.predicted_seconds * 1000,
                    merge.measured_seconds > 0 ? measured : ""));
  }
}

void print_outcome(const Result& result) {
  Json outcome = {{"state", "done"}};
  for (const auto& [name, value] : result.notes) {
    outcome.emplace(name, std::visit([](const auto& held) { return Json(held); }, value));
  }
  outcome["seconds"] = in_thousandths(seconds_since_process_start());
  outcome["read_seconds"] = in_thousandths(result.read_seconds);
  outcome["schedules"] = result.schedules;
  outcome["merges"] = Json::array();
  for (const MergeReport& merge : result.merges) outcome["merges"].push_back(json_of(merge));
  outcome["commits"] = result.commits;
  outcome["recoveries"] = result.recoveries;
  outcome["blocks_moved"] = result.blocks_moved;
  print(outcome);
}

void print_delivery_elsewhere(std::string_view machine) {
  print({{"state", "done"},
         {"delivered_by", machine},
         {"seconds", in_thousandths(seconds_since_process_start())}});
}

void print_failure(std::string_view reason) {
  print({{"state", "failed"},
         {"reason", reason},
         {"seconds", in_thousandths(seconds_since_process_start())}});
}

}  // namespace bw
