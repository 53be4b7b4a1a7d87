// What the engine costs for each window of a job that slides: its blocks do next to nothing.
//
//   window_bench WINDOWS BLOCKS SWAPS [run options]

#include <blockwork/sliding.hpp>

struct Tile {
  bw::Array<float> cells;
};

int main(int argc, char** argv) {
  const bw::RunOptions options = bw::RunOptions::parse(argc, argv);
  const auto number = [&](int i) { return std::stol(options.arguments.at(i)); };
  bw::Job<Tile> job(options,
                    {.blocks = {number(0), number(1)}, .ghost = {0, 1}, .windows = {{.axis = 0}}});
  job.load([](const bw::Block& block) { return Tile{bw::Array<float>(block.ghost_bounds())}; },
           bw::Rereadable());
  const auto count =
      bw::slide(job, [&] { job.repeat(number(2), [&] { job.swap_ghosts(&Tile::cells); }); })
          .join([](Tile&) { return 1; }, [](std::vector<int>& kept) { return std::ssize(kept); })
          .merge([](std::int64_t& blocks) { return blocks; }, 0, std::plus());
  return job.run().get(count) == number(0) * number(1) ? 0 : 1;
}
