// The atlas as a job that slides through time. A block is one whole snapshot, so that no value can
// depend on how the work is divided. With tracks, a window is long enough that every eddy which one
// of its own may be linked to lies in it or in the window before.

#include <blockwork/sliding.hpp>
#include <deque>

#include "contours/atlas.hpp"
#include "contours/atlas_file.hpp"
#include "contours/input.hpp"
#include "contours/map.hpp"

namespace contours {
namespace {

constexpr std::int64_t cells_per_eddy = 100;  // It is 200 or more in altimetry's maps.

struct Snapshot {
  ByPolarity<Sighting> sightings;
  Input::Survey survey;
  std::vector<Scene> scenes{};  // The last snapshot has one, if there is to be a map.
};

// What the scan knows of some consecutive windows. Only one that begins at the first snapshot can
// link eddies, so the others keep their candidates until they are added to such a one.
struct Progress {
  bool is_from_start = false;
  ByPolarity<Tracker> trackers{};
  ByPolarity<std::vector<Candidates>> waiting{};
  std::int64_t eddy_count = 0;
  Input::Survey survey{};
};

struct Window {
  ByPolarity<std::vector<Sighting>> sightings;
  Progress own;
  std::vector<Scene> scenes;
};

using Seam = ByPolarity<Outlines>;

std::string path_for(std::string path, const char* polarity) {
  constexpr std::string_view mark = "{polarity}";
  for (std::size_t at = 0; (at = path.find(mark)) != std::string::npos;)
    path.replace(at, mark.size(), polarity);
  return path;
}

class Plan final : public Atlas {
 public:
  Plan(const Request& request, const bw::Dataset& dataset, bw::RunOptions options)
      : settings_(request.settings),
        has_tracks_(request.tracks.has_value()),
        input_(dataset, request.input, request.selection),
        clock_(clock_for(input_, request)),
        window_snapshots_(
            std::min(std::max(request.window_snapshots, has_tracks_ ? settings_.gap + 1 : 1),
                     snapshot_count())),
        job_(completed(std::move(options), request),
             {.blocks = snapshot_count(), .windows = {{.blocks = window_snapshots_}}}) {
    for (const auto& [name, value] : request.named_settings()) job_.record_setting(name, value);
    job_.record_setting("input", input_.announcements().front());
    for (const std::string& file : request.files) job_.record_input(file);
    job_.self_contained();
    job_.block_memory(Detector::bytes_per_cell * cell_count());
    job_.load([] { return Found(); }, input_.rereadable());
    bw::JoinedWindows<Window> windows = slide();
    totals_ =
        windows.scan([](Window& window) { return window.own; }, {.is_from_start = true},
                     [this](Progress& earlier, const Progress& later) { add(earlier, later); },
                     [this](Window& window, Progress& before, const bw::Block& block) {
                       link(window, before, block);
                     });
    if (request.output) write(windows, *request.output, AtlasFile::Kind::eddies);
    if (request.tracks) write(windows, *request.tracks, AtlasFile::Kind::tracks);
    if (!request.map) return;
    map_.emplace(*request.map, job_.provenance(), request.python);
    scenes_ = windows.gather([](const Window& window) { return window.scenes; });
  }

  bw::Job<Found>& job() override { return job_; }

  void finish(bw::Result& result) const override {
    if (map_) {
      const std::vector<std::string>& dates = input_.axes().dates;
      map_->draw(result.get(scenes_).at(0), input_.lattice(),
                 dates.empty() ? "snapshot " + std::to_string(snapshot_count() - 1) : dates.back());
    }
    result.notes["eddies"] = result.get(totals_).eddy_count;
    if (has_tracks_)
      result.notes["tracks"] = track_files_[0].track_count() + track_files_[1].track_count();
  }

 private:
  std::int64_t snapshot_count() const { return input_.axes().snapshots; }
  std::int64_t cell_count() const {
    return std::int64_t{input_.lattice().rows} * input_.lattice().columns;
  }

  static Clock clock_for(const Input& input, const Request& request) {
    Clock clock(input.axes());
    if (request.tracks)
      clock.count_ticks(input.axes(), request.settings.gap, request.input.ignore_dates);
    return clock;
  }

  bw::RunOptions completed(bw::RunOptions options, const Request& request) const {
    std::vector<std::string>& lines = options.announcements;
    std::ranges::copy(input_.announcements(), std::back_inserter(lines));
    // The readers' warnings of gaps say what the census would do, which holds here only for tracks
    // that do not go by dates.
    if (!has_tracks_ || (clock_.has_dates() && !request.input.ignore_dates))
      std::erase_if(
          lines, [](const std::string& line) { return line.ends_with("look for a missing file"); });
    if (clock_.warning) lines.push_back(*clock_.warning);
    options.finish_may_change_outputs = false;
    return options;
  }

  bw::JoinedWindows<Window> slide() {
    bw::Sliding<Found> sliding = bw::slide(job_, [&] {
      job_.name_steps("read");
      job_.read([this](Found& /*found*/, const bw::Block& block) {
        if (block.bounds().cells() > 0) input_.fetch(block.bounds().lower[0]);
      });
      job_.name_steps("filter and trace");
      job_.each(
          [this](Found& found, const bw::Block& block) { found = bw::to_bytes(detect(block)); });
    });
    bw::SlideHints hints;
    for (const std::int64_t start : input_.chunk_starts()) {
      if (start % window_snapshots_ == 0) hints.cuts.push_back(start / window_snapshots_);
    }
    sliding.hints(std::move(hints));
    sliding.look_ahead([this](const bw::Box& cells) {
      for (std::int64_t t = cells.lower[0]; t < cells.upper[0]; ++t) input_.prefetch(t);
    });
    const auto seam_of = [this](const Found& found) {
      if (!has_tracks_) return Seam();
      const auto sightings = bw::from_bytes<Snapshot>(found).sightings;
      return Seam{Outlines::of(sightings[0].eddies), Outlines::of(sightings[1].eddies)};
    };
    return sliding.join(
        seam_of, [](Found& found) { return std::move(found); },
        [this](std::vector<Found>& kept, std::vector<Seam>& seam, std::vector<Seam>& earlier,
               const bw::Block& block) {
          return join(kept, seam, earlier, block.bounds().lower[0]);
        });
  }

