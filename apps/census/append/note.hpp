#pragma once

// What every output of a census of files keeps for a later --append. Every later release must read
// it: docs/spec/append-note.md defines the format.

#include <map>
#include <optional>
#include <span>

#include "census/geometry.hpp"

namespace census {

// How far a census has come. The next one begins `gap` snapshots before its last.
struct Extent {
  std::int64_t snapshots = 0;
  // That of the snapshot where the next begins, after those of up to nine before it; and that of
  // the last. There are none unless all snapshots have one.
  std::vector<double> times{};

  // `times` end with that of the last snapshot.
  static Extent of(std::int64_t snapshots, std::span<const double> times, std::int64_t gap);
  std::int64_t overlap(std::int64_t gap) const { return std::min(snapshots, gap + 1); }
  bool operator==(const Extent&) const = default;
};

// Times at a steady pace.
struct Run {
  double first = 0;
  double step = 0;
  std::int64_t count = 0;

  double time_at(std::int64_t index) const { return first + step * static_cast<double>(index); }
};

using Settings = std::map<std::string, std::string>;  // by the names of their options

struct Note {
  Settings settings;
  std::string velocities;
  std::string grid;
  std::string time_units;
  std::string calendar;
  double first_time = 0;
  Extent now;
  // Only if --append wrote it: what it went on from, and a digest of the tracks that it continued.
  std::optional<Extent> before{};
  std::string tracks{};
  std::string catalog{};  // only of labels and links: the way from their folder to it
  std::string origin{};   // only if there are such: a digest of the input of the first census
  std::string earlier_origin{};  // only if the job made all outputs again: the one that they had
  std::string input{};           // a digest of the input of the job that wrote it
  std::string root{};            // only if --append has extended it: stands for its first edition
  std::vector<std::string> past{};  // likewise its latest earlier editions; see name_in_past()
  std::string dates{};              // a digest of all its dates, if they are known
  std::vector<Run> runs{};          // the times of the last snapshots; the text has as many as fit
  bool is_in_range = false;         // whether all values are known to lie within their valid ranges

  // `edition` is the id of the output that has this note.
  std::string root_or(const std::string& edition) const;
  void recount(const std::string& units);  // which are shorter, and have the same epoch
  std::string text() const;
  static Note parse(const std::string& text, const std::string& path);  // throws bw::BadInput
};

std::string digest_of(std::span<const std::int64_t> numbers);
std::string digest_of(std::string_view text);
std::string name_in_past(const std::string& edition);
std::string describe_grid(const Axes& axes);

[[noreturn]] void refuse_to_append(const std::string& path, const std::string& why);

}  // namespace census
