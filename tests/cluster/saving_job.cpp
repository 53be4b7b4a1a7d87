// A ring of three large blocks with long callbacks.
//
//   saving_job MEGABYTES MILLISECONDS FOLDER [run options]
//
// A callback takes MILLISECONDS while FOLDER/slow exists. From round 3 on, it also waits for as
// long as FOLDER/hold does.

#include <blockwork/blockwork.hpp>
#include <filesystem>
#include <numeric>
#include <thread>

int main(int argc, char** argv) {
  using State = std::vector<std::uint64_t>;
  using std::chrono::milliseconds;
  constexpr std::uint32_t blocks = 3;
  bw::Job<State> job(argc, argv, {.blocks = blocks});
  const std::size_t words = std::stoull(job.options().arguments.at(0)) << 17;
  const milliseconds callback_time(std::stoi(job.options().arguments.at(1)));
  const std::filesystem::path folder = job.options().arguments.at(2);

  job.load([=](const bw::Block& block) { return State(words, block.id().value); },
           bw::Rereadable{});
  const bw::Links ring(blocks, [](bw::BlockId block) {
    return std::vector{bw::BlockId((block.value + 1) % blocks)};
  });
  job.repeat(100, [&] {
    job.exchange<std::uint64_t>(
        ring,
        [=](State&, bw::Outbox<std::uint64_t>& outbox, const bw::Block& block) {
          if (exists(folder / "slow")) std::this_thread::sleep_for(callback_time);
          while (block.round().value >= 3 && exists(folder / "hold")) {
            std::this_thread::sleep_for(milliseconds(10));
          }
          outbox.send(outbox.links().front(), block.round().value);
        },
        [=](State& state, bw::Inbox<std::uint64_t>& inbox) {
          for (const auto [from, round] : inbox) state[round * 9973 % words] += round;
        });
  });
  const auto sum = job.merge(
      [](State& state) { return std::accumulate(state.begin(), state.end(), std::uint64_t{0}); },
      std::plus());
  job.name("saving job");
  job.self_contained();
  job.run([&](bw::Result& result) { result.notes["sum"] = std::to_string(result.get(sum)); });
}
