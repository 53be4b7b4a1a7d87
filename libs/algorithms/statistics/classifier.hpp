#pragma once

#include <blockwork/algorithms/reduce.hpp>

namespace bw::statistics {

// Finds the classes of values. It is immutable.
class Classifier {
 public:
  explicit Classifier(const Classes& classes);  // throws BadInput

  std::int32_t count() const { return count_; }

  // Makes each cell's group `group * count() + class`, or -1 if it lacks either.
  void refine(Array<std::int32_t>& groups, const Values& values) const;

 private:
  void make_guesses();
  template <class T>
  void refine_by_bins(std::span<const T> row, std::int32_t* groups) const;
  template <class T>
  void refine_by_labels(std::span<const T> row, std::int32_t* groups) const;

  std::int32_t count_ = 0;
  std::vector<std::pair<double, std::int32_t>> labels_;  // sorted, each with its class
  std::vector<double> edges_;
  // The bin at the middle of each of many even steps, which spares most values a search.
  std::vector<std::int32_t> guesses_;
  bool are_nearly_even_ = false;  // so that arithmetic finds a bin, or one next to it
  double first_step_ = 0;
  double steps_per_unit_ = 0;
};

}  // namespace bw::statistics
