#include "tracks/command.hpp"

#include <fmt/format.h>

#include "arguments/arguments.hpp"
#include "tracks/plan.hpp"

namespace tracks {
namespace {

Options parse(const std::vector<std::string>& words) {
  Options options;
  CLI::App app("Sorts a catalog of eddies into trajectories.", "blockwork tracks");
  app.add_option("CATALOG", options.catalog, "from the census: .csv, .parquet, .nc or .zarr")
      ->required();
  app.add_option("-o,--output", options.output, "the NetCDF file to write")->required();
  app.add_option("--min-length", options.min_length, "keeps the tracks seen in this many snapshots")
      ->type_name("SNAPSHOTS")
      ->capture_default_str()
      ->transform(arguments::whole_number(1, INT32_MAX));
  app.add_option("--links", options.links,
                 "the table of `census --links --gap N`; joins tracks across its gaps")
      ->type_name("TABLE")
      ->check([](const std::string& path) { return path.empty() ? "needs a path" : ""; });
  app.add_option("--format", options.format, "cf or py-eddy-tracker")->capture_default_str();
  app.add_option("--polarity", options.polarity, "keeps only cyclonic or anticyclonic tracks");
  app.add_option("--calendar", options.calendar, "that of a CSV's dates, such as noleap");
  app.add_option("--xy-units", options.xy_units, "those of a CSV's x and y on a plane, such as km");
  app.footer(bw::RunOptions::help());
  arguments::parse(app, words);
  return options;
}

}  // namespace

int main(bw::RunOptions run_options) {
  const Options options = parse(run_options.arguments);
  const Plan plan(options, run_options.resources());
  run_options.finish_may_change_outputs = false;
  bw::Job<Part> job(std::move(run_options), {.blocks = plan.part_count(),
                                             .windows = {{.blocks = plan.parts_per_window()}}});
  bw::Rereadable input;
  for (const bw::TableReader& table : plan.inputs()) input = std::move(input) + table.rereadable();
  job.load([] { return Part(); }, input);
  plan.declare(job, std::identity());
  job.name("tracks");
  job.self_contained();
  job.try_run([&](bw::Result& result) {
    result.notes["tracks"] = plan.track_count();
    if (!job.options().json) fmt::print("{} tracks in {}\n", plan.track_count(), options.output);
  });
  return 0;
}

}  // namespace tracks
