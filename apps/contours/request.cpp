#include "contours/request.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <blockwork/errors.hpp>
#include <blockwork/options.hpp>

#include "arguments/arguments.hpp"
#include "census/input_options.hpp"

namespace contours {
namespace {

using arguments::whole_number;

// The filter's reach must stay short of the antipode.
constexpr double max_reach_km = 10'000;

CLI::Validator between(double least, double most) {
  return arguments::real_number(fmt::format("a number from {} to {}", least, most),
                                [=](double value) { return value >= least && value <= most; });
}

void describe_settings(CLI::App& app, Settings& settings) {
  const auto add = [&](const char* name, auto& value, const char* help, CLI::Validator range) {
    return app.add_option(name, value, help)->capture_default_str()->transform(std::move(range));
  };
  add("--wavelength", settings.wavelength_km, "in km: the filter removes what is larger",
      between(1, max_reach_km));
  add("--filter-order", settings.filter_order, "the filter reaches this many wavelengths",
      whole_number(1, 10));
  add("--step", settings.step_m, "in m: the height between contours", between(1e-6, 100));
  add("--shape-error", settings.max_shape_error_percent,
      "in %: the most by which an eddy may differ from a circle", between(0, 1000));
  add("--min-cells", settings.min_cells, "the fewest cells in an eddy", whole_number(1, INT32_MAX));
  add("--max-cells", settings.max_cells,
      "the most cells in an eddy; raise it on a grid finer than 1/4 degree",
      whole_number(1, INT32_MAX));
  add("--min-amplitude", settings.min_amplitude_steps, "in steps: the least height of an eddy",
      whole_number(0, INT32_MAX));
  add("--points", settings.points, "the points in each stored contour", whole_number(4, 200));
  add("--overlap", settings.min_overlap_percent, "in %: eddies that overlap by more may be linked",
      between(0, 100))
      ->needs("--tracks");
  add("--gap", settings.gap, "the most snapshots in a row in which a track's eddy may be missed",
      whole_number(0, 100))
      ->needs("--tracks");
  add("--min-length", settings.min_length, "keeps the tracks that have this many rows",
      whole_number(1, INT32_MAX))
      ->needs("--tracks");
}

void describe(CLI::App& app, Request& request, std::vector<std::string>& select) {
  app.add_option("FILE", request.files,
                 "NetCDF files or Zarr stores of the sea's height, in order of time. "
                 "A quoted pattern, or @LIST with a name on each line, stands for many")
      ->required();
  app.add_option("-o,--output", request.output,
                 "the files for every eddy of every snapshot, such as 'eddies_{polarity}.nc'");
  app.add_option("--tracks", request.tracks,
                 "the files for the tracks, such as 'tracks_{polarity}.nc'");
  app.add_option("--map", request.map, "a PNG of the last snapshot's outlines; blue is cyclonic");
  app.add_option("--select", select,
                 "only these ranges of coordinates, as in time=2019-02:2019-06,y=-50:-30")
      ->allow_extra_args(false);
  app.add_option("--window", request.window_snapshots,
                 "snapshots at a time; tracks take at least one more than the gap")
      ->transform(whole_number(1, 1024));
  census::add_input_options(app, request.input);
  app.remove_option(app.get_option("--measure-by-index"));
  app.get_option("--ssh")->description("the height of the sea; found if left out");
  app.get_option("--u")
      ->description("the velocity along x, in place of the geostrophic one")
      ->needs("--v");
  app.get_option("--v")->needs("--u");
  app.get_option("--units")->description("those of the height, in place of its own");
  app.get_option("--zero-is-land")->description("a cell whose height is zero is land");
  describe_settings(app, request.settings);
}

void require(bool condition, const std::string& otherwise) {
  if (!condition) throw bw::BadInput(otherwise);
}

}  // namespace

Request Request::parse(const std::vector<std::string>& words) {
  Request request;
  std::vector<std::string> select;
  CLI::App app(
      "Lists the eddies that closed contours of the sea's height outline, and tracks them.",
      "blockwork contours");
  app.footer(bw::RunOptions::help());
  describe(app, request, select);
  arguments::parse(app, words);
  require(request.output || request.tracks,
          "give --output 'eddies_{polarity}.nc', or --tracks 'tracks_{polarity}.nc', or both");
  for (const std::optional<std::string>& path : {request.output, request.tracks}) {
    require(
        !path || path->find("{polarity}") != std::string::npos,
        fmt::format("each polarity gets its own file, so put {{polarity}} in the name '{}', as in "
                    "'eddies_{{polarity}}.nc'",
                    path.value_or("")));
  }
  require(request.output != request.tracks, "--output and --tracks need different names");
  require(!request.map || request.map->ends_with(".png"), "the name of the --map must end in .png");
  const Settings& settings = request.settings;
  require(settings.min_cells <= settings.max_cells, "--min-cells must not be over --max-cells");
  require(settings.filter_order * settings.wavelength_km <= max_reach_km,
          fmt::format("--wavelength times --filter-order must not be over {} km", max_reach_km));
  if (!select.empty())
    request.selection = bw::Selection::parse(fmt::format("{}", fmt::join(select, ",")));
  return request;
}

std::vector<std::string> Request::option_names() {
  Request request;
  std::vector<std::string> select;
  CLI::App app;
  describe(app, request, select);
  return arguments::long_names(app);
}

std::map<std::string, std::string> Request::named_settings() const {
  const auto text = [](auto value) { return fmt::format("{}", value); };
  std::map<std::string, std::string> all{{"wavelength", text(settings.wavelength_km)},
                                         {"filter-order", text(settings.filter_order)},
                                         {"step", text(settings.step_m)},
                                         {"shape-error", text(settings.max_shape_error_percent)},
                                         {"min-cells", text(settings.min_cells)},
                                         {"max-cells", text(settings.max_cells)},
                                         {"min-amplitude", text(settings.min_amplitude_steps)},
                                         {"points", text(settings.points)}};
  if (tracks) {
    all.insert({{"overlap", text(settings.min_overlap_percent)},
                {"gap", text(settings.gap)},
                {"min-length", text(settings.min_length)}});
  }
  return all;
}

}  // namespace contours
