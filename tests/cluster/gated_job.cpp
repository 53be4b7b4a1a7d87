// Goes round until the file GATE exists, so that a test decides how long it lasts. Then checks that
// every block has heard from its neighbors exactly once in each iteration. With a second argument,
// it does not claim to be self-contained. Given GATE FILE TEXT, it stops itself after the job,
// unless FILE exists, and then writes TEXT there.

#include <unistd.h>

#include <blockwork/blockwork.hpp>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>

struct Count {
  std::int64_t iterations = 0;
  std::int64_t heard = 0;
};

int main(int argc, char** argv) {
  constexpr std::int64_t blocks = 12;
  bw::Job<Count> job(argc, argv, {.blocks = blocks, .periodic = {true}});
  const std::string gate = job.options().arguments.at(0);
  job.load([] { return Count(); }, bw::Rereadable{});
  job.repeat_while(
      [&] {
        job.exchange<std::int64_t>(
            bw::Links::adjacent(job.decomposition(), bw::Neighbors::faces),
            [](Count& count, bw::Outbox<std::int64_t>& outbox) {
              ++count.iterations;
              for (const bw::BlockId to : outbox.links()) outbox.send(to, count.iterations);
              std::this_thread::sleep_for(std::chrono::milliseconds(2));
            },
            [](Count& count, bw::Inbox<std::int64_t>& inbox) {
              for (const auto [from, iteration] : inbox) count.heard += iteration;
            });
        return job.merge([&](Count&) { return std::filesystem::exists(gate); }, std::logical_and());
      },
      std::logical_not());
  const auto total = job.merge([](Count& count) { return count; },
                               [](Count& earlier, Count later) {
                                 earlier.iterations += later.iterations;
                                 earlier.heard += later.heard;
                               });
  const std::vector<std::string> arguments = job.options().arguments;
  job.name("gated job");
  if (arguments.size() != 2) job.self_contained();
  job.run([&](bw::Result& result) {
    const std::int64_t iterations = result.get(total).iterations / blocks;
    if (result.get(total).heard != blocks * iterations * (iterations + 1))
      throw bw::JobFailed("WRONG");
    result.notes["iterations"] = iterations;
  });
  if (arguments.size() < 3) return 0;
  if (!std::filesystem::exists(arguments[1])) {
    std::ofstream(arguments[1]) << getpid();
    raise(SIGSTOP);
  }
  std::ofstream(arguments[1]) << arguments[2];
}
