// Reads the 4-D variable "u" as an analyst's job does, and reports a sum that depends on the place
// of every cell that each block has read.
//
//   sharing_job FILE T,Z,Y,X own|ghosts|batches|truncate [SECONDS THAT THE LAST BLOCK SLEEPS FIRST]
//   sharing_job FILE T,Z,Y,X windows    (by each_window, with two rows of blocks in each)

#include <blockwork/blockwork.hpp>
#include <blockwork/io/dataset.hpp>
#include <cmath>
#include <cstdio>
#include <filesystem>
#include <thread>

namespace {

std::int64_t weighted_sum(const bw::Box& box,
                          const std::function<float(const bw::Coords&)>& value_at) {
  std::int64_t sum = 0;
  for (std::int64_t t = box.lower[0]; t < box.upper[0]; ++t) {
    for (std::int64_t z = box.lower[1]; z < box.upper[1]; ++z) {
      for (std::int64_t y = box.lower[2]; y < box.upper[2]; ++y) {
        for (std::int64_t x = box.lower[3]; x < box.upper[3]; ++x) {
          sum += (1 + 1000 * t + 100 * z + 7 * y + x) *
                 static_cast<std::int64_t>(value_at({t, z, y, x}));
        }
      }
    }
  }
  return sum;
}

std::int64_t read_whole(const bw::Variable& u, const bw::Box& box) {
  const bw::Array<float> values = u.read(box);
  const auto value_at = [&](const bw::Coords& cell) {
    return values(cell[0], cell[1], cell[2], cell[3]);
  };
  return weighted_sum(box, value_at);
}

std::int64_t sum_of(const bw::ChunkView& view) {
  return weighted_sum(view.box, [&](const bw::Coords& cell) {
    float value = 0;
    view.encoding->unpack(view.at(cell), 1, &value);
    return std::isnan(value) ? 0 : value;
  });
}

std::int64_t view_in_batches(const bw::Variable& u, const bw::Box& bounds) {
  const auto level = [&](std::int64_t z) {
    bw::Box box = bounds;
    box.lower[1] = z;
    box.upper[1] = std::min(z + 1, bounds.upper[1]);
    return box;
  };
  std::int64_t sum = 0;
  for (std::int64_t z = bounds.lower[1]; z < bounds.upper[1]; ++z) {
    u.prefetch(level(z + 1));
    for (const bw::ChunkView& view : u.view(level(z))) sum += sum_of(view);
    u.release(level(z));
  }
  return sum;
}

// The file is cut short while the block holds a view of it.
std::int64_t view_and_truncate(const bw::Variable& u, const bw::Box& bounds,
                               const std::string& path) {
  const std::vector<bw::ChunkView> views = u.view(bounds);
  std::filesystem::resize_file(path, 10'000);
  std::int64_t sum = 0;
  for (const bw::ChunkView& view : views) sum += sum_of(view);
  return sum;
}

}  // namespace

int main(int argc, char** argv) try {
  const bw::RunOptions options = bw::RunOptions::parse(argc, argv);
  const std::vector<std::string>& words = options.arguments;
  const bw::Variable u = bw::open({words.at(0)}, "u");
  bw::Coords blocks = u.shape();
  std::sscanf(words.at(1).c_str(), "%ld,%ld,%ld,%ld", &blocks[0], &blocks[1], &blocks[2],
              &blocks[3]);
  const std::string& how = words.at(2);
  const std::chrono::seconds sleep(words.size() > 3 ? std::stoi(words[3]) : 0);

  bw::Grid grid{.cells = u.shape(), .blocks = blocks, .ghost = 1};
  if (how == "windows") grid.windows = {.blocks = 2};
  bw::Job<std::int64_t> job(options, grid);
  job.load(
      [&](const bw::Block& block) -> std::int64_t {
        if (grid.windows) return 0;
        if (block.id().value + 1 == block.decomposition().block_count())
          std::this_thread::sleep_for(sleep);
        if (how == "truncate") return view_and_truncate(u, block.bounds(), words[0]);
        if (how == "batches") return view_in_batches(u, block.bounds());
        return read_whole(u,
                          how == "own" ? block.bounds() : block.ghost_bounds().intersect(u.box()));
      },
      u.rereadable());
  if (grid.windows) {
    job.each_window([&] {
      job.each(
          [&](std::int64_t& own, const bw::Block& block) { own += read_whole(u, block.bounds()); });
      job.merge([](std::int64_t own) { return own; }, std::plus());
    });
  }
  const auto sum = job.merge([](std::int64_t own) { return own; }, std::plus());
  job.name("sharing job");
  job.self_contained();
  job.run([&](bw::Result& result) { result.notes["sum"] = result.get(sum); });
} catch (...) {
  bw::detail::exit_on_error();
}
