// Merges a large value from each of 32 blocks, twice, and reports a sum that depends on the order.
// Under `--schedule 32` they all go to one machine. test_congestion.py computes the same.
//
//   funnel_job WORDS

#include <blockwork/blockwork.hpp>
#include <numeric>

using Words = std::vector<std::uint64_t>;

int main(int argc, char** argv) {
  struct State {};
  const std::size_t length = std::stoul(argv[1]);
  bw::Job<State> job(argc, argv, {.blocks = {32}});
  job.load([] { return State{}; }, bw::Rereadable{});

  // The first word is a factor, by which it scales all that came before it.
  const auto value_of = [length](State&, const bw::Block& block) {
    Words words(length, block.id().value + block.iteration());
    words.front() = 3;
    return words;
  };
  const auto then = [](Words& earlier, const Words& later) {
    earlier.front() *= later.front();
    for (std::size_t i = 1; i < later.size(); ++i)
      earlier[i] = earlier[i] * later.front() + later[i];
  };
  bw::Merged<Words> merged;
  job.repeat(2, [&] { merged = job.merge(value_of, then); });
  job.name("funnel job");
  job.self_contained();
  job.run([&](bw::Result& result) {
    const Words& words = result.get(merged);
    result.notes["answer"] = std::to_string(std::reduce(words.begin() + 1, words.end()));
  });
}
