#include <fmt/format.h>

#include <bit>
#include <set>

#include "commands.hpp"
#include "layout/cost_model.hpp"

namespace command {
namespace {

// By default, the network of our test machines.
struct Question {
  std::vector<std::int64_t> blocks;  // along each axis
  bw::PlacementHints placement;
  std::uint16_t machines = 1;
  std::uint16_t processes = 1;
  bw::MergeFacts facts{.sample = {.value_bytes = 64}};
  double combine_us = 0;
  double round_trip_ms = 2;
  double message_ms = 0.05;
  double stream_mbit_s = 560;
  double intake_mbit_s = 0;
};

void describe(CLI::App& app, Question& question) {
  const auto add = [&]<class Number>(const char* name, Number& value, const char* meaning,
                                     double least) {
    const double most = std::min(1e15, static_cast<double>(std::numeric_limits<Number>::max()));
    const auto in_range = [=](double number) { return number >= least && number <= most; };
    app.add_option(name, value, meaning)
        ->capture_default_str()
        ->transform(std::is_integral_v<Number>
                        ? whole_number(std::llround(least), std::llround(most))
                        : arguments::real_number(
                              fmt::format("a number from {} to {:g}", least, most), in_range));
  };
  const std::map<std::string, bw::MergeKind> kinds{{"plain", bw::MergeKind::plain},
                                                   {"array", bw::MergeKind::array},
                                                   {"spread", bw::MergeKind::scatter},
                                                   {"scan", bw::MergeKind::scan}};
  const auto set_kind = [&question, kinds](const std::string& name) {
    question.facts.kind = kinds.at(name);
  };
  bw::MergeSample& sample = question.facts.sample;
  app.add_option("--blocks", question.blocks,
                 "how many, or Z,Y,X for a grid whose neighbors exchange")
      ->required()
      ->delimiter(',')
      ->multi_option_policy(CLI::MultiOptionPolicy::TakeAll)
      ->transform(whole_number(1, 1 << 26));
  add("--stripe", question.placement.stripe, "the job's hint, if it gives one", 0);
  add("--value-bytes", sample.value_bytes, "of one block", 0);
  app.add_option_function<std::string>("--kind", set_kind, "arrays and spread ones can be split")
      ->default_str("plain")
      ->check(CLI::IsMember(kinds));
  add("--growth", sample.growth, "two values combined, over one: 1 for a sum, 2 for a list", 1);
  add("--combine-us", question.combine_us, "for two values; 0 guesses it from their size", 0);
  app.add_option("--result-bytes", question.facts.result_bytes, "handed back (the merged value)")
      ->transform(whole_number(0, INT64_MAX));
  add("--machines", question.machines, "how many", 1);
  add("--processes", question.processes, "workers on each", 1);
  add("--round-trip-ms", question.round_trip_ms, "between two machines", 0);
  add("--message-ms", question.message_ms, "for each further peer in a round", 0);
  add("--mbit-s", question.stream_mbit_s, "from one machine to another", 0.001);
  add("--intake-mbit-s", question.intake_mbit_s, "from several to one, if that is more", 0);
}

// As the job would be placed, which depends on its links.
bw::Placement placement_for(const Question& question) {
  std::vector<bw::Capacity> machines;
  for (int machine = 0; machine < question.machines; ++machine) {
    machines.push_back({bw::MachineId(machine), question.processes});
  }
  const bw::Decomposition grid(bw::Grid{.blocks = bw::Coords(question.blocks)});
  std::vector<bw::Links> exchanges;
  if (grid.axes() > 1) exchanges.push_back(bw::Links::adjacent(grid, bw::Neighbors::faces));
  return bw::place(grid.block_count(), question.placement, machines, bw::Epoch(1), exchanges);
}

bw::CostModel model_for(Question question, const bw::Placement& placement) {
  constexpr double bytes_per_mbit = 1e6 / 8;
  const bw::NetworkSpeed network{
      question.round_trip_ms / 2e3, question.message_ms / 1e3,
      question.stream_mbit_s * bytes_per_mbit,
      std::max(question.stream_mbit_s, question.intake_mbit_s) * bytes_per_mbit};
  question.facts.sample.combine_time =
      std::chrono::nanoseconds(static_cast<std::int64_t>(question.combine_us * 1e3));
  if (question.facts.kind == bw::MergeKind::scatter) question.facts.result_bytes = 0;
  return {question.facts, network, placement, {}};
}

// Equal groups, with what is left over last.
bw::Schedule groups_of(std::uint32_t size, std::uint32_t blocks) {
  bw::Schedule schedule;
  for (std::uint32_t left = std::bit_ceil(blocks); left > 1; left /= schedule.back()) {
    schedule.push_back(std::min(size, left));
  }
  return schedule;
}

}  // namespace

int plan(const Words& words) {
  Question question;
  CLI::App app("What `--schedule auto` would choose for a merge, and its rivals.",
               "blockwork plan");
  describe(app, question);
  parse(app, words);

  const bw::Placement placement = placement_for(question);
  const std::uint32_t blocks = placement.block_count();
  bw::CostModel model = model_for(question, placement);
  const bw::MergeChoice best = model.choose();
  std::set<std::string> shown;
  const auto show = [&](std::string_view what, const bw::MergeChoice& choice) {
    const std::string levels = bw::describe(choice.schedule, choice.split_levels);
    if (!shown.insert(levels).second && what.starts_with("groups")) return;
    fmt::print("{:<16}{:>13.3f}{:>9}  {}\n", what, choice.predicted_seconds * 1e3, choice.fan_out,
               levels);
  };
  fmt::print("{:<16}{:>13}{:>9}  {}\n", "", "predicted ms", "fan-out", "schedule");
  show("auto", best);
  if (best.split_levels > 0) show("best unsplit", model.choose({.split = bw::Split::never}));
  show("pairwise", model.price(groups_of(2, blocks), 0));
  show("one receiver", model.price(groups_of(UINT32_MAX, blocks), 0));
  for (std::uint32_t size = 2; size < blocks; size *= 2) {
    show(fmt::format("groups of {}", size), model.choose({groups_of(size, blocks)}));
  }
  if (const std::uint64_t absent = bw::count_absent(best.schedule, blocks)) {
    fmt::print("Each of these pads the {} blocks with {} absent ones.\n", blocks, absent);
  }
  return 0;
}

}  // namespace command
