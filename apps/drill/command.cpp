#include <fmt/format.h>

#include "arguments/arguments.hpp"
#include "drill/drill.hpp"

namespace drill {
namespace {

using arguments::whole_number;

constexpr std::uint64_t max_bytes = std::uint64_t{1} << 40;

void describe(CLI::App& app, Options& options) {
  app.footer(bw::RunOptions::help());
  app.option_defaults()->multi_option_policy(CLI::MultiOptionPolicy::TakeLast);
  const auto add = [&](const char* name, auto& value, const char* meaning, CLI::Validator valid) {
    app.add_option(name, value, meaning)->capture_default_str()->transform(std::move(valid));
  };
  const auto set_blocks = [&](const std::vector<std::int64_t>& counts) {
    if (counts.size() != 3) throw bw::BadInput("--blocks takes three counts, such as 4,8,8");
    options.blocks = bw::Coords(counts);
  };
  const auto set_hot = [&](const std::string& name) {
    options.hot = name == "fixed" ? Hot::fixed : name == "moving" ? Hot::moving : Hot::none;
  };

  app.add_option_function<std::vector<std::int64_t>>("--blocks", set_blocks, "along each axis")
      ->type_name("Z,Y,X")
      ->default_str("4,8,8")
      ->delimiter(',')
      ->multi_option_policy(CLI::MultiOptionPolicy::TakeAll)
      ->transform(whole_number(1, INT32_MAX));
  add("--rounds", options.rounds, "exchange rounds", whole_number(1, INT64_MAX));
  add("--ghost-bytes", options.ghost_bytes, "of each message; 0 for none",
      whole_number(0, max_bytes, 8));
  app.add_option_function<std::string>("--hot", set_hot, "blocks that send 50 times as much")
      ->default_str("none")
      ->check(CLI::IsMember({"none", "fixed", "moving"}));
  add("--state-bytes", options.state_bytes, "of each block", whole_number(0, max_bytes, 8));
  add("--passes", options.passes, "over the state in each round", whole_number(0, INT64_MAX));
  add("--merge-every", options.merge_every, "rounds between merges", whole_number(1, INT64_MAX));
  add("--merge-bytes", options.merge_bytes, "of each merged value",
      whole_number(16, max_bytes, 16));
  add("--seed", options.seed, "changes the answer", whole_number(0, UINT64_MAX));
}

}  // namespace

int main(bw::RunOptions options) {
  Options own;
  CLI::App app("A self-checking load, to prove and measure a cluster.", "blockwork drill");
  describe(app, own);
  arguments::parse(app, options.arguments);

  bw::Job<State> job(std::move(options), bw::Grid{.blocks = own.blocks});
  const bw::Merged<std::uint64_t> merged = declare(job, own);
  job.name("drill");
  job.self_contained();
  job.try_run([&](bw::Result& result) {
    const std::string answer = fmt::format("{:016x}", result.get(merged));
    result.notes["answer"] = answer;
    if (!job.options().json) fmt::print("{}\n", answer);
  });
  return 0;
}

}  // namespace drill
