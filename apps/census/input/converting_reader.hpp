#pragma once

#include "census/input/lost_land.hpp"
#include "census/input/model_readers.hpp"
#include "census/input/model_rows.hpp"

namespace census {

// Makes velocities from what a model stores, a row at a time, so that whatever it needs on the way
// stays in the nearest cache.
class ConvertingReader : public Reader {
 public:
  Rect reach(const Rect& /*own*/) const final { return reach_; }
  bool make_row(std::int64_t level, std::int64_t row, float* u, float* v) final;
  Components<Plane> read(std::int64_t level, const Rect& rect) final;
  std::vector<std::int64_t> look_for_lost_land(Survey& survey, bool needs_sigma) const final {
    return watch_.check(survey, needs_sigma);
  }

 protected:
  using Metrics = bw::CurvilinearGrid::Metrics;

  ConvertingReader(const ModelGrid& model, const ReaderBox& box);

  // Makes a rectangle of one row. A vector's worth of cells past its end may be written back. If it
  // `follows`, the last call was for the same columns of the row to its south.
  virtual void convert(const Rect& row, bool follows, float* u, float* v) = 0;

  const ModelGrid& model() const { return model_; }
  ModelRows& rows_of(std::size_t field) { return fields_[field]; }
  // Of a cell within reach, on a curvilinear grid.
  Metrics metrics_at(std::int64_t row, std::int64_t column) const {
    return metrics_->at(row - reach_.first_row, column - reach_.first_column);
  }
  // Applies --mask, if it was given, to a rectangle of one row.
  void apply_mask(const Rect& row, float* cells);
  bw::Box in_this_level(const Rect& rect) const;

  // On a grid of tiles: the one that it reads.
  const std::optional<Rect>& tile() const { return tile_; }
  // These set the values that lie beyond the tile (tile_edges.hpp). The first is for the two ends
  // of a row that is in the tile, and the second for a row that is not.
  void put_beyond_ends(const Rect& row, float* cells) const;
  void put_row_beyond(const Rect& row, float* cells) const;

 private:
  void select(std::int64_t level, const Rect& rect);
  std::int64_t level_of(const bw::Variable& mask) const {
    return mask.shape()[depth_axis] > 1 ? level_ : 0;
  }
  void convert_next(const Rect& row, float* u, float* v);

  const ModelGrid& model_;
  std::int64_t snapshot_;
  Rect reach_;
  std::optional<Metrics> metrics_;
  std::optional<Rect> tile_;
  std::array<std::vector<float>, 4> beyond_;  // each side of the selected rectangle
  LostLandWatch watch_;
  std::int64_t level_ = -1;
  Rect selected_;
  Rect next_;  // what would follow the last row
  std::vector<ModelRows> fields_;
  // For each field, how far north of a row of cells lies the last stored row that it needs.
  Components<std::int64_t> rows_ahead_{};
  std::optional<ModelRows> mask_rows_;
  std::vector<double> mask_;
  Components<std::vector<float>> canvas_;  // for read(), in rows of whole vectors
};

// Makes the cells undefined that have no usable position.
void mark_unusable(const std::uint8_t* usable, std::int64_t count, float* cells);

// Aligned rows of floats, with a vector's worth of room before each and two after it.
template <std::size_t Count>
class ScratchRows {
 public:
  explicit ScratchRows(std::int64_t columns) {
    const std::int64_t stride = round_up(columns, lanes) + 3 * lanes;
    storage_.resize(Count * stride + lanes);
    for (std::size_t i = 0; i < Count; ++i) rows[i] = aligned(storage_.data()) + lanes + i * stride;
  }
  ScratchRows(const ScratchRows&) = delete;

  std::array<float*, Count> rows{};

 private:
  std::vector<float> storage_;
};

}  // namespace census
