// Smooths heat along a ring of cells, and checks that none was lost.
#include <blockwork/blockwork.hpp>
#include <numeric>

struct Tile {
  bw::Array<double> heat;
};

int main(int argc, char** argv) {
  bw::Job<Tile> job(argc, argv, {.cells = 4096, .blocks = 16, .ghost = 1, .periodic = {true}});
  job.name("first job");
  job.load([](const bw::Block& b) { return Tile{bw::Array(b.ghost_bounds(), b.id().value * 1.)}; });
  job.repeat(20, [&] {
    job.swap_ghosts(&Tile::heat);
    job.each([](Tile& tile, const bw::Block& block) {
      const auto [old, box] = std::pair(tile.heat, block.bounds());
      for (auto x = box.lower[0]; x < box.upper[0]; ++x) tile.heat(x) = (old(x - 1) + old(x)) / 2;
    });
  });
  const auto heat_of = [](const Tile& tile) {
    return std::reduce(tile.heat.values().begin() + 1, tile.heat.values().end() - 1);
  };
  const auto total = job.merge(heat_of, std::plus());
  return job.run().get(total) == 256 * 120 ? 0 : 1;  // 256 cells each of 0, 1, ... 15
}
