// The command lines of `blockwork census` and `blockwork synth`. Python gives the same words.

#include "census/census.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <blockwork/detail/long_record.hpp>
#include <blockwork/detail/second_plan.hpp>
#include <blockwork/errors.hpp>
#include <blockwork/io/whole_file.hpp>
#include <charconv>

#include "arguments/arguments.hpp"
#include "census/append/appender.hpp"
#include "census/atlas_options.hpp"
#include "census/input/input.hpp"
#include "census/input/measured.hpp"
#include "census/input/synthetic.hpp"
#include "census/input_options.hpp"
#include "census/output/catalog_table.hpp"
#include "census/output/links_table.hpp"
#include "census/output/map.hpp"
#include "census/output/writers.hpp"
#include "census/plan.hpp"

namespace census {
namespace {

using arguments::whole_number;

constexpr int max_smoothing = 10'000;

void require(bool condition, const std::string& otherwise) {
  if (!condition) throw bw::BadInput(otherwise);
}

// Empty unless `text` holds only whole numbers and separators.
std::vector<std::int64_t> parse_numbers(const std::string& text, char separator) {
  std::vector<std::int64_t> numbers;
  const char* const end = text.data() + text.size();
  for (const char* next = text.data();; ++next) {
    const auto [stop, error] = std::from_chars(next, end, numbers.emplace_back());
    if (error != std::errc() || (stop != end && *stop != separator)) return {};
    if (stop == end) return numbers;
    next = stop;
  }
}

bw::Coords parse_shape(const std::string& text, const char* option) {
  const std::vector<std::int64_t> numbers = parse_numbers(text, ',');
  double product = 1;
  for (const std::int64_t number : numbers) product *= static_cast<double>(number);
  require(numbers.size() == 4 && std::ranges::min(numbers) > 0,
          fmt::format("{} takes four positive numbers T,Z,Y,X, not '{}'", option, text));
  require(std::ranges::max(numbers) <= 1 << 24 && product < 0x1p60,
          fmt::format("{} {} is too large", option, text));
  return bw::Coords(numbers);
}

void add_seed(CLI::App& app, std::uint64_t& seed) {
  app.add_option("--seed", seed, "of the made-up ocean")
      ->capture_default_str()
      ->transform(whole_number(0, UINT64_MAX));
}

struct Request {
  std::vector<std::string> files;
  bw::detail::Urls urls = bw::detail::Urls::patterns;
  std::optional<bw::Dataset> dataset;  // these three are as in Call
  std::string identity;
  std::string python;
  bool is_in_script = true;
  bw::ModelOptions input;
  std::vector<std::string> select;
  std::optional<std::string> synthetic;
  std::uint64_t seed = 1;
  std::optional<std::string> blocks;
  LayoutRequest layout;
  std::string catalog;
  bool append = false;
  // It is off because an eddy across such a fold is then listed twice. Turn it on for a box that
  // was cut from a tripolar grid, if the whole is not at hand (journal/north-fold.md).
  bool fold_is_edge = false;
  std::optional<std::string> labels;
  std::optional<std::string> map;
  Criteria criteria;
  AtlasOptions atlas;