  // The last window may have blocks beyond the record.
  Snapshot detect(const bw::Block& block) {
    const Eddies none{settings_.points};
    if (block.bounds().cells() == 0) return {{{{0, none}, {0, none}}}, {}};
    if (!detector_) detector_.emplace(input_.lattice(), settings_);
    const std::int64_t t = block.bounds().lower[0];
    const Input::Survey survey = input_.read(t, *detector_);
    ByPolarity<Eddies> eddies = detector_->detect();
    std::vector<Scene> scenes;
    if (map_ && t + 1 == snapshot_count())
      scenes = {Scene::of(input_.lattice(), detector_->height(), eddies)};
    return {{{{t, std::move(eddies[0])}, {t, std::move(eddies[1])}}}, survey, std::move(scenes)};
  }

  Window join(std::span<const Found> kept, std::span<const Seam> seam,
              std::span<const Seam> earlier, std::int64_t first) const {
    Window window;
    for (std::int64_t t = first; t < std::min(first + window_snapshots_, snapshot_count()); ++t) {
      auto snapshot = bw::from_bytes<Snapshot>(kept[t - first]);
      window.own.survey.add(snapshot.survey);
      window.scenes = std::move(snapshot.scenes);
      for (const int polarity : {0, 1}) {
        window.own.eddy_count += snapshot.sightings[polarity].eddies.count();
        window.sightings[polarity].push_back(std::move(snapshot.sightings[polarity]));
      }
    }
    if (!has_tracks_) return window;
    for (const int polarity : {0, 1}) {
      std::deque<Polygons> recent;  // The latest is first.
      for (const Seam& one : earlier.last(std::min<std::size_t>(earlier.size(), settings_.gap + 1)))
        recent.emplace_front(one[polarity]);
      for (const Sighting& now : window.sightings[polarity]) {
        recent.emplace_front(seam[now.snapshot - first][polarity]);
        window.own.waiting[polarity].push_back(candidates_of(now, recent));
        if (std::ssize(recent) > settings_.gap + 1) recent.pop_back();
      }
    }
    return window;
  }

  Candidates candidates_of(const Sighting& now, const std::deque<Polygons>& recent) const {
    Candidates found{static_cast<std::int32_t>(now.eddies.count())};
    for (std::int32_t back = 1; back < std::ssize(recent); ++back) {
      const std::int64_t missed =
          clock_.ticks[now.snapshot] - clock_.ticks[now.snapshot - back] - 1;
      if (missed > settings_.gap) break;
      if (missed == 0) found.adjacent = 1;
      recent[0].find_overlaps(recent[back], back, settings_.min_overlap_percent / 100,
                              found.overlaps);
    }
    sort_best_first(found.overlaps);
    return found;
  }

  void add(Progress& earlier, const Progress& later) const {
    earlier.eddy_count += later.eddy_count;
    earlier.survey.add(later.survey);
    for (const int polarity : {0, 1}) {
      for (const Candidates& snapshot : later.waiting[polarity]) {
        if (earlier.is_from_start) {
          earlier.trackers[polarity].link(snapshot, settings_.gap);
        } else {
          earlier.waiting[polarity].push_back(snapshot);
        }
      }
    }
  }

  // No file is published without the last window, so that one can still refuse the input.
  void link(Window& window, Progress& before, const bw::Block& block) const {
    before.survey.add(window.own.survey);
    if (block.window() + 1 == block.decomposition().window_count()) input_.check(before.survey);
    for (const int polarity : {0, 1}) {
      for (std::size_t i = 0; const Candidates& snapshot : window.own.waiting[polarity])
        window.sightings[polarity][i++].members =
            before.trackers[polarity].link(snapshot, settings_.gap);
    }
  }

  void write(bw::JoinedWindows<Window>& windows, const std::string& pattern, AtlasFile::Kind kind) {
    for (const int polarity : {0, 1}) {
      const AtlasFile file(path_for(pattern, polarity_names[polarity]), kind, polarity == 1,
                           settings_, clock_,
                           1 + snapshot_count() * cell_count() / (2 * cells_per_eddy));
      windows.write_table(
          file, [polarity](const Window& window) { return std::span(window.sightings[polarity]); });
      if (kind == AtlasFile::Kind::tracks) track_files_.push_back(file);
    }
  }

  const Settings settings_;
  const bool has_tracks_;
  const Input input_;
  const Clock clock_;
  const std::int64_t window_snapshots_;
  bw::Job<Found> job_;
  bw::Merged<Progress> totals_;
  std::vector<AtlasFile> track_files_;
  std::optional<Map> map_;
  bw::Gathered<Scene> scenes_;
  std::optional<Detector> detector_;  // Each worker makes its own.
};

}  // namespace

std::unique_ptr<Atlas> Atlas::declare(const Request& request, const bw::Dataset& dataset,
                                      bw::RunOptions options) {
  return std::make_unique<Plan>(request, dataset, std::move(options));
}

}  // namespace contours
