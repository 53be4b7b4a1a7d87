#pragma once

// With --append, a job's snapshots begin with the catalog's last few, and count from 0. This gives
// its findings their places in the whole record.

#include <blockwork/algorithms/label_links.hpp>
#include <blockwork/io/table_reader.hpp>

#include "census/catalog.hpp"
#include "census/input/source.hpp"

namespace census {

// Of a table that is sorted by its column "id".
std::int64_t rows_before_id(const bw::TableReader& table, std::int64_t id);

class Sequel {
 public:
  Sequel() = default;  // to nothing
  // Reads the catalog's rows of `overlap` snapshots, from that one on.
  Sequel(const bw::TableReader& catalog, const Source& source, std::int64_t first_snapshot,
         std::int64_t overlap);

  std::int64_t first_snapshot() const { return first_snapshot_; }
  std::int64_t first_id() const { return first_id_; }
  std::int64_t rows_before() const { return rows_before_; }  // the job's first snapshot
  std::int64_t kept_rows() const { return rows_before_ + std::ssize(ids_); }
  std::string digest_of_tracks() const;

  // For all the rows and links of a window, whose cells are `bounds`. Throws bw::BadInput unless a
  // snapshot that the catalog has already is as it says. Row::snapshot stays the job's own.
  void renumber(std::span<Row> rows, std::span<bw::LabelLink> links, const bw::Box& bounds) const;
  std::span<const Row> new_rows(std::span<const Row> rows) const;

 private:
  void check_overlap(std::span<const Row> rows, const bw::Box& bounds) const;
  bool is_same(const Row& row, std::size_t index) const;

  std::string path_;
  std::vector<std::string> dates_;  // of the job's snapshots, if they have any
  std::int64_t first_snapshot_ = 0;
  std::int64_t overlap_ = 0;
  std::int64_t snapshot_cells_ = 0;
  std::int64_t first_id_ = 0;
  std::int64_t rows_before_ = 0;

  // The catalog's columns in the overlap.
  std::vector<std::int64_t> ids_, tracks_, rotations_, cells_;
  std::vector<double> areas_, least_ws_, vorticities_;
  std::vector<std::array<std::vector<double>, 3>> measured_;  // the mean, the least, the greatest
};

}  // namespace census