  void describe(CLI::App& app) {
    app.footer(bw::RunOptions::help());
    app.add_option(
        "FILE", files,
        "NetCDF files, Zarr stores or MITgcm's raw files, in order of time; and any grid file. "
        "A quoted pattern, or @LIST with a name on each line, stands for many");
    app.add_option("-o,--output", catalog, "the catalog to write: .csv, .parquet, .nc or .zarr");
    // It is off because a run replaces its outputs. Give it when the record has grown, and the job
    // costs only the new snapshots (journal/appending.md).
    app.add_flag(
        "--append", append,
        "extend the outputs; the files are the whole record, or begin at their last snapshot");
    app.add_flag("--fold-is-edge", fold_is_edge,
                 "take a north fold that the files have only in part for an edge");
    // Labels are off because most runs need only the catalog, and a Zarr store of them added 17% to
    // 26% to a census. Ask for them to work on the eddies' cells (journal/census-labels.md).
    app.add_option("--labels", labels, "a .nc or .zarr file with the id of each cell's eddy");
    app.add_option("--map", map, "a PNG of the last eddies and their tracks; blue is cyclonic");
    app.add_option(
           "--select", select,
           "only these ranges of coordinates, as in time=2019-02:2019-06,depth=0:200,y=-50:-30")
        ->allow_extra_args(false);
    app.add_option("--synthetic", synthetic, "T,Z,Y,X: a made-up ocean in place of files");
    app.add_option("--blocks", blocks,
                   "T,Z,Y,X: how many along each axis of a tile; chosen if left out");
    app.add_option("--window", layout.window_snapshots, "snapshots at a time; chosen if left out")
        ->transform(whole_number(1, INT32_MAX));
    app.add_option("--batch", layout.batch_levels, "levels at a time; chosen if left out")
        ->transform(whole_number(1, INT32_MAX));
    atlas.describe(app, input);
    add_input_options(app, input);
    app.option_defaults()->always_capture_default();
    app.add_option("--smooth", criteria.smooth, "passes of smoothing")
        ->transform(whole_number(0, max_smoothing));
    app.add_option("--min-cells", criteria.min_cells, "smaller eddies are dropped")
        ->transform(whole_number(0, INT64_MAX));
    add_seed(app, seed);
  }

  void parse(const std::vector<std::string>& words, bool needs_output) {
    CLI::App app("Lists every eddy core in every snapshot, and links them into tracks.",
                 "blockwork census");
    describe(app);
    app.get_option("--output")->required(needs_output);
    arguments::parse(app, words);
    require(!catalog.empty() || !needs_output, "--output must end in .csv, .parquet, .nc or .zarr");
    check();
    atlas.set_criteria(criteria);
    if (blocks) layout.blocks = parse_shape(*blocks, "--blocks");
  }

  void check() const {
    require(!append || !catalog.empty(), "--append needs the --output that it is to extend");
    require((files.empty() && !dataset) == synthetic.has_value(),
            "give either input files or --synthetic T,Z,Y,X");
    require(!synthetic || !(input.describes_grid() || input.leading || input.units),
            "--ssh, --x, --stagger, --components, --mask, --leading and --units are for files, not "
            "for --synthetic");
    require(!synthetic || (select.empty() && !append),
            "--select and --append are for files; write them with blockwork synth");
    require(!map || map->ends_with(".png"), "the name of the --map must end in .png");
    for (const std::string& name : input.measure) {
      require(std::ranges::count(input.measure, name) == 1,
              fmt::format("--measure {} is given twice", name));
    }
  }

  std::vector<OutputPaths> paths() const {
    return atlas.paths_for({catalog, labels, atlas.links, map});
  }

  // With the defaults filled in, since those may change from one version to the next.
  bw::Provenance provenance(const Input& opened) const {
    bw::Provenance all{.settings = {{"smooth", std::to_string(criteria.smooth)},
                                    {"min-cells", std::to_string(criteria.min_cells)}},
                       .inputs = files};
    all.settings.merge(atlas_settings(criteria, input));
    if (synthetic) all.settings["seed"] = std::to_string(seed);
    if (!opened.announcements.empty() && !opened.announcements.front().empty()) {
      all.settings["grid"] = opened.announcements.front();
    }
    return all;
  }

  Findings findings() const { return append ? find_outputs(paths()) : Findings(); }

  std::optional<bw::detail::Basis> basis(const Findings& now, const bw::RunOptions& options) const {
    if (!append) return std::nullopt;
    return find_basis(now, paths(), dataset ? std::vector{identity} : files, options);
  }

  bw::Selection selection(Appender& appender) const {
    bw::Selection part;
    if (!select.empty()) part = bw::Selection::parse(fmt::format("{}", fmt::join(select, ",")));
    part.snapshots_to_skip = std::bind_front(&Appender::snapshots_to_skip, &appender);
    return part;
  }

