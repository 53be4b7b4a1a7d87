#pragma once

#include "census/input/lost_land.hpp"
#include "census/input/model_rows.hpp"

namespace census {

// A reader that must compute its velocities from what a model stores. It unpacks a band of rows
// that stays in the nearest cache, and converts them one at a time.
class ConvertingReader : public Reader {
 public:
  bool make_row(std::int64_t level, std::int64_t row, float* u, float* v) final;
  Components<Plane> read(std::int64_t level, const Rect& rect) final;
  void look_for_lost_land(Extremes& extremes) const final { watch_.check(extremes); }

 protected:
  using Metrics = bw::CurvilinearGrid::Metrics;

  static constexpr std::int64_t rows_at_once = 8;

  ConvertingReader(const ModelGrid& model, const bw::Box& box, std::int64_t snapshot);

  // Holds the chunks that the box needs in one level of one snapshot.
  virtual void select(const bw::Box& slice) = 0;
  // Unpacks what the cells of in_hand() need, and gives it to note_stored().
  virtual void unpack() = 0;
  // Makes one row of in_hand(). A vector's worth of cells past its end may be written back.
  virtual void convert(std::int64_t row, float* u, float* v) = 0;

  const ModelGrid& model() const { return model_; }
  const Rect& in_hand() const { return in_hand_; }  // the cells of the present band
  void note_stored(std::size_t field, const float* values, std::int64_t count) {
    watch_.note(field, level_, values, count);
  }
  // Of a cell of the box, on a curvilinear grid.
  Metrics metrics_at(std::int64_t row, std::int64_t column) const {
    return metrics_->at(row - box_.lower[y_axis], column - box_.lower[x_axis]);
  }
  // Applies --mask, if it was given, to the columns of `rect` in a row.
  void apply_mask(std::int64_t row, const Rect& rect, float* cells);

 private:
  void start_band(std::int64_t level, const Rect& rect);

  const ModelGrid& model_;
  bw::Box box_;
  std::int64_t snapshot_;
  std::optional<Metrics> metrics_;
  LostLandWatch watch_{model_, box_, snapshot_};
  std::int64_t level_ = -1;
  Rect in_hand_;
  std::optional<ModelRows> mask_rows_;
  std::vector<double> mask_;
  Components<std::vector<float>> canvas_;  // for read(), in rows of whole vectors
};

// Makes the cells undefined that have no usable position.
void mark_unusable(const std::uint8_t* usable, std::int64_t count, float* cells);

}  // namespace census
