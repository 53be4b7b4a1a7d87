// Chooses which files of a long record to inspect before the job runs.

#include <algorithm>
#include <blockwork/detail/long_record.hpp>
#include <cmath>
#include <unordered_set>

#include "io/coordinates.hpp"
#include "io/inspection.hpp"
#include "io/stretch.hpp"
#include "objects/url.hpp"

namespace bw::io {
namespace {

// Fewer files are all inspected in about the time that a sample takes.
constexpr std::size_t min_files_of_a_family = 64;
// From one inspected file to the next. No eight months are as long as eight times one of them.
constexpr std::size_t min_distance = 8;
constexpr std::size_t max_cuts = 16;

// Sums and multiples of such numbers are never rounded, as those of 1/24 of a day are.
bool is_exact(double time) { return std::abs(time) < 0x1p40 && std::fmod(time, 0x1p-10) == 0; }

// Files whose names differ only in their digits, such as NEMO's gridU files, in the order given.
class Family {
 public:
  void add(ListedFile file, std::size_t place) {
    files_.push_back(std::move(file));
    places_.push_back(place);
  }
  const std::string& path(std::size_t file) const { return files_[file].path; }

  // The files to inspect next. Whatever is irregular is cut into ever smaller pieces, so a missing
  // day costs a few dozen headers, and monthly files are all inspected in two or three rounds.
  std::set<std::size_t> wanted(bool epochs_may_vary) {
    std::set<std::size_t> wanted;
    if (known_.empty()) {
      wanted = {0, std::min<std::size_t>(1, files_.size() - 1), files_.size() - 1};
      may_presume_ = files_.size() >= min_files_of_a_family && !objects::is_web(path(0));
      cut(0, files_.size() - 1, wanted);
    }
    for_each_gap(epochs_may_vary, [&](std::size_t, std::size_t, std::optional<double> step) {
      if (step && !std::exchange(has_asked_for_versions_, true)) find_versions(files_);
    });
    // A server may list other ETags than it serves, and a file may have changed since the listing.
    for (const auto& [file, known] : known_) {
      may_presume_ &= !files_[file].is_known() || files_[file].stamp == known.index->version.stamp;
    }
    for_each_gap(epochs_may_vary,
                 [&](std::size_t from, std::size_t to, std::optional<double> step) {
                   if (!step) cut(from, to, wanted);
                 });
    // A file that is absent, cut short or twice as long had better be found now.
    const auto [least, most] = std::ranges::minmax_element(
        files_, {}, [](const ListedFile& file) { return file.stamp.bytes; });
    if (most->is_known()) {
      for (const auto file : {least, most}) wanted.insert(file - files_.begin());
    }
    std::erase_if(wanted, [&](std::size_t file) { return known_.contains(file); });
    return wanted;
  }

  const std::optional<Records>& learn(std::size_t file, std::shared_ptr<const FileIndex> index) {
    const std::optional<Records> records = Records::of(DataFile(index));
    const std::uint64_t kind = records ? kind_of(*index, records->dimension) : 0;
    return (known_[file] = {std::move(index), records, kind}).records;
  }

  // By the place of their first file among all that were given.
  void move_to(std::map<std::size_t, DataFile>& all, bool epochs_may_vary,
               OutsideValidRange outside) {
    for (const auto& [file, known] : known_) all.emplace(places_[file], known.index);
    for_each_gap(epochs_may_vary, [&](std::size_t from, std::size_t to,
                                      std::optional<double> step) {
      const auto between = std::span(files_).subspan(from + 1, to - from - 1);
      const Known& model = known_.at(from);
      all.emplace(
          places_[from + 1],
          std::make_shared<const Stretch>(
              model.index, model.records.value(), Stretch::Pace{step.value(), epochs_may_vary},
              std::vector(std::move_iterator(between.begin()), std::move_iterator(between.end())),
              outside));
    });
  }

  // A stretch takes the place of its first file, which would change the order of a field that has
  // files of both families in turn.
  void give_way_to(const Family& other) {
    if (places_.back() < other.places_[0] || other.places_.back() < places_[0]) return;
    const std::set<std::string> theirs = other.fields();
    may_presume_ &=
        std::ranges::none_of(fields(), [&](auto& name) { return theirs.contains(name); });
  }

 private:
  struct Known {
    std::shared_ptr<const FileIndex> index;
    std::optional<Records> records;
    std::uint64_t kind = 0;
  };

  std::set<std::string> fields() const {
    std::set<std::string> names;
    for (const auto& [file, known] : known_) {
      for (std::size_t i = 0; const VariableInfo& variable : known.index->variables) {
        const bool is_coordinate = known.index->storage[i++].is_auxiliary_coordinate;
        const bool is_field = known.records ? variable.shape.size() > 2 &&
                                                  variable.dimensions[0] == known.records->dimension
                                            : variable.shape.size() > 1;
        if (is_field && !is_coordinate) names.insert(variable.name);
      }
    }
    return names;
  }

  void cut(std::size_t from, std::size_t to, std::set<std::size_t>& wanted) const {
    std::size_t cuts = std::min((to - from) / min_distance, max_cuts);
    if (cuts < 2 || !may_presume_) cuts = to - from;
    for (std::size_t i = 1; i < cuts; ++i) wanted.insert({from + 1, from + (to - from) * i / cuts});
  }