  Input open(Headers headers, Appender& appender) const {
    // A presumed date is verified only as its file is read, and an append skips the earlier files.
    if (appender.extends_a_record()) headers = Headers::all;
    if (!synthetic) {
      Input opened = dataset ? open_dataset(*dataset, input, selection(appender))
                             : open_input(files, input, headers, selection(appender), urls);
      appender.accept_input(*opened.source, identity);
      return opened;
    }
    Input made{make_synthetic(parse_shape(*synthetic, "--synthetic"), seed), input.zero_is_land};
    made.source->measured = measured_velocities(input.measure);
    return made;
  }
};

Outputs declare_outputs(const OutputPaths& paths, const CensusConfig& config,
                        const std::optional<Python>& python, const Appender& appender) {
  Source& source = config.source;
  Outputs outputs{.labels = paths.labels, .has_dates_as_text = appender.has_dates_as_text()};
  if (paths.catalog.empty()) {
    outputs.catalog = declare_catalog(source.axes(), source.measured);
  } else {
    outputs.catalog = declare_catalog(paths.catalog, source.axes(), source.measured,
                                      appender.first_snapshot(), outputs.has_dates_as_text);
  }
  if (paths.links) outputs.links = declare_links(*paths.links);
  if (paths.map && python) {
    outputs.map = declare_map(*paths.map, *python, source, config.criteria.zero_is_land);
  }
  return outputs;
}

// One plan for a request, with all that its callbacks refer to.
class PlannedCensus : public Census {
 public:
  PlannedCensus(Request request, const bw::RunOptions& options, Headers headers,
                const Findings& now)
      : request_(std::move(request)),
        paths_(request_.paths()),
        python_(request_.map ? std::optional(Python::with_matplotlib(request_.python))
                             : std::nullopt),
        basis_(request_.basis(now, options)),
        appender_(basis_, paths_, request_.criteria, request_.input, request_.is_in_script),
        input_(request_.open(options.check ? Headers::all : headers, appender_)),
        config_(configure(options)) {
    const auto& grid = input_.source->axes().curvilinear;
    require(request_.fold_is_edge || !grid || !grid->has_fold_as_edge(),
            "eddies can be followed across this grid's north fold only if the files have all of "
            "its columns and its last rows, as (y, x) and from south to north; to list such an "
            "eddy once on each "
            "side, give --fold-is-edge");
    const Layout& layout = config_.layout;
    if (layout.stages.single) input_.source->offer_margin(layout.stages.ghost_width);
    for (const OutputPaths& one : paths_) {
      outputs_.push_back(declare_outputs(one, config_, python_, appender_));
      if (request_.synthetic || one.catalog.empty()) continue;
      appender_.prepare(outputs_.back(), outputs_.size() - 1, input_);
    }
    appender_.refuse_existing_part(now, options);
    plan_ = declare_plan(config_, outputs_, basis_);
  }

  const bw::detail::Plan& plan() const override { return *plan_.steps; }

  void complete(bw::RunOptions& options) const override {
    const Layout& layout = config_.layout;
    std::ranges::copy(input_.announcements, std::back_inserter(options.announcements));
    if (request_.append) options.announcements.push_back(appender_.announcement());
    if (!layout.warning.empty()) options.announcements.push_back(layout.warning);
    // Computed cells may come from any number of files, of which the layout knows nothing.
    if (!options.read_cache_mb && !input_.source->pays_for_each_read())
      options.read_cache_mb = layout.cache_megabytes;
    options.finish_may_change_outputs = false;
  }

  void finish(bw::Result& result) const override {
    std::int64_t eddies = 0;
    for (const Catalog& one : catalogs(result)) eddies += one.row_count;
    result.notes["eddies"] = eddies;
    bw::Coords blocks = config_.layout.grid.blocks;
    if (const auto& tiles = config_.layout.grid.tiles)
      blocks[y_axis] /= tiles->count;  // as --blocks
    result.notes["blocks"] = fmt::format("{}", fmt::join(blocks, ","));
    result.notes["windows"] = bw::Decomposition(config_.layout.grid).window_count();
    if (!request_.catalog.empty()) result.notes["catalog"] = request_.catalog;
    if (request_.atlas.links) result.notes["links"] = *request_.atlas.links;
    if (request_.labels) result.notes["labels"] = *request_.labels;
  }

  std::vector<Catalog> catalogs(const bw::Result& result) const override {
    return plan_.catalogs(result);
  }

  void refuse_if_extended(const bw::RunOptions& options) const override {
    appender_.refuse_if_extended(options);
  }

