// An analysis of one's own that reads NetCDF and writes a field: the depth of the ocean's mixed
// layer, at which the water is first 0.2 degrees colder than at the top. A step of the library
// finds its quantiles. It writes mixed_layer_depth.nc, and draws mixed_layer_depth.png.
//
//   mixed_layer_depth ocean.nc --machines 4      the file has temp(depth, lat, lon) and those axes
//   mixed_layer_depth                            makes up such a file, and checks the answer
#include <png.h>

#include <blockwork/algorithms/statistics.hpp>
#include <blockwork/blockwork.hpp>
#include <blockwork/io/dataset.hpp>
#include <blockwork/io/field.hpp>
#include <blockwork/io/grid_like.hpp>
#include <cmath>
#include <cstdio>
#include <filesystem>

namespace {

constexpr float colder_by = 0.2F;
const std::string output_path = "mixed_layer_depth.nc";

struct Tile {
  bw::Array<float> depth;  // NaN on land, and where the water is mixed down to the floor
};

std::vector<double> axis_of(const bw::Dataset& data, const std::string& name) {
  const bw::Variable axis = data.variable(name);
  const bw::Array<double> cells = axis.read<double>(axis.box());
  return {cells.values().begin(), cells.values().end()};
}

// A block is a piece of the map, and reads the columns of water beneath it.
Tile mixed_layer_of(const bw::Variable& temp, const std::vector<double>& levels, bw::Box box) {
  Tile tile{bw::Array<float>(box, NAN)};
  box.upper[0] = std::ssize(levels);
  const bw::Array<float> water = temp.read(box);
  for (auto y = box.lower[1]; y < box.upper[1]; ++y) {
    for (auto x = box.lower[2]; x < box.upper[2]; ++x) {
      const float limit = water(0, y, x) - colder_by;
      for (int z = 1; z < box.upper[0] && std::isnan(tile.depth(0, y, x)); ++z) {
        const float above = water(z - 1, y, x), below = water(z, y, x);
        if (below <= limit) {
          tile.depth(0, y, x) =
              std::lerp(levels[z - 1], levels[z], (above - limit) / (above - below));
        }
      }
    }
  }
  return tile;
}

// Returns the depths below which 2%, 50% and 98% of the map's values lie.
std::vector<double> analyse(const std::string& path, const bw::RunOptions& options) {
  const bw::Dataset data({path});
  const bw::Variable temp = data.variable("temp").with_dimensions({"depth", "lat", "lon"});
  const std::vector<double> levels = axis_of(data, "depth");
  bw::Box top = temp.box();
  top.upper[0] = 1;

  bw::Job<Tile> job(options, bw::grid_like(temp.slice(top), options.resources()));
  job.name("mixed layer depth");
  job.load([=](const bw::Block& block) { return mixed_layer_of(temp, levels, block.bounds()); },
           data.rereadable());
  bw::FieldOutput output(output_path, job.decomposition(), {"", "lat", "lon"});
  output.variable<float>("mld", {{"units", bw::text_attribute("m")}});
  for (const char* name : {"lat", "lon"}) output.coordinate(name, {name}, axis_of(data, name));
  job.write_field(output, [](Tile& tile) -> const bw::Array<float>& { return tile.depth; });
  const auto quantiles = bw::quantile(job, &Tile::depth, {0.02, 0.5, 0.98});
  job.self_contained();  // The callbacks use only the declared input, so it resumes unasked.
  return job.run().get(quantiles).values();
}

// The made-up ocean is evenly warm down to this depth, and then cools steadily. It has an island.
constexpr double cooling_per_meter = 0.02;
double thermocline_at(double y, double x) {
  if (std::hypot(y - 170, x - 150) < 30) return NAN;
  const double eddies = std::sin(x / 13 + std::sin(y / 17)) * std::cos(y / 11);
  return 40 +
         130 * std::exp(-std::pow((y - 80 - 25 * std::sin(x / 70)) / 45, 2)) * (1 + eddies / 4);
}

std::vector<double> evenly_spaced(std::int64_t count, double first, double step) {
  std::vector<double> values(count);
  for (std::int64_t i = 0; i < count; ++i) values[i] = first + step * static_cast<double>(i);
  return values;
}

void write_ocean(const std::string& path) {
  const std::vector<double> levels = evenly_spaced(48, 0, 5);
  bw::Job<bw::Array<float>> job({.processes = 2}, {.cells = {48, 240, 640}, .blocks = {1, 4, 4}});
  job.name("test data");
  const auto make = [=](const bw::Block& block) {
    bw::Array<float> temp(block.bounds());
    const auto [lower, upper] = block.bounds();
    for (auto y = lower[1]; y < upper[1]; ++y) {
      for (auto x = lower[2]; x < upper[2]; ++x) {
        const double thermocline = thermocline_at(y, x);
        for (int z = 0; z < upper[0]; ++z) {
          temp(z, y, x) = 15 - cooling_per_meter * std::max(levels[z] - thermocline, 0.0);
        }
      }
    }
    return temp;
  };
  job.load(make, bw::Rereadable{});
  bw::FieldOutput file(path, job.decomposition(), {"depth", "lat", "lon"});
  file.variable<float>("temp");
  file.coordinate("depth", {"depth"}, levels);
  file.coordinate("lat", {"lat"}, evenly_spaced(240, -70, 0.25));
  file.coordinate("lon", {"lon"}, evenly_spaced(640, 0, 0.25));
  job.write_field(
      file, [](bw::Array<float> & temp) -> const auto& { return temp; });
  job.self_contained();
  job.run();
}

void check(const bw::Array<float>& map) {
  for (int y = 0; y < map.box().upper[0]; ++y) {
    for (int x = 0; x < map.box().upper[1]; ++x) {
      const double exact = thermocline_at(y, x) + colder_by / cooling_per_meter;
      const bool agrees =
          std::isnan(exact) ? std::isnan(map(y, x)) : std::abs(map(y, x) - exact) < 0.01;
      if (!agrees) throw std::runtime_error("a depth differs from the exact one");
    }
  }
}

// From pale where it is shallow to dark blue where it is deep, with north at the top.
void draw(const bw::Array<float>& map, double shallow, double deep) {
  const bw::Coords shape = map.box().shape();
  std::vector<png_byte> bytes;
  for (auto y = shape[0] - 1; y >= 0; --y) {
    for (int x = 0; x < shape[1]; ++x) {
      const double share = std::clamp((map(y, x) - shallow) / (deep - shallow), 0.0, 1.0);
      for (const auto& [pale, dark] : {std::pair(235, 8), {246, 40}, {250, 110}}) {
        bytes.push_back(std::isnan(share) ? 140 : std::lround(std::lerp(pale, dark, share)));
      }
    }
  }
  png_image png{.version = PNG_IMAGE_VERSION,
                .width = static_cast<png_uint_32>(shape[1]),
                .height = static_cast<png_uint_32>(shape[0]),
                .format = PNG_FORMAT_RGB};
  if (png_image_write_to_file(&png, "mixed_layer_depth.png", 0, bytes.data(), 0, nullptr) == 0) {
    throw std::runtime_error(png.message);
  }
}

}  // namespace

int main(int argc, char** argv) try {
  const bw::RunOptions options = bw::RunOptions::parse(argc, argv);
  const bool is_made_up = options.arguments.empty();
  const std::string input = is_made_up ? "made_up_ocean.nc" : options.arguments[0];
  // A resume must find its input as it was.
  if (is_made_up && !std::filesystem::exists(input)) write_ocean(input);
  const std::vector<double> quantiles = analyse(input, options);
  std::fprintf(stderr, "the median depth of the mixed layer is %.1f m\n", quantiles[1]);

  const bw::Variable written = bw::open({output_path}, "mld");
  const bw::Array<float> map = written.read(written.box());
  if (is_made_up) check(map);
  draw(map, quantiles[0], quantiles[2]);
} catch (...) {
  bw::exit_on_error();
}
