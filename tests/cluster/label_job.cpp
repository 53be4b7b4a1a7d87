// Labels pure noise in a C++ plan: label_job both|label CELLS BLOCKS WAYS [run options], for a cube
// with that many cells and blocks along each edge. With `both`, connected_components must agree.

#include <blockwork/algorithms/label.hpp>

struct Tile {
  bw::Array<float> noise;
  bw::Labelling by_label;
  bw::Labelling by_components;
};

// The number of regions, of cells, and a hash of each region's id, cells and sum.
using Digest = std::array<std::uint64_t, 3>;

Digest add(Digest a, const Digest& b) { return {a[0] + b[0], a[1] + b[1], a[2] + b[2]}; }

Digest digest_of(const auto& regions, const auto& sum_of) {
  Digest digest{};
  for (const auto& region : regions) {
    const auto sum = static_cast<std::uint64_t>(sum_of(region.measure));
    const std::uint64_t hash = bw::detail::mix(bw::detail::mix(region.id, region.cells), sum);
    digest = add(digest, {1, static_cast<std::uint64_t>(region.cells), hash});
  }
  return digest;
}

int main(int argc, char** argv) {
  const bw::RunOptions options = bw::RunOptions::parse(argc, argv);
  const bool both = options.arguments.at(0) == "both";
  const std::int64_t cells = std::stoll(options.arguments.at(1));
  const std::int64_t blocks = std::stoll(options.arguments.at(2));
  const bw::ComponentOptions how{
      .ways = static_cast<std::uint32_t>(std::stoul(options.arguments.at(3)))};
  constexpr float threshold = 687;  // of 1,000, so that the regions just span the cube

  bw::Job<Tile> job(options, {.cells = {cells, cells, cells}, .blocks = {blocks, blocks, blocks}});
  job.load([](const bw::Block&) { return Tile(); }, bw::Rereadable());
  const auto noise_of = [cells](Tile&, const bw::Block& block) {
    bw::Array<float> noise(block.bounds());
    const bw::RunLayout layout(noise.box());
    layout.for_each_row([&](const bw::Coords& first, std::uint32_t) {
      const std::int64_t index = (first[0] * cells + first[1]) * cells + first[2];
      for (std::uint32_t i = 0; i < layout.row_cells(); ++i) {
        (&noise[first])[i] = static_cast<float>(bw::detail::mix(1, index + i) % 1000);
      }
    });
    return noise;
  };

  const bw::RegionStatistics statistics =
      bw::label(job, &Tile::by_label, noise_of, {.above = threshold}, {}, how);
  const auto first = job.merge(
      [=](Tile& tile) {
        return digest_of(statistics.take(tile.by_label), [](auto& of) { return of.fields[0].sum; });
      },
      add);
  bw::Merged<Digest> second = first;
  if (both) {
    job.each([=](Tile& tile, const bw::Block& block) { tile.noise = noise_of(tile, block); });
    const auto regions = bw::connected_components(
        job, &Tile::by_components,
        [](const Tile& tile, const bw::Coords& cell) { return tile.noise[cell] > threshold; },
        [](const Tile& tile, const bw::Coords& cell) { return double{tile.noise[cell]}; },
        std::plus(), how);
    second = job.merge(
        [=](Tile& tile) { return digest_of(regions.take(tile.by_components), std::identity()); },
        add);
  }
  job.name("label job");
  job.self_contained();
  job.run([&](bw::Result& result) {
    const Digest digest = result.get(first);
    if (digest != result.get(second)) throw bw::JobFailed("the two labellings differ");
    result.notes["regions"] = static_cast<std::int64_t>(digest[0]);
    result.notes["cells"] = static_cast<std::int64_t>(digest[1]);
    result.notes["digest"] = std::to_string(digest[2]);
  });
}
