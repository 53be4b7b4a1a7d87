#include "launcher/printing.hpp"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "layout/schedule.hpp"
#include "runtime/system.hpp"

namespace bw {
namespace {

using Json = nlohmann::ordered_json;

double in_thousandths(double seconds) { return std::round(seconds * 1000) / 1000; }

std::string text_of(const Json& outcome) {
  return outcome.dump(-1, ' ', false, Json::error_handler_t::replace);
}

void print(const Json& outcome) {
  std::puts(text_of(outcome).c_str());
  std::fflush(stdout);
}

Json json_of_departure() {
  return {{"state", "left"}, {"seconds", in_thousandths(seconds_since_process_start())}};
}

Json json_of_failure(std::string_view reason) {
  return {{"state", "failed"},
          {"reason", reason},
          {"seconds", in_thousandths(seconds_since_process_start())}};
}

Json json_of(const MergeStats& merge) {
  return {{"schedule", merge.schedule},
          {"auto", merge.automatic},
          {"split_levels", merge.split_levels},
          {"swap_levels", merge.swap_levels},
          {"absent_blocks", merge.absent_blocks},
          {"fan_out", merge.fan_out},
          {"value_bytes", merge.value_bytes},
          {"predicted_ms", in_thousandths(merge.predicted_seconds * 1000)},
          {"measured_ms", in_thousandths(merge.measured_seconds * 1000)}};
}

Json json_of(const Result& result) {
  Json outcome = {{"state", "done"}};
  for (const auto& [name, value] : result.notes) {
    outcome.emplace(name, std::visit([](const auto& held) { return Json(held); }, value));
  }
  outcome["seconds"] = in_thousandths(seconds_since_process_start());
  outcome["read_seconds"] = in_thousandths(result.read_seconds);
  if (result.spilled_bytes > 0) outcome["spilled_bytes"] = result.spilled_bytes;
  const auto opens = result.input_counts.find("opens");
  if (opens != result.input_counts.end() && opens->second > 0)
    outcome["input"] = result.input_counts;
  outcome["schedules"] = result.schedules;
  outcome["merges"] = Json::array();
  for (const MergeStats& merge : result.merges) outcome["merges"].push_back(json_of(merge));
  outcome["commits"] = result.commits;
  outcome["recoveries"] = result.recoveries;
  outcome["blocks_moved"] = result.blocks_moved;
  return outcome;
}

}  // namespace

void say_what_auto_chose(const Result& result) {
  for (const MergeStats& merge : result.merges) {
    if (!merge.automatic || merge.schedule.empty()) continue;
    const std::string padding = fmt::format(" (padded with {} absent blocks)", merge.absent_blocks);
    const std::string measured = fmt::format(", measured {:.2f} ms", merge.measured_seconds * 1000);
    say(fmt::format("merge {}: auto chose {}{}; predicted {:.2f} ms{}", merge.number,
                    describe(merge.schedule, merge.split_levels, merge.swap_levels),
                    merge.absent_blocks > 0 ? padding : "", merge.predicted_seconds * 1000,
                    merge.measured_seconds > 0 ? measured : ""));
  }
}

std::string outcome_as_json(const Result& result) { return text_of(json_of(result)); }

void print_outcome(const Result& result) { print(json_of(result)); }

void print_delivery_elsewhere(std::string_view machine) {
  print({{"state", "done"},
         {"delivered_by", machine},
         {"seconds", in_thousandths(seconds_since_process_start())}});
}

void print_departure() { print(json_of_departure()); }
void print_failure(std::string_view reason) { print(json_of_failure(reason)); }

std::string departure_as_json() { return text_of(json_of_departure()); }
std::string failure_as_json(std::string_view reason) { return text_of(json_of_failure(reason)); }

}  // namespace bw
