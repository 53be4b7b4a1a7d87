#pragma once

// The dates of an output's snapshots, by which an append tells that it drops none and skips none.

#include <blockwork/io/table_reader.hpp>

#include "census/append/note.hpp"

namespace census {

// Converting a time may round it, so times are compared by their dates, where they have any.
std::string name_of_time(double time, const Axes& axes);

std::vector<Run> runs_of(std::span<const double> times, const Axes& axes);
std::vector<double> times_in(const std::vector<Run>& runs);

class Timeline {
 public:
  // `axes` has times in the note's units. Dates that the note does not list are taken from the rows
  // of `catalog`, unless that is empty. A snapshot that has no rows either may have any date.
  Timeline(const Note& note, std::int64_t gap, std::string catalog, const Axes& axes);

  // The latest of the files' first `count` dates that the first `snapshots` of the output lack.
  std::optional<std::string> find_stranger(std::int64_t count, std::int64_t snapshots);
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
