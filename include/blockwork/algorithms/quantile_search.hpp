#pragma once

// The exact selection behind bw::quantile (statistics.hpp). It is a radix selection: each pass
// counts the values in the ranges that may still hold a wanted rank, and narrows each range to one
// bin. Values are compared as keys, which are integers in the same order as the doubles.

#include <blockwork/algorithms/field.hpp>

namespace bw {

// Counts of keys, by what is left of a key when its last `shift` bits are dropped. It lists only
// the bins that are not empty, and drops as few bits as it must to stay within a number of bins.
struct KeyCounts {
  struct Bin {
    std::uint64_t prefix = 0;
    std::int64_t count = 0;
  };

  std::uint32_t shift = 0;
  std::vector<Bin> bins;  // by rising prefix

  // It is associative and commutative.
  void merge(const KeyCounts& other, std::size_t max_bins);
};

class QuantileSearch {
 public:
  class Pass;

  QuantileSearch() = default;
  // Throws BadInput unless every fraction is from 0 to 1.
  QuantileSearch(std::vector<double> fractions, std::uint32_t block_count);

  bool is_done() const { return passes_ > 0 && ranges_.empty(); }
  // For each fraction, once it is done. They are NaN if every cell is absent.
  std::vector<double> values() const;
  // The value at or just below each of those, which is not NaN beside an infinite one.
  std::vector<double> lower_values() const;
  std::int64_t count() const { return count_; }  // of the cells that are not absent
  std::uint32_t passes() const { return passes_; }

  // Adds the counts of other blocks. The pass ends when it has those of every block.
  void merge(const QuantileSearch& other);

  void serialize(auto& archive) {
    archive(fractions_, block_count_, passes_, count_, found_, ranges_, blocks_counted_);
  }

 private:
  // The keys from `first` to `last`, both included, among which are those of some wanted ranks.
  struct Range {
    std::uint64_t first = 0;
    std::uint64_t last = UINT64_MAX;
    std::int64_t keys_below = 0;
    std::vector<std::int64_t> ranks;  // rising
    KeyCounts counts;                 // of the present pass
  };

  std::size_t max_bins() const;  // for each range
  void end_pass_if_complete();
  void narrow(const Range& range, std::vector<Range>& narrower);

  std::vector<double> fractions_;
  std::uint32_t block_count_ = 0;
  std::uint32_t passes_ = 0;  // that have ended
  std::int64_t count_ = 0;
  std::map<std::int64_t, double> found_;  // by rank
  std::vector<Range> ranges_;             // rising, and disjoint
  std::uint32_t blocks_counted_ = 0;      // in the present pass
};

// Counts the cells of one block for the next pass of a search.
class QuantileSearch::Pass {
 public:
  explicit Pass(QuantileSearch search);

  void add(const Values& values, const Box& cells);
  QuantileSearch finish();  // once

 private:
  void count_densely();
  void move_dense_counts();
  void keep_keys_in_ranges();
  void count_kept_keys();

  QuantileSearch search_;
  std::vector<std::uint64_t> keys_;  // that are not yet counted or kept

  // The first pass counts every key, in an array whose first element is for `first_prefix_`.
  std::vector<std::uint32_t> dense_;
  std::uint64_t first_prefix_ = 0;
  std::uint32_t shift_ = 0;
  std::uint64_t dense_total_ = 0;

  // Later passes keep the few keys that are in a range, and count those by sorting them. For each
  // part of the span of all ranges, `may_be_in_range_` says whether a range meets it.
  std::vector<std::uint64_t> kept_;
  std::vector<std::uint8_t> may_be_in_range_;
};

}  // namespace bw