 private:
  CensusConfig configure(const bw::RunOptions& options) const {
    if (request_.map) check_room_for_map(input_.source->axes(), options.resources());
    Criteria criteria = request_.criteria;
    criteria.zero_is_land = input_.zero_is_land;
    return {*input_.source, criteria,
            choose_layout(*input_.source, criteria, request_.layout, options.resources()),
            request_.provenance(input_)};
  }

  Request request_;
  std::vector<OutputPaths> paths_;
  std::optional<Python> python_;
  std::optional<bw::detail::Basis> basis_;
  Appender appender_;
  Input input_;
  CensusConfig config_;
  std::vector<Outputs> outputs_;
  DeclaredPlan plan_;
};

// An append reads its catalog as it plans, and another machine or job may publish meanwhile.
std::unique_ptr<Census> make_plan(const Request& request, const bw::RunOptions& options,
                                  Headers headers) {
  for (Findings now = request.findings();;) {
    try {
      return std::make_unique<PlannedCensus>(request, options, headers, now);
    } catch (const bw::BadInput&) {
      const bw::Bytes before = bw::to_bytes(std::exchange(now, request.findings()));
      if (bw::to_bytes(now) == before) throw;
    }
  }
}

void run(const Request& request, bw::RunOptions options, Headers headers) {
  const std::unique_ptr<const Census> census = make_plan(request, options, headers);
  census->complete(options);
  const bw::detail::Running running(census->plan());
  bw::detail::launch(census->plan(), options, std::bind_front(&Census::finish, census.get()));
  census->refuse_if_extended(options);
}

}  // namespace

std::unique_ptr<Census> Census::declare(const Call& call, const bw::RunOptions& options) {
  Request request;
  request.urls = bw::detail::Urls::names;
  request.dataset = call.dataset;
  request.identity = call.identity;
  request.python = call.python;
  request.parse(call.words, /*needs_output=*/false);
  return make_plan(request, options, call.reads_all_headers ? Headers::all : Headers::few);
}

std::vector<std::string> Census::option_names() {
  Request request;
  CLI::App app;
  request.describe(app);
  return arguments::long_names(app);
}

int main(bw::RunOptions options) {
  Request request;
  request.parse(options.arguments, /*needs_output=*/true);
  request.files = bw::detail::expand_arguments(request.files);
  request.is_in_script = bw::detail::is_in_batch_script();
  const bw::detail::SecondPlan second([&request, options] { run(request, options, Headers::all); });
  run(request, std::move(options), Headers::few);
  return 0;
}

int synth_main(const std::vector<std::string>& words) {
  std::string size;
  std::string output;
  std::uint64_t seed = 1;
  std::optional<std::string> snapshots;
  CLI::App app("Writes the ocean of `blockwork census --synthetic` as NetCDF.", "blockwork synth");
  app.add_option("SIZE", size, "T,Z,Y,X: cells along each axis")->required();
  app.add_option("-o,--output", output, "the file to write")->required();
  add_seed(app, seed);
  app.add_option("--snapshots", snapshots, "A:B: only those from A up to, but not including, B");
  std::string grid = "rectilinear";
  app.add_option("--grid", grid, "rectilinear, or curvilinear: a C-grid around a displaced pole")
      ->capture_default_str()
      ->check(CLI::IsMember({"rectilinear", "curvilinear"}));
  arguments::parse(app, words);

  const bw::Coords shape = parse_shape(size, "synth");
  const std::int64_t count = shape[time_axis];
  const std::vector<std::int64_t> range =
      snapshots ? parse_numbers(*snapshots, ':') : std::vector<std::int64_t>{0, count};
  require(range.size() == 2 && 0 <= range[0] && range[0] < range[1] && range[1] <= count,
          fmt::format("--snapshots takes A:B with 0 <= A < B <= {}", count));
  bw::WholeFile(output, {}, "synth").write([&](const std::string& path) {
    write_field(*make_synthetic(shape, seed),
                grid == "curvilinear" ? SynthGrid::curvilinear : SynthGrid::rectilinear, range[0],
                range[1], path);
  });
  return 0;
}

}  // namespace census
