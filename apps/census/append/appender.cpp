#include "census/append/appender.hpp"

#include <fmt/format.h>

#include <blockwork/io/calendar.hpp>
#include <filesystem>

#include "census/append/timeline.hpp"

namespace census {
namespace {

// All options that decide an output, but for those that show in the grid or the velocities.
Settings settings_of(const Criteria& criteria, std::size_t cutoff, const bw::ModelOptions& options,
                     const OutputPaths& paths) {
  Settings all = atlas_settings(criteria, options);
  all[criteria.threshold ? "threshold" : "sigma"] = fmt::format("{}", criteria.cutoffs[cutoff]);
  all["smooth"] = std::to_string(criteria.smooth);
  all["min-cells"] = std::to_string(criteria.min_cells);
  if (options.mask) all["mask"] = *options.mask;
  for (const auto& [name, is_given] : {std::pair{"labels", paths.labels.has_value()},
                                       {"links", paths.links.has_value()},
                                       {"zero-is-land", options.zero_is_land},
                                       {"ignore-dates", options.ignore_dates},
                                       {"ignore-valid-range", options.ignore_valid_range}}) {
    if (is_given) all[name] = "";
  }
  return all;
}

std::string options_only_in(const Settings& one, const Settings& other) {
  std::string words;
  for (const auto& [name, value] : one) {
    if (other.contains(name) && other.at(name) == value) continue;
    words += fmt::format(" --{}{}{}", name, value.empty() ? "" : "=", value);
  }
  return words;
}

void check_same_columns(const bw::TableReader& earlier, const bw::Output& output) {
  const auto& columns = dynamic_cast<const bw::TableFile&>(output).columns();
  const auto has = [&](const bw::Column& column) { return earlier.find(column.name) != nullptr; };
  if (columns.size() == earlier.columns().size() && std::ranges::all_of(columns, has)) return;
  refuse_to_append(earlier.path(),
                   "it has other columns; run on the whole record without --append");
}

// Otherwise the output would be published without it, and could never be extended.
void check_note_fits(const std::string& path, const std::string& note) {
  constexpr std::size_t max_bytes_in_metadata = 1500;
  if (!path.starts_with("s3://") || !path.ends_with(".csv") || note.size() <= max_bytes_in_metadata)
    return;
  refuse_to_append(path,
                   "a CSV in a bucket has no room to record so many settings, as of --measure; "
                   "keep this record as .parquet");
}

// It stays the same if they are moved together. Between a folder and a bucket it is only the name.
std::string way_to_catalog(const std::string& from, const std::string& catalog) {
  namespace fs = std::filesystem;
  if (from == catalog) return "";
  const auto is_url = [](const std::string& path) { return path.find("://") != std::string::npos; };
  const auto folder_of = [&](const std::string& path) {
    return is_url(path) ? fs::path(path).parent_path()
                        : fs::weakly_canonical(fs::absolute(path).parent_path());
  };
  const auto trimmed = [](const std::string& path) {
    return path.substr(0, path.find_last_not_of('/') + 1);
  };
  fs::path way = fs::path(trimmed(catalog)).filename();
  if (is_url(from) == is_url(catalog))
    way = folder_of(trimmed(catalog)).lexically_relative(folder_of(trimmed(from))) / way;
  std::string text;  // JSON cannot hold every name
  for (const unsigned char letter : way.lexically_normal().string())
    text +=
        letter < 0x80 ? std::string(1, static_cast<char>(letter)) : fmt::format("%{:X}", letter);
  return text;
}

std::optional<std::string> origin_before_remaking(const Note& remade, const Note& other) {
  const std::string& earlier = remade.earlier_origin;
  if (earlier.empty() || (earlier != other.origin && earlier != other.earlier_origin))
    return std::nullopt;
  return earlier;
}

}  // namespace

Appender::Appender(const std::optional<bw::detail::Basis>& basis, std::vector<OutputPaths> paths,
                   const Criteria& criteria, const bw::ModelOptions& options, bool is_in_script)
    : appends_(basis.has_value()),
      is_in_script_(is_in_script),
      paths_(std::move(paths)),
      gap_(criteria.link_gap.value_or(0)),
      ignores_dates_(options.ignore_dates),
      checks_ranges_(options.outside_valid_range() == bw::OutsideValidRange::refused) {
  const Findings findings = basis ? bw::from_bytes<Findings>(basis->facts) : Findings();
  std::size_t next = 0;
  for (const OutputPaths& own : paths_) {
    settings_.push_back(settings_of(criteria, settings_.size(), options, own));
    for (const std::string& path : paths_with_notes(own)) {
      if (appends_) take_in(findings.at(next++), path, own.catalog, settings_.back());
    }
  }
  // A job that was killed may have given only some of the outputs a shorter unit of time.
  for (const auto& [path, one] : earlier_) {
    std::array<double, 2> unit{0, 1};
    if (one.note &&
        bw::recount_times(unit, behind_.time_units, one.note->time_units, behind_.calendar) &&
        unit[0] == 0 && unit[1] > 1)
      behind_.recount(one.note->time_units);
  }
}

void Appender::take_in(const bw::detail::EarlierOutput& found, const std::string& path,
                       const std::string& catalog, const Settings& settings) {
  earlier_[path] = {found.stamp, std::nullopt, catalog};
  if (found.stamp.empty()) return;
  const Note& note = earlier_[path].note.emplace(Note::parse(found.note, path));
  Settings earlier = note.settings;
  if (note.is_in_range && settings.contains("ignore-valid-range"))
    earlier["ignore-valid-range"] = "";  // which would have changed nothing
  if (note.now.times.empty() && settings.contains("ignore-dates"))
    earlier["ignore-dates"] = "";  // Likewise, and times that are text need it since 05d6177e.
  if (earlier != settings) {
    const std::string theirs = options_only_in(earlier, settings);
    const std::string ours = options_only_in(settings, earlier);
    refuse_to_append(path, fmt::format("it was made{}{}{}; give the same settings",
                                       theirs.empty() ? "" : " with" + theirs,
                                       theirs.empty() || ours.empty() ? "" : " and",
                                       ours.empty() ? "" : " without" + ours));
  }
  if (!note.catalog.empty() && note.catalog != way_to_catalog(path, catalog)) {
    refuse_to_append(path,
                     fmt::format("it was written with another catalog, which is '{}' from its "
                                 "folder; give the outputs of one census",
                                 note.catalog));
  }
  if (!behind_path_.empty() && note.origin != behind_.origin) {
    shared_origin_ = origin_before_remaking(note, behind_);
    if (!shared_origin_) shared_origin_ = origin_before_remaking(behind_, note);
    if (!shared_origin_) {
      refuse_to_append(path, fmt::format("it was begun from other files than {}; run on the whole "
                                         "record without --append",
                                         behind_path_));
    }
  }
  if (behind_path_.empty() || note.now.snapshots < behind_.now.snapshots) {
    behind_path_ = path;
    behind_ = note;
  }
}

std::string Appender::catalog_of(const std::string& path) const {
  const std::string& catalog = earlier_.at(path).catalog;
  return earlier_.at(catalog).note ? catalog : "";
}

Joining Appender::joining() const {
  return {behind_path_, behind_, gap_, ignores_dates_, catalog_of(behind_path_)};
}

// Of two appends that collide, each may have published some of the outputs. Both have then failed,
// and the outputs agree only up to the extent from which both went on.
Extent Appender::common_base() const {
  const auto is_of_rival = [&](const auto& one) {
    const Note& note = *one.second.note;
    const Note& catalog = *earlier_.at(one.second.catalog).note;
    return note.before == behind_.before &&
           (note.now != behind_.now ||
            (note.before == catalog.before && note.input != catalog.input));
  };
  return behind_.before && std::ranges::any_of(earlier_, is_of_rival) ? *behind_.before
                                                                      : behind_.now;
}

// Gives the notes the files' unit of time, and all the dates that can be known.
void Appender::complete_notes(const Axes& axes) {
  for (const OutputPaths& own : paths_) {
    const std::string labels = own.labels && earlier_.at(*own.labels).note ? *own.labels : "";
    for (const std::string& path : paths_with_notes(own)) {
      std::optional<Note>& note = earlier_.at(path).note;
      if (!note) continue;
      note->recount(axes.time.units);
      complete_runs(*note, labels, axes);
    }
  }
  behind_ = earlier_.at(behind_path_).note.value();
}

std::int64_t Appender::snapshots_to_skip(Axes& axes) {
  if (behind_path_.empty()) {
    check_first_step(axes);
    end_ = Extent::of(axes.snapshots, axes.time.values, gap_);
    note_times(axes.time.values, axes);
    return 0;
  }
  joining().convert_times(axes);
  complete_notes(axes);
  const bool all_exist = std::ranges::all_of(earlier_, [](auto& one) { return !!one.second.note; });
  has_telling_dates_ = !axes.time.values.empty() && !ignores_dates_;
  base_ = all_exist && !shared_origin_ ? common_base() : Extent();
  check_outputs_agree();
  const auto [usual_start, doubted] = joining().find_start(base_, axes);
  const std::int64_t start = usual_start - doubted;
  overlap_ = base_.overlap(gap_) + doubted;
  has_skipped_ = start > 0;
  end_ = Extent::of(first_snapshot() + axes.snapshots - start,
                    joining().join_times(base_, usual_start, axes), gap_);
  check_nothing_is_dropped(axes, start);
  if (first_snapshot() == 0) check_first_step(axes);

  std::vector<double> times = axes.time.values;
  if (start < first_snapshot()) {
    times = times_in(behind_.runs);
    times.resize(
        std::max<std::int64_t>(std::ssize(times) - (behind_.now.snapshots - first_snapshot()), 0));
    times.insert(times.end(), axes.time.values.begin() + start, axes.time.values.end());
  }
  note_times(times, axes);
  return start;
}

void Appender::check_first_step(const Axes& axes) const {
  bw::check_first_step(
      axes.time.values, axes.time_gaps,
      fmt::format("{}give --ignore-dates to follow them, or leave out the first snapshot",
                  behind_path_.empty() ? "" : "run without --append, and "));
}

// `times` are the last of the record that the job will leave.
void Appender::note_times(std::span<const double> times, const Axes& axes) {
  runs_ = runs_of(times, axes);
  if (runs_.size() > 1 && std::ssize(times) == end_.snapshots)
    dates_ = digest_of_dates(times, axes);
}

void Appender::accept_input(const Source& source, const std::string& identity) {
  std::vector<std::int64_t> numbers(identity.begin(), identity.end());
  for (const auto& [path, stamp] : source.rereadable().inspected)
    numbers.insert(numbers.end(), {stamp.bytes, stamp.modified_ns});
  input_ = digest_of(numbers);
  if (!behind_path_.empty() && base_.snapshots == 0 && !has_telling_dates_ &&
      input_ != behind_.input) {
    refuse_to_append(behind_path_,
                     "another of its outputs is missing, and without dates nothing shows that the "
                     "files have all of its snapshots; run on the whole record without --append");
  }
}

void Appender::check_nothing_is_dropped(const Axes& axes, std::int64_t start) const {
  for (const auto& [path, one] : earlier_) {
    if (!one.note) continue;
    if (one.note->now.snapshots > end_.snapshots) {
      refuse_to_append(path,
                       fmt::format("it has {} snapshots, and its other outputs have fewer; give "
                                   "files that reach as far, and lack none of them",
                                   one.note->now.snapshots));
    }
    Timeline timeline(*one.note, gap_, catalog_of(path), axes);
    if (const auto date = timeline.find_missing(first_snapshot(), start)) {
      refuse_to_append(
          path,
          fmt::format(
              "{}its snapshot of {} must be read again, and the files lack it; give that one too",
              base_.snapshots == 0 ? "another of its outputs is missing, so " : "", *date));
    }
  }
}

bool Appender::has_dates_as_text() const {
  if (base_.snapshots == 0) return false;
  const auto first = bw::format_date(behind_.first_time, behind_.time_units, behind_.calendar);
  return first && !bw::timestamp_of(*first, behind_.calendar);
}

std::string Appender::announcement() const {
  if (base_.snapshots == 0) return "there is nothing to append to, so a new catalog is begun";
  return fmt::format("appending {} to the catalog's {} snapshots", end_.snapshots - base_.snapshots,
                     base_.snapshots);
}

// A job that has published only some of its outputs must be completed.
bool Appender::has_published_all(const Findings& now) const {
  std::size_t next = 0;
  for (const OutputPaths& own : paths_) {
    for (const std::string& path : paths_with_notes(own)) {
      const bw::detail::EarlierOutput& found = now.at(next++);
      if (found.stamp.empty() || found.stamp == earlier_.at(path).stamp ||
          Note::parse(found.note, path).now.snapshots < end_.snapshots)
        return false;
    }
  }
  return true;
}

// A command by itself, or a call on a pool, may return to its own job, since nothing runs around
// it.
void Appender::refuse_existing_part(const Findings& now, const bw::RunOptions& options) const {
  if (!appends_) return;
  const bool is_idle = base_.snapshots > 0 && end_.snapshots == base_.snapshots;
  if (is_idle || (is_in_script_ && !bw::detail::is_on_pool() && has_published_all(now)))
    bw::detail::refuse_existing_part(paths_.front().catalog, options);
}

void Appender::refuse_if_extended(const bw::RunOptions& options) const {
  if (are_outputs_ahead_) bw::detail::refuse_existing_part(paths_.front().catalog, options);
}

void Appender::check_outputs_agree() const {
  const auto at_base = std::ranges::find_if(
      earlier_, [&](const auto& one) { return one.second.note.value_or(Note()).now == base_; });
  for (const auto& [path, one] : earlier_) {
    if (!one.note || one.note->now == base_ || one.note->before == base_) continue;
    const std::string other =
        at_base == earlier_.end()
            ? "its other outputs"
            : fmt::format("{}, which has {}", at_base->first, base_.snapshots);
    refuse_to_append(path, fmt::format("it has {} snapshots, and does not go with {}; "
                                       "run on the whole record without --append",
                                       one.note->now.snapshots, other));
  }
}

Note Appender::note_for(std::size_t cutoff, const Input& input) const {
  const Axes& axes = input.source->axes();
  Note note{settings_[cutoff],
            input.velocities,
            describe_grid(axes),
            axes.time.units,
            axes.calendar,
            behind_.first_time,
            end_};
  if (behind_path_.empty() && !axes.time.values.empty()) note.first_time = axes.time.values.front();
  if (appends_) note.before = base_;
  note.is_in_range = checks_ranges_ && (base_.snapshots == 0 || behind_.is_in_range);
  if (paths_[cutoff].labels || paths_[cutoff].links)
    note.origin = base_.snapshots > 0 ? behind_.origin : input_;
  if (base_.snapshots == 0) note.earlier_origin = shared_origin_.value_or(behind_.origin);
  if (appends_) note.input = input_;
  note.runs = runs_;
  note.dates = dates_;
  for (const auto& [path, one] : earlier_) {
    if (one.note && one.note->grid != note.grid) {
      refuse_to_append(
          path,
          fmt::format("it is of another grid; give files of its record, and the same --select{}",
                      axes.curvilinear
                          ? ". If it was made on their 1-D axes and not on their maps, as on "
                            "the plane of a projection, name those axes with --x and --y, or "
                            "for true areas run on the whole record without --append"
                          : ""));
    }
    if (one.note && one.note->velocities != note.velocities) {
      refuse_to_append(path,
                       fmt::format("its velocities were '{}', and not '{}'; give the same settings",
                                   one.note->velocities, note.velocities));
    }
  }
  return note;
}

void Appender::prepare(Outputs& outputs, std::size_t cutoff, const Input& input) const {
  const OutputPaths& paths = paths_[cutoff];
  bw::Output& file = *std::get<CatalogFile>(outputs.catalog).output();
  Note note = note_for(cutoff, input);
  std::int64_t kept_rows = 0;
  std::int64_t kept_links = 0;
  if (base_.snapshots > 0) {
    const bw::TableReader catalog(paths.catalog);
    check_same_columns(catalog, file);
    outputs.sequel = Sequel(catalog, *input.source, first_snapshot(), overlap_);
    kept_rows = outputs.sequel.kept_rows();
    const bool may_be_either = first_snapshot() > 0 && base_.times.empty() && has_skipped_;
    if (may_be_either && kept_rows == outputs.sequel.rows_before()) {
      refuse_to_append(paths.catalog,
                       "its last snapshot has neither a time nor eddies, by which to find it among "
                       "the files; run on the whole record without --append");
    }
    if (paths.links)
      kept_links = rows_before_id(bw::TableReader(*paths.links), outputs.sequel.first_id());
  }
  note.tracks = outputs.sequel.digest_of_tracks();
  const auto succession = [&](const std::string& path, std::int64_t kept) {
    note.catalog = way_to_catalog(path, paths.catalog);
    if (base_.snapshots > 0) {
      const Earlier& earlier = earlier_.at(path);
      note.root = earlier.note->root_or(earlier.stamp);
      note.past = earlier.note->past;
      // Unless it is cut back. An idle append that is repeated must write the same bytes.
      Note last = earlier.note.value();
      last.tracks = note.tracks;  // which is not read back
      if (last.now == base_ && note.text() != last.text())
        note.past.push_back(name_in_past(earlier.stamp));
    }
    bw::detail::Succession made{.note = note.text(), .kept = kept};
    if (is_in_script_) {
      made.is_sequel = [this, note, path](const std::string& edition, const std::string& later) {
        if (!is_sequel(note, edition, later)) return false;
        has_sequel_ = true;
        if (Note::parse(later, path).now.snapshots > note.now.snapshots) are_outputs_ahead_ = true;
        return true;
      };
    }
    if (appends_) {
      check_note_fits(path, made.note);
      made.replaced_stamp = earlier_.at(path).stamp;
      Note lasting = note;
      // A resume may be given copies of the files.
      lasting.origin = lasting.earlier_origin = lasting.input = lasting.root = "";
      lasting.past.clear();
      made.note_in_fingerprint = lasting.text();
    }
    return made;
  };
  set_succession(file, succession(paths.catalog, kept_rows));
  if (outputs.links && paths.links)
    set_succession(*outputs.links->output(), succession(*paths.links, kept_links));
  if (paths.labels) outputs.succession_of_labels = succession(*paths.labels, first_snapshot());
  // A later append draws the map anew. It has no note, but is looked at after the catalog.
  if (outputs.map && is_in_script_) {
    bw::detail::set_succession(
        *outputs.map->output(),
        {.note = "", .is_sequel = [this](const auto&, const auto&) { return has_sequel_.load(); }});
  }
}

}  // namespace census
