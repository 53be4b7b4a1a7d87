#pragma once

// Compares the versions of a map of coordinates that the files of a series have. Large maps in many
// files can be as large as the fields, so each band of rows is compared only when cells on it are
// first read, and once on each machine. See journal/joining-files.md.

#include <atomic>
#include <blockwork/io/variable.hpp>

namespace bw::io {

class MapComparison {
 public:
  // The versions have one shape, with no axis of length 1. Fields that have the same versions, as u
  // and v of one file do, get the same comparison. Make it before the job runs.
  static std::shared_ptr<const MapComparison> of(std::vector<Variable> versions);
  explicit MapComparison(std::vector<Variable> versions);

  const Variable& version(std::size_t number) const { return versions_[number]; }
  // Throws BadInput if these rows contradict an earlier version. Any thread or worker may call it.
  void check(std::size_t version, std::int64_t first_row, std::int64_t end_row) const;

 private:
  Box box_of(std::int64_t band) const;
  std::atomic_ref<std::uint64_t> digest(std::size_t version, std::int64_t band) const;
  void check_values(std::size_t version, const Box& band) const;

  std::vector<Variable> versions_;
  std::int64_t band_rows_;
  std::int64_t bands_;
  // For each version and band, a digest of its stored bytes, or 0 until it has been found to agree.
  // A machine's workers share it. Two that come at once both compare, so neither waits.
  std::shared_ptr<void> digests_;
};

// A comparison that must pass before cells of one file's field are given out.
struct LateComparison {
  std::shared_ptr<const MapComparison> comparison;
  std::size_t version = 0;
  std::optional<int> row_axis;  // of the stored field, if it has that of the map's rows

  void check(const Box& stored_cells) const;
};

[[noreturn]] void refuse_other_values(const Variable& later, const Variable& earlier);

}  // namespace bw::io