  // Calls `visit` with each two inspected files that have others between them, and with the step in
  // time from file to file if those can be presumed. That is the latest step between two neighbors.
  void for_each_gap(
      bool epochs_may_vary,
      const std::function<void(std::size_t, std::size_t, std::optional<double>)>& visit) const {
    double step = NAN;
    for (auto to = known_.begin(); to != known_.end();) {
      const auto from = to++;
      if (to == known_.end()) return;
      const std::size_t distance = to->first - from->first;
      if (distance == 1) {
        step = step_between(from->second, to->second);
        continue;
      }
      const bool is_steady = may_presume_ && is_exact(step) &&
                             follows(to->second, from->second, distance, step, epochs_may_vary);
      visit(from->first, to->first, is_steady ? std::optional(step) : std::nullopt);
    }
  }

  static double step_between(const Known& earlier, const Known& later) {
    if (!earlier.records || !later.records) return NAN;
    const auto conversion = time_conversion(later.records->units, earlier.records->units);
    return conversion ? (*conversion)(later.records->times[0]) - earlier.records->times[0] : NAN;
  }

  static bool follows(const Known& later, const Known& earlier, std::size_t distance, double step,
                      bool epochs_may_vary) {
    if (!earlier.records || !later.records || earlier.kind != later.kind ||
        !have_same_chunks(*earlier.index, *later.index))
      return false;
    const Records& model = *earlier.records;
    const bool is_single = earlier.index->variables[model.coordinate].type == DataType::float32;
    const auto can_be_stored = [&](double time) {
      for (std::size_t i = 0; is_single && i < distance; ++i, time += step) {
        if (time != static_cast<float>(time)) return false;
      }
      return is_exact(time);
    };
    return (epochs_may_vary || later.records->units.units == model.units.units) &&
           later.records->follow(model, static_cast<double>(distance) * step) &&
           std::ranges::all_of(model.times, can_be_stored);
  }

  std::vector<ListedFile> files_;
  std::vector<std::size_t> places_;
  std::map<std::size_t, Known> known_;
  bool may_presume_ = true;
  bool has_asked_for_versions_ = false;
};

// None if no family is long, or if a file is given twice.
std::map<std::string, Family> families_of(std::vector<ListedFile>& files) {
  const auto name_of = [](std::string path) {
    std::erase_if(path, [](char letter) { return letter >= '0' && letter <= '9'; });
    return path;
  };
  constexpr std::size_t max_families = 64;
  std::map<std::string, std::size_t> sizes;
  std::unordered_set<std::string_view> distinct(files.size());
  std::size_t longest = 0;
  for (const ListedFile& file : files) {
    if (!distinct.insert(file.path).second || sizes.size() > max_families) return {};
    longest = std::max(longest, ++sizes[name_of(file.path)]);
  }
  std::map<std::string, Family> families;
  for (std::size_t i = 0; longest >= min_files_of_a_family && i < files.size(); ++i) {
    Family& family = families[name_of(files[i].path)];
    family.add(std::move(files[i]), i);
  }
  return families;
}

// The rounds of inspection, in each of which all families' headers are read side by side.
class Survey {
 public:
  Survey(std::map<std::string, Family> families, OutsideValidRange outside)
      : families_(std::move(families)), outside_(outside), opening_(SIZE_MAX, outside) {}

  std::vector<DataFile> run() {
    while (inspect_more()) {
      for (auto& [name, family] : families_) {
        for (const auto& [other_name, other] : families_) {
          if (&other != &family) family.give_way_to(other);
        }
      }
    }
    std::map<std::size_t, DataFile> by_place;
    for (auto& [name, family] : families_) family.move_to(by_place, epochs_may_vary_, outside_);
    std::vector<DataFile> files;
    for (const auto& [place, file] : by_place) files.push_back(file);
    return files;
  }

 private:
  bool inspect_more() {
    std::vector<std::pair<Family*, std::size_t>> wanted;
    std::vector<std::string> paths;
    for (auto& [name, family] : families_) {
      for (const std::size_t file : family.wanted(epochs_may_vary_)) {
        wanted.emplace_back(&family, file);
        paths.push_back(family.path(file));
      }
    }
    if (paths.empty()) return false;
    for (std::size_t i = 0; std::shared_ptr<const FileIndex> & index : opening_.inspect(paths)) {
      const auto [family, file] = wanted[i++];
      if (const auto& records = family->learn(file, std::move(index))) note_units(records->units);
    }
    return true;
  }

  // A stretch gives its times in its model's units, and a Series converts those again. That must
  // come to the same as converting each file's own.
  void note_units(const TimeUnits& units) {
    if (!first_units_) first_units_ = units;
    const std::optional<Conversion> conversion = time_conversion(units, *first_units_);
    epochs_may_vary_ &= conversion && conversion->scale == 1 && is_exact(conversion->offset);
  }

  std::map<std::string, Family> families_;
  OutsideValidRange outside_;
  Opening opening_;
  std::optional<TimeUnits> first_units_;
  bool epochs_may_vary_ = true;
};

}  // namespace
}  // namespace bw::io

namespace bw {

Dataset detail::open_long_record(const std::vector<std::string>& paths, Urls urls,
                                 OutsideValidRange outside) {
  std::vector<io::ListedFile> files = io::files_at(paths, urls);
  std::map<std::string, io::Family> families = io::families_of(files);
  return Dataset::of(families.empty() ? io::open_files(files, outside)
                                      : io::Survey(std::move(families), outside).run());
}

bool detail::is_presumed(const DataFile& file) { return file.index().is_stretch; }

}  // namespace bw
