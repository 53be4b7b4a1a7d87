// Sums a variable, in blocks that are chosen from its chunks and the job's resources.
// Linked as an analyst's job is, to the shared libraries.
//
//   dataset_job VARIABLE FILE...
//
// If there is a file "hold" in the working directory, the blocks read nothing until it is gone.

#include <blockwork/blockwork.hpp>
#include <blockwork/io/dataset.hpp>
#include <blockwork/io/grid_like.hpp>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <thread>

int main(int argc, char** argv) try {
  const bw::RunOptions options = bw::RunOptions::parse(argc, argv);
  const std::vector<std::string>& words = options.arguments;
  const bw::Variable variable = bw::open({words.begin() + 1, words.end()}, words.at(0));
  const bw::Resources resources = options.resources();
  bw::Job<bw::Array<float>> job(options, bw::grid_like(variable, resources));

  const auto load = [=](const bw::Block& block) {
    for (; std::filesystem::exists("hold");
         std::this_thread::sleep_for(std::chrono::milliseconds(5))) {
      std::ofstream("held").put('\n');
    }
    return variable.read(block);
  };
  job.load(load, variable.rereadable());
  const auto sum = job.merge(
      [](const bw::Array<float>& values) {
        double total = 0;
        for (const float value : values.values()) total += std::isnan(value) ? 0 : value;
        return total;
      },
      std::plus());
  job.run([&](bw::Result& result) {
    result.notes["sum"] = static_cast<std::int64_t>(result.get(sum));
    result.notes["blocks"] = std::int64_t{job.decomposition().block_count()};
    result.notes["workers"] = std::int64_t{resources.workers};
  });
} catch (...) {
  bw::exit_on_error();
}
