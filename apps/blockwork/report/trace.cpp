#include <fmt/format.h>

#include "history.hpp"

namespace report {
namespace {

std::int64_t microseconds(const Json& seconds) { return std::llround(seconds.get<double>() * 1e6); }

// A slice ends when the machine's slowest block has finished the rounds that it is named for.
void add_rounds(Json& events, int process, const Json& marks) {
  for (std::size_t i = 1; i < marks.size(); ++i) {
    const std::uint64_t first = marks[i - 1][1].get<std::uint64_t>() + 1;
    const std::uint64_t last = marks[i][1];
    const std::string name = last < first    ? fmt::format("back to round {}", last)
                             : last == first ? fmt::format("round {}", last)
                                             : fmt::format("rounds {}-{}", first, last);
    const std::int64_t start = microseconds(marks[i - 1][0]);
    events.push_back({{"ph", "X"},
                      {"name", name},
                      {"pid", process},
                      {"tid", process},
                      {"ts", start},
                      {"dur", microseconds(marks[i][0]) - start}});
  }
}

}  // namespace

Json trace_of(const Json& history) {
  Json events = Json::array();
  int processes = 0;
  const auto add_process = [&](const Json& name) {
    events.push_back(
        {{"ph", "M"}, {"name", "process_name"}, {"pid", ++processes}, {"args", {{"name", name}}}});
    return processes;
  };

  const int job = add_process("job");
  for (const Json& note : history["events"]) {
    events.push_back({{"ph", "i"},
                      {"name", note["event"]},
                      {"pid", job},
                      {"tid", job},
                      {"ts", microseconds(note["time"])},
                      {"args", note}});
  }
  for (const Json& machine : history["machines"]) {
    const int process = add_process(machine["name"]);
    for (const Json& marks : machine["launches"]) add_rounds(events, process, marks);
  }
  return {{"traceEvents", events}, {"displayTimeUnit", "ms"}};
}

}  // namespace report
