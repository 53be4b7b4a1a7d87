#pragma once

// The dates of an output's snapshots, by which an append tells that it drops none and skips none.

#include <blockwork/io/table_reader.hpp>

#include "census/append/note.hpp"

namespace census {

// Converting a time may round it, so times are compared by their dates, where they have any.
std::string name_of_time(double time, const Axes& axes);

std::vector<Run> runs_of(std::span<const double> times, const Axes& axes);
std::vector<double> times_in(const std::vector<Run>& runs);

std::string digest_of_dates(std::span<const double> times, const Axes& axes);

// If the note lists only some of its times, this adds the others: from the files if they have its
// digest of dates, or else from its `labels`, unless that is empty. `axes` has the note's units.
void complete_runs(Note& note, const std::string& labels, const Axes& axes);

class Timeline {
 public:
  // `axes` has times in the note's units. Dates that the note does not list are taken from the rows
  // of `catalog`, unless that is empty. That leaves open the dates of snapshots without eddies.
  Timeline(const Note& note, std::int64_t gap, std::string catalog, const Axes& axes);

  struct Match {
    std::string stranger{};  // the latest of the files' dates that the output lacks, if any
    bool may_have_it =
        false;  // as a snapshot without eddies, but the files lack some after that one
    // So many of the last snapshots must be read again, since the first of those stands where the
    // output has one without eddies and without a date. If it has eddies, it is another.
    std::int64_t to_read = 0;
  };

  // Finds the files' first `count` snapshots among the first `snapshots` of the output.
  Match match(std::int64_t count, std::int64_t snapshots);
  // The earliest of the output's dates from `first` on that the files lack from `start` on.
  std::optional<std::string> find_missing(std::int64_t first, std::int64_t start);

 private:
  void read_back_to(std::int64_t snapshot);

  const Axes& axes_;
  std::string catalog_;
  std::vector<std::string> names_;  // by snapshot; empty if it is not known
  std::int64_t known_from_;         // all that can be known of these snapshots is in `names_`
  std::optional<bw::TableReader> reader_;
  std::int64_t unread_rows_ = 0;
};

}  // namespace census
