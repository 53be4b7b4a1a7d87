#pragma once

// Recognises the grid of an ocean model from its files, by the rules of docs/spec/grids.md: which
// variables are the velocities, where they lie on the cells, where they point, and where the cells
// are. Link with Blockwork::grids.
//
//   const bw::ModelGrid model = bw::find_model_grid(bw::Dataset(files));
//   bw::Job<Tile> job(argc, argv, bw::Grid{.cells = model.axes.shape(), .blocks = {8, 1, 4, 4}});
//   job.load([=](const bw::Block& block) { return Tile{model.velocities(block.bounds())}; },
//            model.rereadable);
//
// The messages of refusals name each option as the census's command does, such as --stagger.

#include <blockwork/grids/curvilinear.hpp>
#include <blockwork/grids/selection.hpp>
#include <blockwork/grids/staggering.hpp>
#include <blockwork/io/dataset.hpp>
#include <functional>
#include <numbers>
#include <optional>
#include <string>
#include <vector>

namespace bw {

// Where u and v point.
enum class Orientation : std::uint8_t {
  grid,             // toward rising columns and rows
  east,             // and north; on a plane, along x and y
  falling_rows,     // as `grid`, but v points toward falling rows, as in MPI-ESM's CMIP6 files
  falling_columns,  // as `grid`, but u points toward falling columns
};

// What an axis beside y and x counts, if the files do not say.
enum class LeadingAxis : std::uint8_t { time, depth };

// What is known about a model's files. What is left out is found from them.
struct ModelOptions {
  std::optional<std::string> u;  // the velocity along x, or along the last axis of 2-D coordinates
  std::optional<std::string> v;
  std::optional<std::string> x;  // the cells' coordinates, both 1-D or both 2-D
  std::optional<std::string> y;
  std::optional<std::string> mask;  // land is where this is missing or below 0.01
  std::optional<std::string> ssh;   // a height of the sea, in place of u and v
  std::optional<Stagger> stagger;
  std::optional<Orientation> components;
  std::optional<LeadingAxis> leading;
  std::optional<std::string> units;    // of the velocities or the height, in place of their own
  std::vector<std::string> measure{};  // other variables on the cells, for ModelGrid::measured
  // Finds the coast in files that store land as 0; it is not a gain in speed. It is off because
  // still water is 0 too. Turn it on if land is neither missing nor given by a mask. No journal
  // entry weighs it; journal/one-route.md has a case, and docs/spec/census.md the definition.
  bool zero_is_land = false;
  bool ignore_dates = false;  // see JoinOptions
  // Stops looking for land that xarray has written as a number, and so admits clipped velocities,
  // which look the same. It is off because such land would be taken for water. Turn it on if all
  // land is missing or masked (journal/reading-what-a-file-says.md). In the census it also admits
  // speeds above 500 m/s, and heights beyond 500 m (journal/input-that-is-no-sea.md).
  bool land_is_marked = false;

  // Takes each value of a measured variable for the cell that has its indices. It is off because a
  // variable on faces or corners would be half a cell out of place. Turn it on for one that lies on
  // the cells without saying so, or if that is near enough (journal/reviews/eddy-atlas.md).
  bool measure_by_index = false;

  // For whoever opens the Dataset: see OutsideValidRange. Neither is a gain in speed. They are off
  // because a file whose values contradict its range does not say which is wrong. Turn on the first
  // if the range is, and the second if the values are (journal/a-contradicted-valid-range.md).
  bool ignore_valid_range = false;
  bool apply_valid_range = false;

  // Leaves the checks that would fetch cells from a store in ModelGrid::cell_checks. Otherwise
  // every machine fetches the first plane's chunks for itself, which can double a job's bytes. It
  // is off because nothing is checked unless the job calls them. Turn it on in a job that does
  // (journal/fetching-once.md).
  bool leaves_checks_to_job = false;

  OutsideValidRange outside_valid_range() const {
    if (ignore_valid_range) return OutsideValidRange::kept;
    return apply_valid_range ? OutsideValidRange::missing : OutsideValidRange::refused;
  }
  // With any of these, even a plain grid is read as a model's.
  bool describes_grid() const { return ssh || x || stagger || components || mask; }
};

// Along the equator.
inline constexpr double metres_per_degree = 6'371'000.0 * std::numbers::pi / 180;

// The values along one axis.
struct Coordinate1D {
  std::vector<double> values;
  std::string units;
  double metres = 1;  // in one unit of x or y; of a degree, along the equator
  // The place of each cell along the files' axis, if that is not its own index. A sorted box across
  // the seam begins in the middle of it. A hole gets one cell of land, whose place is `in_hole`.
  std::vector<std::int64_t> places{};
  static constexpr std::int64_t in_hole = -1;
  // How many cells of the files a Selection has cut off before the first of the variables.
  std::int64_t cut_off = 0;

  // Of any index, such as that of a face beyond the last cell.
  std::int64_t place_of(std::int64_t cell) const {
    if (places.empty()) return cell;
    return cell >= 0 && cell < std::ssize(places) ? places[cell] : in_hole;
  }
};

// A box of a variable, whose cell (j, i) is the cell (j + row_shift, i + column_shift) of the grid.
struct StoredPart {
  Box box;
  std::int64_t row_shift = 0;
  std::int64_t column_shift = 0;

  // Turns a filter of the grid's cells, which must outlive the result, into one of the variable's.
  Variable::CellFilter as_stored(const Variable::CellFilter& filter) const;
};

// Where a model's cells are. There are always four axes: one that the files lack has a single cell.
struct ModelAxes {
  enum Axis : int { time_axis, depth_axis, y_axis, x_axis };

