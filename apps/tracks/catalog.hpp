#pragma once

// A catalog of eddies in any format, as records of one layout.

#include <blockwork/io/ragged.hpp>
#include <blockwork/io/table_reader.hpp>

#include "tracks/options.hpp"

namespace tracks {

using bw::Word;

// Where an eddy's record has what. The catalog's other columns follow.
enum Place : std::uint8_t {
  at_step,  // the distance from the track's previous eddy, or NaN if the block did not have that
  at_time,  // or the snapshot, in a catalog without times
  at_track,
  at_id,
  at_snapshot,
  at_x,
  at_y,
};

// Consecutive rows of the catalog, with a vector for each place of a record.
using Eddies = std::vector<std::vector<Word>>;

inline double real(Word word) { return std::bit_cast<double>(word); }
inline Word word(double real) { return std::bit_cast<Word>(real); }

// The attribute's text, or "" if it is absent.
std::string text_of(const bw::Column& column, const std::string& attribute);

// Immutable. Its calls throw bw::BadInput.
class Catalog {
 public:
  explicit Catalog(Options options);

  const bw::TableReader& table() const { return table_; }
  const std::vector<bw::Column>& columns() const { return columns_; }  // by place
  std::optional<std::size_t> place_of(const std::string& name) const;

  bool has_times() const { return !sources_[at_time].empty(); }
  bool is_spherical() const { return is_spherical_; }
  bool measures_in_metres() const { return measures_in_metres_; }  // else in those of x and y
  double distance(double x, double y, double to_x, double to_y) const;

  // Also checks that the rows are sorted, and that the first follows the id `after`.
  Eddies read(std::int64_t first, std::int64_t count, Word after) const;

  [[noreturn]] void refuse(const std::string& reason) const;

 private:
  void add_column(const std::string& name);
  void describe_time();
  void describe_positions();
  bool has_words(std::size_t place) const;
  Word parse(std::size_t place, const std::string& text) const;
  void add_steps(Eddies& eddies) const;

  Options options_;
  bw::TableReader table_;
  std::vector<bw::Column> columns_;
  std::vector<std::string> sources_;  // by place: the column's name in the table, if it has one
  bool is_spherical_ = false;
  bool measures_in_metres_ = true;
  std::array<double, 2> scales_{1, 1};  // of x and y on a plane
};

}  // namespace tracks
