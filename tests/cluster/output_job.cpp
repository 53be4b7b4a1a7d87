// Goes through a grid by windows, and in each writes rows to a table and cells to a field. The
// tests know what both must hold (outputs.py).
//
//   output_job TABLE FIELD T,Y,X BLOCKS_Y,BLOCKS_X ROWS [dice | twice | never] [one-off]
//
// A FIELD of "-" leaves it out. One block in three gives ROWS rows in each window. With `dice`,
// what a block writes differs each time that it runs, and the outcome has the sum of all that it
// kept. `twice` and `never` are mistakes in writing the field. With `one-off`, the input is not
// re-readable. While there is a file TABLE.slow, each block takes 50 ms for a window. While
// there is a file TABLE.die, a launcher dies in `finish`.

#include <blockwork/blockwork.hpp>
#include <blockwork/io/field.hpp>
#include <blockwork/io/table.hpp>
#include <csignal>
#include <filesystem>
#include <numeric>
#include <random>
#include <thread>

namespace {

struct Tile {
  std::int64_t roll = 0;  // of this window
  std::int64_t sum_of_rolls = 0;
};

struct Row {
  std::int64_t window;
  std::uint32_t block;
  std::int32_t index;
  std::int64_t roll;
};

bw::TableOutput<Row> declare_table(const std::string& path) {
  bw::TableOutput<Row> table(path, "row", {{"title", bw::text_attribute("rows")}});
  table.column("window", &Row::window);
  table.column("block", &Row::block);
  table.column("index", &Row::index);
  table.column("roll", &Row::roll);
  table.column("third", [](const Row& row) { return row.index / 3.0; },
               {.attributes = {{"units", bw::text_attribute("m")}}});
  return table;
}

bw::FieldOutput declare_field(const std::string& path, const bw::Decomposition& decomposition) {
  bw::FieldOutput field(path, decomposition, {"time", "y", "x"});
  field.variable<std::int64_t>("cell", {{"_FillValue", bw::number_attribute({-1})}});
  field.variable<float>("roll");
  std::vector<double> x(decomposition.grid().cells[2]);
  std::iota(x.begin(), x.end(), 0.5);
  field.coordinate("x", {"x"}, x, {{"units", bw::text_attribute("km")}});
  return field;
}

// Each cell's index in the grid, on ghosts too; and the block's roll.
auto cells_of(Tile& tile, const bw::Block& block) {
  const bw::Box box = block.ghost_bounds();
  const bw::Coords& cells = block.decomposition().grid().cells;
  bw::Array<std::int64_t> indices(box);
  for (std::int64_t t = box.lower[0]; t < box.upper[0]; ++t) {
    for (std::int64_t y = box.lower[1]; y < box.upper[1]; ++y) {
      for (std::int64_t x = box.lower[2]; x < box.upper[2]; ++x) {
        indices(t, y, x) = (t * cells[1] + y) * cells[2] + x;
      }
    }
  }
  return std::tuple(std::move(indices), bw::Array(block.bounds(), static_cast<float>(tile.roll)));
}

std::vector<std::int64_t> numbers_in(const std::string& text) {
  std::vector<std::int64_t> numbers;
  for (std::size_t at = 0; at != std::string::npos; at = text.find(',', at + 1)) {
    numbers.push_back(std::stoll(text.substr(at + (at > 0 ? 1 : 0))));
  }
  return numbers;
}

}  // namespace

int main(int argc, char** argv) try {
  const bw::RunOptions options = bw::RunOptions::parse(argc, argv);
  const std::vector<std::string>& words = options.arguments;
  const std::vector<std::int64_t> cells = numbers_in(words.at(2));
  const std::vector<std::int64_t> blocks = numbers_in(words.at(3));
  const int rows = std::stoi(words.at(4));
  const std::string flaw = words.size() > 5 ? words[5] : "";

  bw::Job<Tile> job(options, {.cells = bw::Coords(cells),
                              .blocks = {cells.at(0), blocks.at(0), blocks.at(1)},
                              .ghost = {0, 1, 1},
                              .windows = bw::Windows{}});
  const bw::TableOutput<Row> table = declare_table(words[0]);
  const bool is_one_off = words.back() == "one-off";
  job.load([](const bw::Block&) { return Tile(); },
           is_one_off ? std::nullopt : std::optional(bw::Rereadable()));
  job.each_window([&] {
    // It carries nothing. A test holds the job up by holding back its envelopes.
    job.exchange<int>(
        bw::Links::adjacent(job.decomposition(), bw::Neighbors::faces),
        [](Tile&, bw::Outbox<int>&) {}, [](Tile&, bw::Inbox<int>&) {});
    job.each([rolls_dice = flaw == "dice", slow = words[0] + ".slow"](Tile& tile) {
      if (std::error_code ignored; std::filesystem::exists(slow, ignored))
        std::this_thread::sleep_for(std::chrono::milliseconds(50));
      tile.roll = rolls_dice ? std::random_device()() % 1000 : 1;
      tile.sum_of_rolls += tile.roll;
    });
    job.write_table(table, [rows](Tile& tile, const bw::Block& block) {
      std::vector<Row> made;
      for (int i = 0; i < rows && (block.id().value + block.window()) % 3 == 0; ++i) {
        made.push_back({block.window(), block.id().value, i, tile.roll});
      }
      return made;
    });
    if (words[1] == "-") return;
    const bw::FieldOutput field = declare_field(words[1], job.decomposition());
    job.repeat(flaw == "twice"   ? 2
               : flaw == "never" ? 0
                                 : 1,
               [&] { job.write_field(field, cells_of); });
  });
  const auto sum = job.merge([](Tile& tile) { return tile.sum_of_rolls; }, std::plus());
  job.name("output job");
  job.self_contained();
  job.run([&](bw::Result& result) {
    if (std::filesystem::exists(words[0] + ".die")) std::raise(SIGKILL);
    result.notes["rows"] = table.row_count();
    result.notes["sum"] = result.get(sum);
  });
} catch (...) {
  bw::detail::exit_on_error();
}