  std::int64_t snapshots = 0;
  Coordinate1D time;  // has no values unless every snapshot has one
  Coordinate1D depth{.values = {0}};
  Coordinate1D y;
  Coordinate1D x;
  std::string calendar;
  std::vector<double> time_errors{};    // by how much rounding may have changed each time, if known
  bool has_converted_times = false;     // whether the files count them in different units
  std::vector<std::int64_t> time_gaps;  // the snapshots before which tracks end: see gaps_in_time
  // For each snapshot, as in 2019-02-23T00:00:00. There are none unless the input has a calendar.
  std::vector<std::string> dates;
  bool spherical = false;
  bool x_is_closed = false;  // whether 1-D longitudes go once around the globe
  // -180 or 0, if the files' longitudes wrap there, while those of `x` go on by 360.
  std::optional<double> least_longitude;
  // With 2-D coordinates, the values of `x` and `y` above only count the columns and rows.
  std::optional<CurvilinearGrid> curvilinear;
  bool is_healpix = false;  // whose twelve tiles the files keep along one axis, in nested order
  std::vector<double> middle_row{};  // its x, y and any rotation, which tell such grids apart
  // As the files have them, before anything is left out. An axis that they lack has no name.
  std::vector<std::string> input_dimensions{};
  Coords input_shape{};
  // With 2-D coordinates: the variables that are named as the dimensions y and x, if there are any.
  std::array<std::optional<Variable>, 2> nominal_axes{};

  Coords shape() const;
  bool periodic() const { return curvilinear ? curvilinear->periodic() : x_is_closed; }  // in x
  std::optional<Fold> fold() const { return curvilinear ? curvilinear->fold() : std::nullopt; }
  // For Grid::tiles. The axis y then has the rows of all tiles: see tiles.hpp.
  std::optional<Tiles> tiles() const {
    return tile_map() != nullptr ? std::optional(tile_map()->tiles()) : std::nullopt;
  }
  const detail::TileMap* tile_map() const {
    return curvilinear ? curvilinear->tile_map() : nullptr;
  }
  // Where a field or the mask has the values of a box, which may reach outside the grid. Columns
  // wrap if it is periodic, and what the variable lacks is left out.
  std::vector<StoredPart> stored_parts(const Variable& variable, const Box& cells) const;
};

// A model's variable on the axes (time, depth, y, x), joined over the files that have it, and
// without any columns that repeat others at the seam. See ModelAxes::stored_parts for its cells.
struct ModelField {
  std::string name;
  Variable values;
  // From its units to metres, or to metres per second. It is negative if the component points
  // toward falling indices.
  float scale = 1;
  // xarray has written or computed it, so land that its model did not mark may now be a number.
  bool may_have_lost_land = false;
};

// Looks at cells of the first snapshot, and throws BadInput if they show that something was lost.
using CellCheck = std::function<void()>;

// What the files were taken to hold: all that is needed to make east and north velocities on cells.
// It outlives its Dataset.
struct ModelGrid {
  // u and v share their 1-D coordinates, as in docs/spec/census.md, and their values can be used as
  // they lie: in metres per second, in rows along x, and without a mask or a hole.
  bool is_plain = false;
  // Whether each row of cells is a row of the files: not if they have x before y, or a hole.
  bool has_stored_rows = true;
  ModelAxes axes;
  std::vector<ModelField> fields;               // u and v; or the height of the sea alone
  std::optional<Variable> mask;                 // on (1, depth or 1, y, x)
  std::array<std::string, 2> coordinate_names;  // of the variables that gave x and y
  // Those of ModelOptions::measure, on (time, depth or 1, y, x) and in their own units.
  std::vector<ModelField> measured{};
  Stagger stagger = Stagger::none;
  Orientation components = Orientation::east;
  bool zero_is_land = false;
  bool land_is_marked = false;
  Rereadable rereadable;              // for Job::load
  std::string summary;                // one line for the user, on what was chosen
  std::vector<std::string> warnings;  // more of them, as on a gap in the dates
  // See ModelOptions::leaves_checks_to_job. If a block calls them before the blocks of its window
  // have read their cells, a store sends the chunks only once.
  std::vector<CellCheck> cell_checks{};

  // The eastward and northward velocities (on a plane, along x and y) of a box of the four axes,
  // with the bits that the census starts from. Both are NaN on land. The box may reach outside the
  // grid, as ghost bounds do: columns then wrap if the grid is periodic, a point that repeats a
  // cell across the north fold has that cell's values, and all else outside is NaN. On
  // tiles, a box means what it does to a CurvilinearGrid. Throws
  // std::invalid_argument if the model has heights, and passes on what reading throws. Throws
  // BadInput for a fill value that xarray has written as a number.
  std::array<Array<float>, 2> velocities(const Box& cells) const;

  bool is_along_grid() const { return components != Orientation::east; }
  bool has_heights() const { return fields.size() == 1; }
  // The cells or faces of a field that a box of cells is made from. They may lie outside the grid.
  Box cells_read(std::size_t field, Box box) const;
  // For such a box of a field's cells or faces: which are not on land by the mask or for want of a
  // position. It reads those only when it is first asked, and must not outlive this model.
  Variable::CellFilter sea_filter(std::size_t field, const Box& box) const;
  // The same for the mask itself, whose other values are land whether or not they are missing.
  static bool is_sea_in_mask(const Coords& /*cell*/, double value) { return value >= 0.01; }
};

// Reads headers and a sample of the coordinates, and no velocities. Call it before the job runs.
// With a selection, it is the grid of files that were cut to that. Throws BadInput, with the file,
// the reason and the remedy.
ModelGrid find_model_grid(const Dataset& dataset, const ModelOptions& options = {},
                          const Selection& selection = {});

}  // namespace bw
