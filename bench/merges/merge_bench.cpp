// Times one merge in several ways, which take turns within one job, and checks every answer.
//
//   merge_bench --blocks 16 --bytes 65536 auto 4,4/whole 16/split 16/split/spread --machines 16
//
// A way is a schedule, then any of: /whole (a tree, with no swap rounds) or /split; /spread (not
// gathered) or /plain (an ordinary merge of a vector, handed back whole). It takes the run options,
// and runs under `blockwork node`. It prints a line of JSON for each way. A time runs from one
// result to the next, so it includes making the values and handing back a digest. The job reads the
// clock, so it does not replay.

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <blockwork/blockwork.hpp>
#include <numeric>
#include <random>

namespace {

using Word = std::uint64_t;
using Clock = std::chrono::steady_clock;
using Times = std::vector<std::vector<double>>;  // by way, in milliseconds

struct Options {
  std::int64_t blocks = 16;
  std::size_t bytes = 64;
  std::int64_t laps = 5;
  std::int64_t burst = 4;
  std::vector<std::string> ways;
};

struct State {
  Clock::duration last_result{};
  Times times;
};

// x -> x*p + q: composing these does not commute.
struct Pair {
  Word p;
  Word q;
  friend bool operator==(Pair, Pair) = default;
};
using Pairs = std::vector<Pair>;
constexpr auto then = [](Pair a, Pair b) { return Pair{a.p * b.p, a.q * b.p + b.q}; };

void compose(Pairs& earlier, const Pairs& later) {
  std::ranges::transform(earlier, later, earlier.begin(), then);
}

// Differs from one merge to the next, so that a stale value shows.
void make(std::span<Pair> pairs, Word block, Word iteration) {
  const Word salt = (2 * block + iteration % 2 + 1) * 0x9E3779B97F4A7C15;
  for (Word j = 0; j < pairs.size(); ++j) pairs[j] = {(salt + j) | 1, (salt >> 7) - j};
}

Word digest(std::span<const Pair> pairs) {
  Word sum = 0;
  for (Word j = 0; j < pairs.size(); ++j) sum += (2 * j + 1) * (pairs[j].p ^ pairs[j].q);
  return sum;
}

struct Answer {
  Pairs pairs;
  Word digest = 0;
};

Answer serial_fold(const Options& options, Word iteration) {
  Pairs total(options.bytes / sizeof(Pair), {1, 0});
  Pairs value(total.size());
  for (std::int64_t block = 0; block < options.blocks; ++block) {
    make(value, block, iteration);
    compose(total, value);
  }
  return {total, digest(total)};
}

void expect(bool right) {
  if (!right) throw std::runtime_error("a merge gave the wrong answer");
}

bool has(const std::string& way, const char* word) { return way.find(word) != std::string::npos; }

bw::MergeHints hints_of(const std::string& way) {
  bw::MergeHints hints{.fill_sets_all = true, .pure = !has(way, "/whole")};
  if (has(way, "/whole")) hints.split = bw::Split::never;
  if (has(way, "/split")) hints.split = bw::Split::always;
  std::istringstream sizes(way);
  for (std::uint32_t size = 0; sizes >> size; sizes.ignore()) hints.schedule.push_back(size);
  return hints;
}

void declare(bw::Job<State>& job, const std::string& way, const std::array<Answer, 2>& answers) {
  const std::size_t count = answers[0].pairs.size();
  const auto answer = [&answers](const bw::Block& block) -> const Answer& {
    return answers[block.iteration() % 2];
  };
  const auto fill = [](State&, std::span<Pair> pairs, const bw::Block& block) {
    make(pairs, block.id().value, block.iteration());
  };
  if (has(way, "/spread")) {
    const auto keep = [=](State&, std::size_t first, std::span<const Pair> share,
                          const bw::Block& block) {
      expect(std::equal(share.begin(), share.end(), answer(block).pairs.data() + first));
    };
    job.scatter_arrays<Pair>(count, fill, then, keep, hints_of(way));
  } else if (has(way, "/plain")) {
    const auto value_of = [=](State& state, const bw::Block& block) {
      Pairs pairs(count);
      fill(state, pairs, block);
      return pairs;
    };
    job.each([=, merged = job.merge(value_of, compose, hints_of(way))](State&, const auto& block) {
      expect(block.get(merged) == answer(block).pairs);
    });
  } else {
    const auto merged = job.merge_arrays<Pair>(count, fill, then, &digest, hints_of(way));
    job.each([=](State&, const auto& block) { expect(block.get(merged) == answer(block).digest); });
  }
}

// A way inherits windows and buffers from the one before, so each lap after the first has an order
// of its own. Every machine draws the same.
std::vector<std::size_t> shuffled_turns(const Options& options) {
  std::vector<std::size_t> lap(options.ways.size());
  std::iota(lap.begin(), lap.end(), 0);
  std::vector<std::size_t> turns;
  std::mt19937 random(options.laps);
  for (std::int64_t done = 0; done < options.laps; ++done) {
    turns.insert(turns.end(), lap.begin(), lap.end());
    std::ranges::shuffle(lap, random);
  }
  return turns;
}

// The first merge of a burst still overlaps the last of the way before, or opens connections.
void stamp(State& state, std::size_t way, const bw::Block& block) {
  if (block.id() != bw::BlockId(0)) return;
  const Clock::duration now = Clock::now().time_since_epoch();
  const std::chrono::duration<double, std::milli> time =
      now - std::exchange(state.last_result, now);
  state.times.resize(std::max(state.times.size(), way + 1));
  if (block.iteration() > 0) state.times[way].push_back(time.count());
}

void print(const Options& options, const bw::Result& result, Times times) {
  for (std::size_t way = 0; way < times.size(); ++way) {
    // In the first lap, whichever way comes early also grows the others' windows and buffers.
    if (options.laps > 1) times[way].erase(times[way].begin(), times[way].begin() + options.burst);
    const std::vector<double> in_turn = times[way];
    std::ranges::sort(times[way]);
    const auto quantile = [&](std::size_t quarters) {
      return times[way][times[way].size() * quarters / 4];
    };
    const bw::MergeStats& merge = result.merges[way];
    fmt::print(
        R"({{"way": "{}", "bytes": {}, "schedule": [{}], "split_levels": {}, "swap_levels": {}, )"
        R"("fan_out": {}, )"
        R"("predicted_ms": {:.3f}, "median_ms": {:.3f}, "quartiles_ms": [{:.3f}, {:.3f}], )"
        R"("times_ms": [{:.3f}]}})"
        "\n",
        options.ways[way], options.bytes, fmt::join(merge.schedule, ", "), merge.split_levels,
        merge.swap_levels, merge.fan_out, merge.predicted_seconds * 1e3, quantile(2), quantile(1),
        quantile(3), fmt::join(in_turn, ", "));
  }
}

int run(const bw::RunOptions& run_options) {
  Options options;
  CLI::App app("Times one merge in several ways.");
  app.add_option("--blocks", options.blocks)->check(CLI::PositiveNumber);
  app.add_option("--bytes", options.bytes, "of each value");
  app.add_option("--laps", options.laps, "turns for each way; the first of several is not timed")
      ->check(CLI::PositiveNumber);
  app.add_option("--burst", options.burst, "timed merges in a turn")->check(CLI::PositiveNumber);
  app.add_option("WAY", options.ways)->required();
  try {
    app.parse(std::vector(run_options.arguments.rbegin(), run_options.arguments.rend()));
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }

  const std::array answers{serial_fold(options, 0), serial_fold(options, 1)};
  bw::Job<State> job(run_options, bw::Grid{.blocks = {options.blocks}});
  job.load([] { return State{}; }, bw::Rereadable{});
  const std::vector<std::size_t> turns = shuffled_turns(options);
  job.repeat(std::ssize(turns), [&] {
    for (std::size_t way = 0; way < options.ways.size(); ++way) {
      const auto burst = [&] {
        declare(job, options.ways[way], answers);
        job.each([way](State& state, const bw::Block& block) { stamp(state, way, block); });
      };
      job.when([&turns, way](const bw::PlanContext& now) { return turns[now.iteration()] == way; },
               [&] { job.repeat(options.burst + 1, burst); });
    }
  });
  const auto times = job.merge([](State& state) { return state.times; },
                               [](Times first, const Times&) { return first; });
  job.name("merge bench");
  job.self_contained();
  job.try_run([&](bw::Result& result) { print(options, result, result.get(times)); });
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  return bw::detail::or_exit<int>([&] { return run(bw::RunOptions::parse(argc, argv)); });
}
