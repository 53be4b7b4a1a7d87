// simulate: runs the real protocol against seeded faults. See README.md.

#include <CLI/CLI.hpp>
#include <fstream>
#include <thread>

#include "campaign.hpp"

namespace bw::sim {
namespace {

int replay(std::uint64_t seed) {
  const RunResult outcome = run_seed(seed, true);
  fmt::print("seed {} {} (digest {:016x})\n", seed, outcome.violation ? "FAILED" : "passed",
             outcome.digest);
  return outcome.violation ? 1 : 0;
}

int hunt(Campaign campaign, const std::string& checker) {
  const auto first_catch = [&](const CampaignResult& result) {
    return std::ranges::find(result.failures, checker,
                             [](const auto& failure) { return failure.second.checker; });
  };
  campaign.is_enough = [&](const CampaignResult& result) {
    return first_catch(result) != result.failures.end();
  };
  const CampaignResult result = run_campaign(campaign);
  if (!campaign.is_enough(result)) {
    fmt::print("NOT CAUGHT by {} in {} seeds\n", checker, result.seeds_run);
    return 1;
  }
  const auto& [seed, violation] = *first_catch(result);
  fmt::print("caught in seed {}: [{}] {}\n", seed, checker, violation.text);
  return 0;
}

// The file has one event on each line, and comments after '#'.
bool reached_all(const CampaignResult& result, const std::string& path) {
  std::ifstream file(path);
  bool all = file.good();
  for (std::string event; std::getline(file, event);) {
    if (event.empty() || event.starts_with('#') || result.seeds_reaching.contains(event)) continue;
    fmt::print("NEVER REACHED: {}\n", event);
    all = false;
  }
  return all;
}

void print(const CampaignResult& result) {
  fmt::print("{:>9}  path\n", "seeds");
  for (const auto& [event, seeds] : result.seeds_reaching) fmt::print("{:9}  {}\n", seeds, event);
  for (const auto& [seed, violation] : result.failures) {
    fmt::print("FAILED seed {}: [{}] {}\n", seed, violation.checker, violation.text);
  }
  fmt::print("{} seeds, {} failed (digest {:016x})\n", result.seeds_run, result.failures.size(),
             result.digest);
  if (!result.failures.empty()) fmt::print("To see one: simulate --trace SEED\n");
}

}  // namespace
}  // namespace bw::sim

int main(int argc, char** argv) {
  bw::sim::Campaign campaign{.processes = std::max(1U, std::thread::hardware_concurrency())};
  std::optional<std::uint64_t> traced;
  std::string paths;
  std::size_t max_failures = 10;
  std::string checker;

  CLI::App app("Runs Blockwork's protocol against seeded faults, and checks its promises.");
  app.add_option("--seeds", campaign.seeds, "How many seeds to run");
  app.add_option("--first", campaign.first_seed, "The first of them");
  app.add_option("--processes", campaign.processes, "How many to run at once")
      ->check(CLI::PositiveNumber);
  app.add_option("--max-failures", max_failures, "Stop after about this many");
  app.add_option("--must-reach", paths, "A file of rare paths, each of which some seed must reach");
  app.add_option("--trace", traced, "Run only this seed, and print all that happens");
  app.add_option("--until-caught-by", checker, "Succeed once this checker fails: for planted bugs");
  CLI11_PARSE(app, argc, argv);

  if (traced) return bw::sim::replay(*traced);
  if (!checker.empty()) return bw::sim::hunt(campaign, checker);
  campaign.is_enough = [&](const auto& result) { return result.failures.size() >= max_failures; };
  const bw::sim::CampaignResult result = run_campaign(campaign);
  bw::sim::print(result);
  const bool covered = paths.empty() || bw::sim::reached_all(result, paths);
  return result.failures.empty() && covered ? 0 : 1;
}
