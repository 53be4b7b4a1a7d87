#include "history.hpp"

#include <fmt/format.h>

#include <set>
#include <sstream>

#include "runtime/machine/event_log.hpp"
#include "status/status.hpp"

namespace report {
namespace {

namespace fs = bw::fs;

// The most events of each kind that are shown. A page with more is no easier to read, and much
// slower.
constexpr std::size_t max_events = 2000;

struct Logs {
  std::vector<bw::Profile> profiles;  // the oldest first
  std::vector<Json> events;           // likewise
  std::set<std::string> authors;      // one that died at once has a log, but no profile
};

void read_events(const fs::path& file, std::vector<Json>& events) {
  std::istringstream lines(bw::read_anyones_file(file).value_or(""));
  for (std::string line; std::getline(lines, line);) {
    Json note = Json::parse(bw::EventLog::last_note_in(line), nullptr, false);
    if (note.is_object() && note["time"].is_number() && note["event"].is_string()) {
      events.push_back(std::move(note));
    }
  }
}

Logs read_logs(const std::vector<std::string>& dirs, const bw::Status& status) {
  std::set<fs::path> folders;
  for (const fs::path dir : dirs) {
    folders.insert(fs::canonical(fs::is_directory(dir / "logs") ? dir / "logs" : dir));
  }
  Logs logs;
  for (const fs::path& folder : folders) {
    for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
      const fs::path& file = entry.path();
      if (file.extension() == ".jsonl") {
        read_events(file, logs.events);
        logs.authors.insert(file.stem());
      }
      if (file.extension() != bw::Profile::extension) continue;
      std::optional<bw::Profile> profile = bw::Profile::read(file);
      if (!profile) continue;
      if (status.record && status.record->fingerprint != profile->fingerprint) {
        throw bw::BadInput(fmt::format("{} is of another job", file.string()));
      }
      logs.profiles.push_back(std::move(*profile));
    }
  }
  std::ranges::sort(logs.profiles, {}, &bw::Profile::launched_at);
  std::ranges::stable_sort(logs.events, {},
                           [](const Json& note) -> double { return note["time"]; });
  return logs;
}

// To the microsecond, which keeps the page small.
double rounded(double seconds) { return std::round(seconds * 1e6) / 1e6; }

void add_events(Json& history, const Logs& logs, double origin) {
  std::map<std::string, std::size_t> counts, seen;
  for (const Json& note : logs.events) ++counts[note["event"]];
  history["event_counts"] = counts;
  history["events"] = Json::array();
  for (Json note : logs.events) {
    const std::size_t stride = (counts[note["event"]] - 1) / max_events + 1;
    if (seen[note["event"]]++ % stride != 0) continue;
    note["time"] = rounded(note["time"].get<double>() - origin);
    history["events"].push_back(std::move(note));
  }
}

// Each has a list of [seconds, round] for every launch that it took part in.
void add_machines(Json& history, const bw::Status& status, const Logs& logs, double origin) {
  std::map<std::string, Json> launches;
  for (const bw::Profile& profile : logs.profiles) {
    for (const bw::Profile::Machine& machine : profile.machines) {
      Json points = Json::array();
      for (const auto [seconds, round] : machine.marks) {
        points.push_back({rounded(profile.launched_at - origin + seconds), round});
      }
      launches[machine.name].push_back(std::move(points));
    }
  }
  history["machines"] = history["unheard"] = Json::array();
  if (!status.record) return;
  for (const bw::Member& member : status.record->view->members) {
    const std::string& name = member.node.name;
    if (!logs.authors.contains(name)) history["unheard"].push_back(name);
    history["machines"].push_back(
        {{"name", name},
         {"alive", member.alive},
         {"workers", member.worker_group.pids.size()},
         {"launches", launches.contains(name) ? launches[name] : Json::array()}});
  }
}

Json rounded(const bw::ActivitySeconds& seconds) {
  Json list = Json::array();
  for (const double one : seconds) list.push_back(rounded(one));
  return list;
}

void add_to(bw::ActivitySeconds& total, const bw::ActivitySeconds& more) {
  std::ranges::transform(total, more, total.begin(), std::plus());
}

// What each machine's workers did, and its memory, over all the launches.
void add_usage(Json& history, const Logs& logs) {
  std::map<std::string, bw::Profile::Machine> totals;
  for (const bw::Profile& profile : logs.profiles) {
    for (const bw::Profile::Machine& machine : profile.machines) {
      bw::Profile::Machine& total = totals[machine.name];
      add_to(total.seconds, machine.seconds);
      total.peak_bytes = std::max(total.peak_bytes, machine.peak_bytes);
      total.limit_bytes = machine.limit_bytes;
      total.spilled_bytes += machine.spilled_bytes;
    }
  }
  for (Json& machine : history["machines"]) {
    const bw::Profile::Machine& total = totals[machine["name"]];
    machine.update({{"activities", rounded(total.seconds)},
                    {"peak_bytes", total.peak_bytes},
                    {"limit_bytes", total.limit_bytes},
                    {"spilled_bytes", total.spilled_bytes}});
  }
}

// The seconds of all workers in each step of the plan, the load first, and what reading cost them.
void add_steps(Json& history, const Logs& logs) {
  std::vector<bw::Profile::Step> steps;
  std::map<std::string, std::int64_t> input;
  for (const bw::Profile& profile : logs.profiles) {
    steps.resize(profile.steps.size());
    for (std::size_t i = 0; i < steps.size(); ++i) {
      const bw::ActivitySeconds before = std::exchange(steps[i], profile.steps[i]).seconds;
      add_to(steps[i].seconds, before);
    }
    for (const auto& [name, count] : profile.input_counts) input[name] += count;
  }
  if (!steps.empty()) std::ranges::rotate(steps, steps.end() - 1);
  history["input"] = input;
  history["steps"] = Json::array();
  for (const auto& [number, name, seconds] : steps) {
    history["steps"].push_back(
        {{"number", number}, {"name", name}, {"activities", rounded(seconds)}});
  }
}

void add_blocks(Json& history, const bw::Status& status, const Logs& logs) {
  if (logs.profiles.empty()) return;
  const bw::Decomposition blocks(logs.profiles[0].grid);
  for (int axis = 0; axis < blocks.axes(); ++axis) {
    Json edges = {0};
    bw::Coords position = blocks.position(bw::BlockId(0));
    for (; position[axis] < blocks.blocks()[axis]; ++position[axis]) {
      edges.push_back(blocks.bounds(blocks.block_at(position)).upper[axis]);
    }
    history["edges"].push_back(std::move(edges));
  }
  std::vector<double> seconds(blocks.block_count());
  for (const bw::Profile& profile : logs.profiles) {
    for (const auto [block, spent] : profile.costs) seconds.at(block) += spent;
  }
  for (const double spent : seconds) history["block_ns"].push_back(std::llround(spent * 1e9));
  history["placement"] = Json::array();
  if (!status.record || logs.profiles[0].slides) return;
  for (const bw::Placement::Range& run : status.record->view->placement.ranges) {
    history["placement"].push_back({run.blocks.end.value, run.worker.machine.value});
  }
}

void add_merges(Json& history, const bw::Status& status, const Logs& logs) {
  history["merges"] = Json::array();
  if (!status.record || logs.profiles.empty()) return;
  const bw::Record& record = *status.record;
  const bw::MergeTimes times = record.outcome ? record.outcome->merge_times : bw::MergeTimes();
  int number = 0;
  for (const std::uint32_t index : logs.profiles[0].merges) {
    ++number;
    if (!record.schedules.contains(index)) continue;
    const bw::MergeChoice& choice = record.schedules.at(index);
    history["merges"].push_back({{"number", number},
                                 {"schedule", choice.schedule},
                                 {"split_levels", choice.split_levels},
                                 {"auto", choice.automatic},
                                 {"value_bytes", choice.value_bytes},
                                 {"predicted", choice.predicted_seconds},
                                 {"measured", times.contains(index) ? times.at(index) : 0}});
  }
}

}  // namespace

Json history_of(const std::vector<std::string>& dirs) {
  const bw::JobDir dir(dirs.front());
  const bw::Status status = bw::look_up_status(dir);
  const Logs logs = read_logs(dirs, status);

  std::set<double> times;
  for (const bw::Profile& profile : logs.profiles) {
    times.insert({profile.launched_at, profile.launched_at + profile.seconds});
  }
  for (const Json& note : logs.events) times.insert(note["time"].get<double>());
  const double origin = times.empty() ? 0 : *times.begin();

  Json history = {{"command", dir.read().command},
                  {"status", Json::parse(as_json(status))},
                  {"began_at", origin},
                  {"seconds", times.empty() ? 0 : *times.rbegin() - origin}};
  add_events(history, logs, origin);
  add_machines(history, status, logs, origin);
  add_usage(history, logs);
  add_steps(history, logs);
  add_blocks(history, status, logs);
  add_merges(history, status, logs);
  return history;
}

}  // namespace report
