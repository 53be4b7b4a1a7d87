#pragma once

// Finds the end of an earlier census among the snapshots of the files.

#include "census/append/note.hpp"

namespace census {

struct Joining {
  struct Start {
    std::int64_t snapshot = 0;  // of the files, with which a job goes on from an extent
    std::int64_t doubted = 0;   // how many before that one it must check too: see Timeline::Match
  };

  const std::string& path;  // of the output, for messages
  const Note& note;         // which that has
  std::int64_t gap = 0;
  bool ignores_dates = false;
  std::string catalog{};  // that it was written with; empty if that is gone

  // Gives the times the note's units, or shorter ones in which they are exact. It and the next
  // throw bw::BadInput.
  void convert_times(Axes& axes) const;
  Start find_start(const Extent& base, const Axes& axes) const;
  // Sets the gaps after `start` to those of the whole record. Returns its times, from a few before
  // `start` on.
  std::vector<double> join_times(const Extent& base, std::int64_t start, Axes& axes) const;
};

}  // namespace census
