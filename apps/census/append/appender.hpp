#pragma once

// Plans --append, and gives the outputs of any census of files the notes that it will need.
//
// Outputs are published one after another, so a job that is killed may leave some ahead of the
// others. The next goes on from the one that is furthest behind, and cuts the others back to that.

#include <atomic>

#include "census/append/findings.hpp"
#include "census/append/joining.hpp"
#include "census/atlas_options.hpp"
#include "census/input/input.hpp"
#include "census/outputs.hpp"

namespace census {

// Its calls are in the order of their use, and throw bw::BadInput.
class Appender {
 public:
  // `paths` has an entry for each cutoff. Only --append has a `basis`. A script that is resumed
  // must get past a finished job, so that job's outputs stay its own when later calls extend them.
  Appender(const std::optional<bw::detail::Basis>& basis, std::vector<OutputPaths> paths,
           const Criteria& criteria, const bw::ModelOptions& options, bool is_in_script);

  bool extends_a_record() const { return !behind_path_.empty(); }
  std::int64_t snapshots_to_skip(Axes& axes);  // for bw::Selection
  // `identity` stands for whatever input is not in the source's files.
  void accept_input(const Source& source, const std::string& identity);
  std::int64_t first_snapshot() const { return base_.snapshots - overlap_; }
  bool has_dates_as_text() const;  // since the record begins with one that is not Gregorian
  std::string announcement() const;
  void prepare(Outputs& outputs, std::size_t cutoff, const Input& input) const;
  // `now` has the outputs as they are, while the basis may have them as the job first found them.
  void refuse_existing_part(const Findings& now, const bw::RunOptions& options) const;
  void refuse_if_extended(const bw::RunOptions& options) const;  // see Census

 private:
  struct Earlier {
    std::string stamp;
    std::optional<Note> note;  // unless there is no such output
    std::string catalog;       // the path of the one that it goes with
  };

  void take_in(const bw::detail::EarlierOutput& found, const std::string& path,
               const std::string& catalog, const Settings& settings);
  void complete_notes(const Axes& axes);
  void note_times(std::span<const double> times, const Axes& axes);
  std::string catalog_of(const std::string& path) const;  // empty if that is gone
  bool has_published_all(const Findings& now) const;
  Joining joining() const;
  Extent common_base() const;
  void check_first_step(const Axes& axes) const;
  void check_outputs_agree() const;
  void check_nothing_is_dropped(const Axes& axes, std::int64_t start) const;
  Note note_for(std::size_t cutoff, const Input& input) const;

  const bool appends_;
  const bool is_in_script_;
  const std::vector<OutputPaths> paths_;
  const std::int64_t gap_;
  const bool ignores_dates_;
  const bool checks_ranges_;
  std::vector<Settings> settings_;          // by cutoff
  std::map<std::string, Earlier> earlier_;  // by path
  std::string behind_path_;                 // of the outputs that exist, the one with the least
  Note behind_;
  // If a killed job has made only some of the outputs again: the origin that all of them had.
  std::optional<std::string> shared_origin_;

  Extent base_;                     // that the job goes on from
  std::int64_t overlap_ = 0;        // how many of its snapshots are read again
  Extent end_;                      // that the job will reach
  std::vector<Run> runs_;           // of the times up to that
  std::string dates_;               // their digest, if they are uneven and all known
  std::string input_;               // its digest, once that is known
  bool has_telling_dates_ = false;  // the files have times, and those are not ignored
  mutable std::atomic<bool> has_sequel_ = false;
  mutable std::atomic<bool> are_outputs_ahead_ = false;
  bool has_skipped_ = false;  // some snapshots of the files
};

}  // namespace census
