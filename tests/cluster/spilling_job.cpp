// A ring of large blocks, each of which changes all its words in every round.
//
//   spilling_job BLOCKS KILOBYTES ROUNDS [--declare MB] [--hold FILE] [run options]
//
// It declares that a block needs so many MB. No block is loaded for as long as FILE exists.

#include <blockwork/blockwork.hpp>
#include <filesystem>
#include <numeric>
#include <thread>

int main(int argc, char** argv) {
  using State = std::vector<std::uint64_t>;
  const std::vector<std::string> arguments = bw::RunOptions::parse(argc, argv).arguments;
  const auto option = [&](const char* name, const char* otherwise) -> std::string {
    const auto found = std::ranges::find(arguments, name);
    return found == arguments.end() ? otherwise : *(found + 1);
  };
  const auto blocks = static_cast<std::uint32_t>(std::stoul(arguments.at(0)));
  const std::size_t words = std::stoull(arguments.at(1)) << 7;
  const std::filesystem::path hold = option("--hold", "");

  bw::Job<State> job(argc, argv, {.blocks = blocks});
  job.block_memory(std::stoull(option("--declare", "0")) << 20);
  job.load(
      [=](const bw::Block& block) {
        while (exists(hold)) std::this_thread::sleep_for(std::chrono::milliseconds(10));
        State state(words);
        std::iota(state.begin(), state.end(), block.id().value * words);
        return state;
      },
      bw::Rereadable{});
  const bw::Links ring(blocks, [=](bw::BlockId block) {
    return std::vector{bw::BlockId((block.value + 1) % blocks)};
  });
  job.repeat(std::stoi(arguments.at(2)), [&] {
    job.exchange<std::uint64_t>(
        ring,
        [](State& state, bw::Outbox<std::uint64_t>& outbox) {
          outbox.send(outbox.links().front(), state.back());
        },
        [](State& state, bw::Inbox<std::uint64_t>& inbox) {
          for (const auto [from, last] : inbox) {
            for (std::uint64_t& word : state) word = word * 3 + last;
          }
        });
  });
  const auto sum = job.merge(
      [](State& state) { return std::accumulate(state.begin(), state.end(), std::uint64_t{0}); },
      std::plus());
  job.name("spilling job");
  job.self_contained();
  job.run([&](bw::Result& result) { result.notes["sum"] = std::to_string(result.get(sum)); });
}
