#include "census/output/labels.hpp"

#include <bit>
#include <blockwork/algorithms/connected_components.hpp>
#include <blockwork/errors.hpp>
#include <blockwork/io/healpix.hpp>
#include <cmath>
#include <future>
#include <numeric>

#include "census/kernel.hpp"
#include "census/output/cf_attributes.hpp"

namespace census {
namespace {

std::vector<std::int64_t> indices(std::int64_t first, const Coordinate& axis) {
  if (!axis.places.empty()) return axis.places;
  std::vector<std::int64_t> values(axis.values.size());
  std::iota(values.begin(), values.end(), first + axis.cut_off);
  return values;
}

// Of some whole rows.
void put_in_place(const bw::Array<double>& rows, bool is_healpix, double* all) {
  const auto [lower, upper] = rows.box();
  if (!is_healpix) {
    std::ranges::copy(rows.values(), all + lower[0] * upper[1]);
    return;
  }
  for (std::int64_t j = lower[0]; j < upper[0]; ++j) {
    for (std::int64_t i = 0; i < upper[1]; ++i) all[bw::healpix_index(upper[1], j, i)] = rows(j, i);
  }
}

// The x and y of all cells. Nothing else is written until they are known, so threads share them.
Components<bw::Bytes> compute_coordinates(const bw::CurvilinearGrid& grid, bool is_healpix) {
  constexpr std::int64_t threads = 8;
  constexpr std::int64_t band_rows = 32;
  const std::size_t row_bytes = grid.columns() * sizeof(double);
  Components<bw::Bytes> both{bw::Bytes(grid.rows() * row_bytes),
                             bw::Bytes(grid.rows() * row_bytes)};
  const auto compute = [&](std::int64_t thread) {
    for (std::int64_t j = thread * band_rows; j < grid.rows(); j += threads * band_rows) {
      const bw::Box band{{j, 0}, {std::min(j + band_rows, grid.rows()), grid.columns()}};
      for (const bw::Box& part :
           grid.tile_map() != nullptr ? grid.tile_map()->split(band) : std::vector{band}) {
        const auto values = grid.coordinates(part);
        for (const int c : {0, 1})
          put_in_place(values[c], is_healpix, reinterpret_cast<double*>(both[c].data()));
      }
    }
  };
  std::vector<std::future<void>> tasks;
  tasks.reserve(threads);
  for (std::int64_t i = 0; i < threads; ++i)
    tasks.push_back(std::async(std::launch::async, compute, i));
  for (std::future<void>& task : tasks) task.get();
  return both;
}

void add_horizontal_coordinates(bw::FieldOutput& field, const Axes& axes) {
  const bw::Attributes about_x = as_text(horizontal_attributes(axes, x_axis));
  const bw::Attributes about_y = as_text(horizontal_attributes(axes, y_axis));
  if (!axes.curvilinear) {
    field.coordinate("y", {"j"}, axes.y.values, about_y);
    field.coordinate("x", {"i"}, axes.x.values, about_x);
    return;
  }
  const std::shared_future<Components<bw::Bytes>> both =
      std::async(std::launch::deferred, compute_coordinates, *axes.curvilinear, axes.is_healpix);
  using Names = std::vector<std::string>;
  const Names dimensions = axes.is_healpix              ? Names{"cell"}
                           : axes.tile_map() != nullptr ? Names{"tile", "j", "i"}
                                                        : Names{"j", "i"};
  const bw::ElementType type = bw::element_type(bw::DataType::float64);
  field.deferred_coordinate(
      "y", dimensions, type, [both] { return both.get()[1]; }, about_y);
  field.deferred_coordinate(
      "x", dimensions, type, [both] { return both.get()[0]; }, about_x);
}

void add_indices(bw::FieldOutput& field, const Axes& axes) {
  const bw::detail::TileMap* const map = axes.tile_map();
  if (map != nullptr && axes.is_healpix) {
    bw::Attributes about =
        as_text({{"grid_mapping_name", "healpix"}, {"indexing_scheme", "nested"}});
    about["refinement_level"] =
        bw::number_attribute<std::int32_t>({std::countr_zero<std::uint64_t>(map->rows())});
    return field.coordinate("crs", {}, std::vector<std::int32_t>{0}, about);
  }
  std::vector<std::int64_t> rows = indices(0, axes.y);
  if (map != nullptr) {
    field.coordinate("tile", {"tile"}, std::vector(rows.begin(), rows.begin() + map->tiles().count),
                     as_text({{"long_name", "tile of the input's arrays"}}));
    rows.resize(map->rows());
  }
  const std::int64_t first_column = axes.curvilinear ? axes.curvilinear->first_column() : 0;
  field.coordinate("j", {"j"}, rows, as_text({{"long_name", "row of the input's arrays"}}));
  field.coordinate("i", {"i"}, indices(first_column, axes.x),
                   as_text({{"long_name", "column of the input's arrays"}}));
}

// Its values at evenly spaced places, from the first to the last. A census needs none of them, so
// there are none if they cannot be read.
std::vector<double> samples_of(const std::optional<bw::Variable>& axis) try {
  constexpr std::int64_t count = 16;
  if (!axis) return {};
  const bw::Array<double> all = axis->read<double>(axis->box());
  std::vector<double> samples(count);
  for (std::int64_t i = 0; i < count; ++i) {
    samples[i] = all.values()[i * (axis->shape()[0] - 1) / (count - 1)];
    if (!std::isfinite(samples[i])) return {};
  }
  return samples;
} catch (const bw::BadInput&) {
  return {};
}

// bw.open_labels finds the input's axes by these.
bw::Attributes about_file(const Axes& axes) {
  bw::Attributes all = as_text({{"Conventions", "CF-1.9"}, {"source", "blockwork census"}});
  if (axes.input_dimensions.empty() || axes.tile_map() != nullptr) return all;
  for (int axis = 0; const char* name : {"input_time", "input_depth", "input_j", "input_i"}) {
    const std::string& dimension = axes.input_dimensions[axis++];
    if (!dimension.empty()) all[name] = bw::text_attribute(dimension);
  }
  all["input_shape"] =
      bw::number_attribute<std::int64_t>({axes.input_shape[y_axis], axes.input_shape[x_axis]});
  for (int axis = 0; const char* name : {"input_j_samples", "input_i_samples"}) {
    const std::vector<double> samples = samples_of(axes.nominal_axes[axis++]);
    if (!samples.empty()) all[name] = {bw::DataType::float64, "", samples};
  }
  return all;
}

}  // namespace

bw::FieldOutput declare_labels(const std::string& path, const bw::Decomposition& decomposition,
                               const Axes& axes) {
  bw::FieldOutput field(path, decomposition, {"time", "depth", "j", "i"}, about_file(axes));
  if (axes.tile_map() != nullptr)
    axes.is_healpix ? field.along_healpix("cell") : field.along_tiles("tile");
  // Making and syncing a file costs more than compressing half a million labels.
  constexpr std::int64_t zarr_chunk_cells = 1 << 22;
  if (!path.ends_with(".nc")) field.chunk_cells(zarr_chunk_cells);
  bw::Attributes about{{"long_name", bw::text_attribute("id of the cell's eddy in the catalog")},
                       {"_FillValue", bw::number_attribute<std::int64_t>({bw::no_label})}};
  if (axes.is_healpix) about["grid_mapping"] = bw::text_attribute("crs");
  field.variable<std::int64_t>("eddy", about);
  if (!axes.time.values.empty()) {
    field.coordinate("time", {"time"}, axes.time.values, as_text(time_attributes(axes)));
  }
  field.coordinate("depth", {"depth"}, axes.depth.values, as_text(depth_attributes(axes)));
  add_indices(field, axes);
  add_horizontal_coordinates(field, axes);
  return field;
}

}  // namespace census
