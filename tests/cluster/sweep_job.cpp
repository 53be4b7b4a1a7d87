// Runs three jobs that differ only in what they capture, and writes each one's answer to gain-N.
// The second goes round until the file "gate" exists. Given an argument, it passes over those whose
// file is there; with "unmade", even before it makes them. They have names if NAMED is set.

#include <blockwork/blockwork.hpp>
#include <filesystem>
#include <fstream>
#include <thread>

int main(int argc, char** argv) {
  for (const int gain : {1, 2, 3}) {
    const std::string file = "gain-" + std::to_string(gain);
    const bool skips_unmade = std::count(argv, argv + argc, std::string_view("unmade")) > 0;
    if (skips_unmade && std::filesystem::exists(file)) continue;
    bw::Job<std::vector<int>> job(argc, argv, {.blocks = 2});
    if (!job.options().arguments.empty() && std::filesystem::exists(file)) continue;
    if (std::getenv("NAMED") != nullptr) job.name(file);
    job.load([gain] { return std::vector{gain, 0}; }, bw::Rereadable{});
    const auto is_over = [gain](std::vector<int>& state) {
      ++state[1];
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
      return gain != 2 || std::filesystem::exists("gate");
    };
    job.repeat_while([&] { return job.merge(is_over, std::logical_and()); }, std::logical_not());
    const auto answer =
        job.merge([](std::vector<int>& state) { return state; },
                  [](std::vector<int>& /*first*/, const std::vector<int>& /*other*/) {});
    job.self_contained();
    job.run([&](bw::Result& result) {
      std::ofstream(file) << result.get(answer)[0] << (result.get(answer)[1] > 1 ? " resumed" : "");
    });
  }
}
