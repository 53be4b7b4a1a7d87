// An analyst's own job, which gives the reader no hints: it counts the cells whose current is
// faster than a limit. fast_cells.py is the same in Python.
//
//   fast_cells FILE [BLOCKS ALONG EACH AXIS...]

#include <blockwork/blockwork.hpp>
#include <blockwork/io/dataset.hpp>
#include <blockwork/io/grid_like.hpp>

int main(int argc, char** argv) try {
  constexpr float squared_limit = 0.01F;
  const bw::RunOptions options = bw::RunOptions::parse(argc, argv);
  const bw::Dataset data({options.arguments.at(0)});
  const bw::Variable u = data.variable("u");
  const bw::Variable v = data.variable("v");
  bw::GridChoices choices;
  for (std::size_t axis = 0; axis + 1 < options.arguments.size(); ++axis) {
    choices.blocks[u.dimensions().at(axis)] = std::stoll(options.arguments[axis + 1]);
  }

  bw::Job<std::int64_t> job(options, bw::grid_like(u, options.resources(), choices));
  const auto count_in = [=](const bw::Block& block) {
    const bw::Array<float> east = u.read(block);
    const bw::Array<float> north = v.read(block);
    std::int64_t count = 0;
    for (std::size_t i = 0; i < east.values().size(); ++i) {
      const float x = east.values()[i];
      const float y = north.values()[i];
      count += x * x + y * y > squared_limit ? 1 : 0;
    }
    return count;
  };
  job.load(count_in, data.rereadable());
  const auto total = job.merge([](std::int64_t count) { return count; }, std::plus());
  job.name("fast cells");
  job.self_contained();
  job.run([&](bw::Result& result) { result.notes["fast_cells"] = result.get(total); });
} catch (...) {
  bw::exit_on_error();
}
