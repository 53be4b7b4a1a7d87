// A ring of blocks that the tests can slow down, hold up and make fail. See probe.py.
//
//   probe_job ROUNDS INPUT MISCHIEF [run options]
//
// It crawls while INPUT.slow exists. Block 5 waits in round 3 while INPUT.hold exists, and then
// does its MISCHIEF: none, throw, outage, stray or crash. With `twice`, the job is launched twice.
// Block 5 also waits in any round N while INPUT.gate-N exists.
// With `dice`, blocks hand on random amounts, so that only the sum of their words is certain.
// With `hot`, blocks 0 and 1 crawl four times as slowly, as all do where PROBE_MACHINE is `snail`.
// With `one-off`, the input is not re-readable, and loading waits until INPUT.repaired exists.
// With `spin`, blocks crawl by computing. Otherwise they sleep. On `snail` they then take no
// more processor time than elsewhere, but another process has their core.
// A launcher that finds INPUT.stall in `finish` removes it, and stops until it gets SIGCONT.
// If INPUT.answer exists, `finish` then writes the answer into it.
// A block that crawls on a machine so named leaves the file INPUT.ran.MACHINE.BLOCK.
// Where PROBE_DEFECT is set, the machine is a bad one: see suffer_defect().

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <blockwork/blockwork.hpp>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <random>
#include <system_error>
#include <thread>

namespace {

using namespace std::chrono_literals;
using Word = std::uint64_t;

constexpr std::uint32_t block_count = 12;

bool exists(const std::string& path) { return std::filesystem::exists(path); }

void starve_this_worker() {
  static bool is_starved = false;
  if (std::exchange(is_starved, true)) return;
  cpu_set_t core;
  CPU_ZERO(&core);
  CPU_SET(sched_getcpu(), &core);
  sched_setaffinity(0, sizeof core, &core);
  const pid_t worker = getpid();
  if (fork() == 0) {
    while (getppid() == worker) continue;
    _exit(0);
  }
  setpriority(PRIO_PROCESS, 0, 19);
}

void crawl(const std::string& input, const std::string& mischief, bw::BlockId block) {
  const char* name = std::getenv("PROBE_MACHINE");
  const std::string machine = name != nullptr ? name : "";
  if (name != nullptr) std::ofstream(input + ".ran." + machine + "." + std::to_string(block.value));
  if (mischief == "spin") {
    if (machine == "snail") starve_this_worker();
    for (const std::clock_t end = std::clock() + CLOCKS_PER_SEC / 20; std::clock() < end;) continue;
    return;
  }
  const bool is_hot = mischief == "hot" && block.value < 2;
  std::this_thread::sleep_for(is_hot || machine == "snail" ? 200ms : 50ms);
}

void misbehave(const std::string& input, const std::string& mischief, bw::Outbox<Word>& outbox) {
  if (exists(input + ".hold")) std::ofstream(input + ".held").put('\n');
  while (exists(input + ".hold")) std::this_thread::sleep_for(10ms);
  if (exists(input + ".repaired")) return;
  if (mischief == "throw") throw std::runtime_error("the sea is on fire");
  if (mischief == "outage") throw std::system_error(ETIMEDOUT, std::generic_category());
  if (mischief == "stray") outbox.send(bw::BlockId(9), 0);
  if (mischief == "crash") std::abort();
}

void wait_at_gate(const std::string& input, const bw::Block& block) {
  const std::string gate = input + ".gate-" + std::to_string(block.round().value);
  while (exists(gate)) std::this_thread::sleep_for(10ms);
}

// PROBE_DEFECT is WHAT-in-WHERE, where WHERE is load (of one block in four) or send.
void suffer_defect(const std::string& where) {
  const char* set = std::getenv("PROBE_DEFECT");
  if (set == nullptr) return;
  const auto is = [&](const char* what) { return set == what + ("-in-" + where); };
  if (is("crash")) std::raise(SIGILL);
  if (is("throw")) throw std::runtime_error("Stale file handle");
  if (is("bad-input")) throw bw::BadInput("cannot read the sea: Input/output error");
  if (is("crawl")) std::this_thread::sleep_for(33s);
  while (is("hang")) std::this_thread::sleep_for(1h);
}

void run(const bw::RunOptions& options, const std::string& name) {
  const std::string input = options.arguments.at(1);
  const std::string mischief = options.arguments.at(2);
  const bool dice = mischief == "dice";
  const bool is_one_off = mischief == "one-off";
  const bw::Links ring(block_count, [](bw::BlockId block) {
    return std::vector{bw::BlockId((block.value + 1) % block_count)};
  });

  bw::Job<Word> job(options, bw::Grid{.cells = 10 * block_count, .blocks = block_count});
  job.load(
      [=](const bw::Block& block) {
        while (is_one_off && !exists(input + ".repaired")) std::this_thread::sleep_for(10ms);
        if (block.id().value % 4 == 1) suffer_defect("load");
        return Word{block.id().value};
      },
      is_one_off ? std::nullopt : std::optional(bw::Rereadable{{input}}));
  job.repeat(std::stoi(options.arguments.at(0)), [&] {
    job.exchange<Word>(
        ring,
        [=](Word& word, bw::Outbox<Word>& outbox, const bw::Block& block) {
          suffer_defect("send");
          if (exists(input + ".slow")) crawl(input, mischief, block.id());
          if (block.id().value == 5 && block.round().value == 3) misbehave(input, mischief, outbox);
          if (block.id().value == 5) wait_at_gate(input, block);
          const Word message = dice ? std::random_device()() : word;
          if (dice) word -= message;
          outbox.send(outbox.links().front(), message);
        },
        [=](Word& word, bw::Inbox<Word>& inbox) {
          for (const auto& [from, message] : inbox) {
            word = dice ? word + message : 3 * word + 2 * message + 1;
          }
        });
  });
  const auto all = job.merge([](Word& word) { return std::to_string(word) + ";"; }, std::plus());
  job.name(name);
  job.self_contained();
  job.run([&](bw::Result& result) {
    if (std::filesystem::remove(input + ".stall")) std::raise(SIGSTOP);
    if (std::filesystem::exists(input + ".answer"))
      std::ofstream(input + ".answer") << result.get(all);
    result.notes["answer"] = result.get(all);
  });
}

void own_handler(int /*signal*/) {}

}  // namespace

int main(int argc, char** argv) {
  const auto options = bw::RunOptions::parse(argc, argv);
  std::signal(SIGTERM, own_handler);
  run(options, "probe job");
  if (options.arguments.at(2) == "twice") run(options, "second probe job");
  return std::signal(SIGTERM, SIG_DFL) == own_handler ? 0 : 3;
}
