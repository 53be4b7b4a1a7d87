#include "census/input_options.hpp"

namespace census {

void add_input_options(CLI::App& app, bw::ModelOptions& input) {
  app.add_option("--u", input.u,
                 "the velocity along x; found by its name or its standard_name if left out");
  app.add_option("--v", input.v, "the velocity along y");
  app.add_option("--ssh", input.ssh,
                 "a sea-surface height, whose geostrophic flow replaces u and v");
  CLI::Option* x = app.add_option("--x", input.x, "the cells' longitudes or x; found if left out");
  CLI::Option* y = app.add_option("--y", input.y, "the cells' latitudes or y");
  x->needs(y);
  y->needs(x);
  const auto add_choice = [&]<class T>(const char* name, std::optional<T>& value,
                                       const std::map<std::string, T>& choices, const char* help) {
    const auto choose = [&value, choices](const std::string& word) { value = choices.at(word); };
    app.add_option_function<std::string>(name, choose, help)->check(CLI::IsMember(choices));
  };
  using bw::Orientation;
  using enum bw::Stagger;
  add_choice("--stagger", input.stagger, {{"none", none}, {"after", after}, {"before", before}},
             "u and v lie at their cell, or on the faces after or before it; found if left out");
  add_choice("--components", input.components,
             {{"grid", Orientation::grid},
              {"east", Orientation::east},
              {"falling-rows", Orientation::falling_rows},
              {"falling-columns", Orientation::falling_columns}},
             "u and v point along the grid, or east and north, or one of them against the grid; "
             "found if left out");
  add_choice("--leading", input.leading,
             {{"time", bw::LeadingAxis::time}, {"depth", bw::LeadingAxis::depth}},
             "what an axis beside y and x counts, if the files do not say");
  app.add_option("--units", input.units, "those of u and v or the height, in place of their own");
  app.add_option("--mask", input.mask, "a variable that is missing or 0 on land");
  // ModelOptions and JoinOptions say why these are off, and when to give them.
  app.add_flag("--zero-is-land", input.zero_is_land, "a cell where u and v are zero is land");
  app.add_flag(
      "--land-is-marked", input.land_is_marked,
      "all land is missing or masked, so patches of one value are water, as are values past 500");
  app.add_flag("--measure-by-index", input.measure_by_index,
               "a measured value counts for the cell that has its indices, wherever it lies");
  app.add_flag("--ignore-dates", input.ignore_dates,
               "take the snapshots as given, although their dates fall, repeat or differ");
  app.add_flag("--ignore-valid-range", input.ignore_valid_range,
               "use the values outside a variable's valid_range, as xarray does");
  app.add_flag("--apply-valid-range", input.apply_valid_range,
               "take those values as missing, as netCDF4 does")
      ->excludes("--ignore-valid-range");
}

}  // namespace census
