// Sums a variable, in blocks that are chosen from its chunks and the job's resources.
// Linked as an analyst's job is, to the shared libraries.
//
//   dataset_job VARIABLE FILE...
//
// If there is a file "hold" in the working directory, each worker opens the files of its first
// block, writes "held", and waits until "hold" is gone. Once it has read, the job goes on with idle
// rounds for as long as there is a file "linger".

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

  job.load([](const bw::Block&) { return bw::Array<float>(); }, variable.rereadable());
  job.read([=](bw::Array<float>& values, const bw::Block& block) {
    if (std::filesystem::exists("hold")) {
      variable.sample(block.bounds());
      std::ofstream("held").put('\n');
      while (std::filesystem::exists("hold"))
        std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
    values = variable.read(block);
  });
  job.repeat_while(
      [&] { return job.merge([](const bw::Array<float>&) { return 0; }, std::plus()); },
      [](int) { return std::filesystem::exists("linger"); });
  const auto sum = job.merge(
      [](const bw::Array<float>& values) {
        double total = 0;
        for (const float value : values.values()) total += std::isnan(value) ? 0 : value;
        return total;
      },
      std::plus());
  job.name("dataset job");
  job.self_contained();
  job.run([&](bw::Result& result) {
    result.notes["sum"] = static_cast<std::int64_t>(result.get(sum));
    result.notes["blocks"] = std::int64_t{job.decomposition().block_count()};
    result.notes["workers"] = std::int64_t{resources.workers};
  });
} catch (...) {
  bw::exit_on_error();
}
