// Slides along the first axis of the variable u(t, y, x). test_sliding.py does the same in NumPy.
//
//   sliding_job FILE BLOCKS_T BLOCKS_IN_WINDOW WINDOWS_AT_ONCE MACHINES_PER_WINDOW TABLE [FLAW]
//
// It writes field.nc. A TABLE of "-" leaves out the join. A FLAW is `throws` or `subtracts`.

#include <blockwork/io/dataset.hpp>
#include <blockwork/io/field.hpp>
#include <blockwork/io/table.hpp>
#include <blockwork/sliding.hpp>
#include <numeric>

namespace {

using Sums = std::vector<std::int64_t>;

struct Tile {
  bw::Array<float> cells;
  bw::Array<float> slopes;
  std::int64_t sum = 0;         // of its absolute slopes
  std::int64_t sum_of_row = 0;  // of the blocks along x
};

struct Window {
  std::int64_t number = 0;
  std::int64_t total = 0;
  std::int64_t rises = 0;  // how many blocks have a larger sum than in the window before
  std::int64_t before = 0;
};

void find_slopes(Tile& tile, const bw::Block& block) {
  const bw::Box box = block.bounds();
  tile.slopes = bw::Array<float>(box);
  for (auto t = box.lower[0]; t < box.upper[0]; ++t) {
    for (auto y = box.lower[1]; y < box.upper[1]; ++y) {
      for (auto x = box.lower[2]; x < box.upper[2]; ++x) {
        tile.slopes(t, y, x) = tile.cells(t, y, x + 1) - tile.cells(t, y, x - 1);
        tile.sum += std::lround(std::abs(tile.slopes(t, y, x)));
      }
    }
  }
}

Window join(const Sums& kept, const Sums& seam, const Sums& earlier, const bw::Block& block) {
  Window window{block.window()};
  for (std::int64_t i = 0; i < std::ssize(kept); ++i) window.total += (i + 1) * kept[i];
  for (std::size_t i = 0; i < earlier.size(); ++i) window.rises += seam[i] > earlier[i] ? 1 : 0;
  return window;
}

}  // namespace

int main(int argc, char** argv) try {
  const bw::RunOptions options = bw::RunOptions::parse(argc, argv);
  const std::vector<std::string>& words = options.arguments;
  const auto number = [&](int i) { return static_cast<std::uint32_t>(std::stoul(words.at(i))); };
  const std::string flaw = words.size() > 6 ? words[6] : "";
  const bw::Variable u = bw::Dataset({words.at(0)}).variable("u");

  bw::Job<Tile> job(options, {.cells = u.shape(),
                              .blocks = {number(1), 2, 4},
                              .ghost = {0, 0, 1},
                              .periodic = {false, false, true},
                              .windows = {{.axis = 0, .blocks = number(2)}}});
  job.name("sliding job");
  job.self_contained();
  bw::FieldOutput field("field.nc", job.decomposition(), {"t", "y", "x"});
  field.variable<float>("slope");
  job.load([u](const bw::Block& block) { return Tile{u.read(block)}; }, u.rereadable());
  bw::Merged<std::int64_t> largest;
  bw::Sliding sliding = bw::slide(job, [&] {
    job.swap_ghosts(&Tile::cells);
    job.each(find_slopes);
    job.each([flaw](Tile&, const bw::Block& block) {
      if (flaw == "throws" && block.window() == 5 && block.id().value == 3)
        throw std::runtime_error("no good");
    });
    job.write_field(field, [](Tile& tile) -> const bw::Array<float>& { return tile.slopes; });
    const auto sum_of = [](Tile& tile) { return tile.sum; };
    job.merge_along({2}, sum_of, std::plus(),
                    [](Tile& tile, std::int64_t sum) { tile.sum_of_row = sum; });
    largest = job.merge(sum_of, std::ranges::max);
  });
  bw::SlideHints hints{.windows_at_once = number(3), .machines_per_window = number(4)};
  for (const std::int64_t t : u.chunk_boundaries(0))
    hints.cuts.push_back(job.decomposition().window_of({t, 0, 0}));
  sliding.hints(hints);
  sliding.look_ahead([u](const bw::Box& cells) { u.prefetch(cells); });
  if (words.at(5) == "-") {
    job.run();
    return 0;
  }

  bw::TableOutput<Window> table(words[5]);
  table.column("number", &Window::number);
  table.column("total", &Window::total);
  table.column("rises", &Window::rises);
  table.column("before", &Window::before);
  bw::JoinedWindows windows = sliding.join([](Tile& tile) { return tile.sum; },
                                           [largest](Tile& tile, const bw::Block& block) {
                                             return tile.sum_of_row + block.get(largest);
                                           },
                                           join);
  const auto total = windows.scan(
      [](Window& window) { return window.total; }, 7,
      [flaw](std::int64_t a, std::int64_t b) { return flaw == "subtracts" ? a - b : a + b; },
      [](Window& window, std::int64_t before) { window.before = before; });
  windows.write_table(table, [](Window& window) { return std::vector{window}; });
  job.run([&](bw::Result& result) { result.notes["total"] = result.get(total); });
} catch (...) {
  bw::exit_on_error();
}
