#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <blockwork/algorithms/quantile_search.hpp>
#include <blockwork/kernel.hpp>
#include <cmath>
#include <set>

#include "algorithms/statistics/ranks.hpp"

namespace bw {
namespace {

using statistics::key_of;
using statistics::Position;
using statistics::value_of;

// These limit a merged value to 1 MB in the first pass, in which every block may fill all bins.
// Later passes allow 64 MB, since each block then has few keys in the ranges that are left.
constexpr std::size_t max_first_bins = 1 << 16;
constexpr std::size_t max_later_bins = 1 << 22;  // of all ranges
constexpr std::size_t min_bins_per_range = 1 << 8;

// The first pass counts keys in an array of 2^`dense_bits` bins, which fits in a core's cache. If
// there are fewer than `min_dense_keys`, it sorts them instead.
constexpr int dense_bits = 18;
constexpr std::size_t min_dense_keys = 1 << 12;
constexpr int filter_bits = 15;

constexpr std::size_t max_waiting_keys = 1 << 12;
constexpr std::size_t max_kept_keys = 1 << 20;

// Writes the keys of the values that are present, and returns how many those are.
template <class T>
BW_KERNEL std::size_t write_keys(std::span<const T> values, std::uint64_t* __restrict keys) {
  std::size_t present = 0;
  for (std::size_t i = 0; i < values.size(); ++i) {
    keys[i] = key_of(static_cast<double>(values[i]));
    present += std::isnan(values[i]) ? 0 : 1;
  }
  if (present == values.size() || present == 0) return present;
  for (std::size_t i = 0, next = 0; i < values.size(); ++i) {
    keys[next] = keys[i];
    next += std::isnan(values[i]) ? 0 : 1;
  }
  return present;
}

BW_KERNEL std::pair<std::uint64_t, std::uint64_t> extremes(std::span<const std::uint64_t> keys) {
  std::uint64_t least = UINT64_MAX;
  std::uint64_t greatest = 0;
  for (const std::uint64_t key : keys) {
    least = std::min(least, key);
    greatest = std::max(greatest, key);
  }
  return {least, greatest};
}

// How many bits to drop from a number so that it has at most `bits`.
std::uint32_t excess_bits(std::uint64_t number, int bits) {
  return std::max(static_cast<int>(std::bit_width(number)) - bits, 0);
}

// Must be called in the order of the prefixes.
void append(std::vector<KeyCounts::Bin>& bins, std::uint64_t prefix, std::int64_t count) {
  if (bins.empty() || bins.back().prefix != prefix) bins.push_back({prefix, 0});
  bins.back().count += count;
}

// The fewest further bits to drop that leave at most `max_bins`.
std::uint32_t bits_to_drop(std::span<const KeyCounts::Bin> bins, std::size_t max_bins) {
  // Dropping one more bit, the n-th, joins `joined_by[n]` pairs of adjacent bins.
  std::array<std::size_t, 65> joined_by{};
  for (std::size_t i = 1; i < bins.size(); ++i) {
    ++joined_by[std::bit_width(bins[i].prefix ^ bins[i - 1].prefix)];
  }
  std::uint32_t bits = 0;
  for (std::size_t left = bins.size(); left > max_bins;) left -= joined_by[++bits];
  return bits;
}

}  // namespace

void KeyCounts::merge(const KeyCounts& other, std::size_t max_bins) {
  const std::uint32_t common = std::max(shift, other.shift);
  std::vector<Bin> all;
  all.reserve(bins.size() + other.bins.size());
  auto theirs = other.bins.begin();
  const auto take_theirs_up_to = [&](std::uint64_t prefix) {
    for (; theirs != other.bins.end(); ++theirs) {
      const std::uint64_t its_prefix = theirs->prefix >> (common - other.shift);
      if (its_prefix > prefix) return;
      append(all, its_prefix, theirs->count);
    }
  };
  for (const Bin& bin : bins) {
    take_theirs_up_to(bin.prefix >> (common - shift));
    append(all, bin.prefix >> (common - shift), bin.count);
  }
  take_theirs_up_to(UINT64_MAX);

  const std::uint32_t dropped = all.size() > max_bins ? bits_to_drop(all, max_bins) : 0;
  shift = common + dropped;
  if (dropped == 0) {
    bins = std::move(all);
    return;
  }
  bins.clear();
  for (const Bin& bin : all) append(bins, bin.prefix >> dropped, bin.count);
}

QuantileSearch::QuantileSearch(std::vector<double> fractions, std::uint32_t block_count)
    : fractions_(std::move(fractions)), block_count_(block_count), ranges_(1) {
  for (const double fraction : fractions_) {
    if (fraction >= 0 && fraction <= 1) continue;
    throw BadInput(fmt::format("a quantile must be from 0 to 1, and not {}", fraction));
  }
}

std::vector<double> QuantileSearch::values() const {
  if (!is_done()) throw std::logic_error("quantiles were read before their search had ended");
  std::vector<double> values(fractions_.size(), std::nan(""));
  for (std::size_t i = 0; i < values.size() && count_ > 0; ++i) {
    const Position position(fractions_[i], count_);
    values[i] = position.interpolate(found_.at(position.below), found_.at(position.above));
  }
  return values;
}

std::vector<double> QuantileSearch::lower_values() const {
  std::vector<double> lower = values();
  for (std::size_t i = 0; i < lower.size() && count_ > 0; ++i) {
    lower[i] = found_.at(Position(fractions_[i], count_).below);
  }
  return lower;
}

void QuantileSearch::merge(const QuantileSearch& other) {
  for (std::size_t i = 0; i < std::min(ranges_.size(), other.ranges_.size()); ++i) {
    ranges_[i].counts.merge(other.ranges_[i].counts, max_bins());
  }
  blocks_counted_ += other.blocks_counted_;
  end_pass_if_complete();
}

std::size_t QuantileSearch::max_bins() const {
  return passes_ == 0 ? max_first_bins
                      : std::max(max_later_bins / ranges_.size(), min_bins_per_range);
}

// Ending the pass in the last combination means that only the narrowed ranges are broadcast.
void QuantileSearch::end_pass_if_complete() {
  if (blocks_counted_ != block_count_) return;
  if (passes_ == 0) {
    for (const KeyCounts::Bin& bin : ranges_[0].counts.bins) count_ += bin.count;
    std::set<std::int64_t> ranks;
    for (std::size_t i = 0; i < fractions_.size() && count_ > 0; ++i) {
      const Position position(fractions_[i], count_);
      ranks.insert({position.below, position.above});
    }
    ranges_[0].ranks.assign(ranks.begin(), ranks.end());
  }
  std::vector<Range> narrower;
  for (const Range& range : ranges_) narrow(range, narrower);
  ranges_ = std::move(narrower);
  blocks_counted_ = 0;
  ++passes_;
}

void QuantileSearch::narrow(const Range& range, std::vector<Range>& narrower) {
  const std::uint32_t shift = range.counts.shift;
  auto rank = range.ranks.begin();
  std::int64_t keys_below = range.keys_below;
  for (const auto& [prefix, count] : range.counts.bins) {
    const auto end = std::lower_bound(rank, range.ranks.end(), keys_below + count);
    if (shift > 0 && end != rank) {
      const std::uint64_t first = prefix << shift;
      narrower.push_back({first, first | ((1ULL << shift) - 1), keys_below, {rank, end}, {}});
    }
    for (; shift == 0 && rank != end; ++rank) found_[*rank] = value_of(prefix);
    rank = end;
    keys_below += count;
  }
  if (rank != range.ranks.end()) {
    throw std::runtime_error("the cells changed between two passes of a search for quantiles");
  }
}

QuantileSearch::Pass::Pass(QuantileSearch search) : search_(std::move(search)) {
  if (search_.passes_ == 0) return;
  first_prefix_ = search_.ranges_.front().first;
  shift_ = excess_bits(search_.ranges_.back().last - first_prefix_, filter_bits);
  may_be_in_range_.resize((1 << filter_bits) + 1);  // the last stands for keys outside the span
  for (const Range& range : search_.ranges_) {
    std::fill(&may_be_in_range_[(range.first - first_prefix_) >> shift_],
              &may_be_in_range_[(range.last - first_prefix_) >> shift_] + 1, 1);
  }
}

void QuantileSearch::Pass::add(const Values& values, const Box& cells) {
  values.for_each_row(cells, [&](const Coords&, auto row) {
    while (!row.empty()) {
      const auto part = row.first(std::min(row.size(), max_waiting_keys));
      const std::size_t old = keys_.size();
      keys_.resize(old + part.size());
      keys_.resize(old + write_keys(part, &keys_[old]));
      row = row.subspan(part.size());
      if (keys_.size() < min_dense_keys) continue;
      search_.passes_ == 0 ? count_densely() : keep_keys_in_ranges();
    }
  });
}

QuantileSearch QuantileSearch::Pass::finish() {
  if (search_.passes_ == 0) {
    move_dense_counts();
    kept_ = std::move(keys_);
  } else {
    keep_keys_in_ranges();
  }
  count_kept_keys();
  search_.blocks_counted_ = 1;
  search_.end_pass_if_complete();
  return std::move(search_);
}

// The array spans a few times the range of the keys that it was made for, and is made anew if a key
// falls outside it.
void QuantileSearch::Pass::count_densely() {
  constexpr std::uint64_t size = 1 << dense_bits;
  auto [least, greatest] = extremes(keys_);
  const bool fits = !dense_.empty() && least >> shift_ >= first_prefix_ &&
                    (greatest >> shift_) - first_prefix_ < size;
  if (!fits || dense_total_ + keys_.size() > UINT32_MAX) {
    move_dense_counts();
    if (const KeyCounts& counts = search_.ranges_[0].counts; !counts.bins.empty()) {
      least = std::min(least, counts.bins.front().prefix << counts.shift);
      greatest = std::max(greatest, counts.bins.back().prefix << counts.shift);
    }
    shift_ = excess_bits(greatest - least, dense_bits - 1);
    const std::uint64_t middle = (least + (greatest - least) / 2) >> shift_;
    first_prefix_ = middle - std::min(middle, size / 2);
    dense_.assign(size, 0);
  }
  std::uint32_t* const counts = dense_.data();
  const std::uint32_t shift = shift_;
  const std::uint64_t first = first_prefix_;
  for (const std::uint64_t key : keys_) ++counts[(key >> shift) - first];
  dense_total_ += keys_.size();
  keys_.clear();
}

void QuantileSearch::Pass::move_dense_counts() {
  KeyCounts counts{shift_, {}};
  for (std::size_t i = 0; i < dense_.size(); ++i) {
    if (dense_[i] > 0) counts.bins.push_back({first_prefix_ + i, dense_[i]});
  }
  search_.ranges_[0].counts.merge(counts, search_.max_bins());
  dense_.clear();
  dense_total_ = 0;
}

void QuantileSearch::Pass::keep_keys_in_ranges() {
  const std::uint8_t* const may_be_in_range = may_be_in_range_.data();
  const std::uint32_t shift = shift_;
  const std::uint64_t first = first_prefix_;
  for (const std::uint64_t key : keys_) {
    const std::uint64_t part = std::min<std::uint64_t>((key - first) >> shift, 1 << filter_bits);
    if (may_be_in_range[part] == 0) continue;
    const auto range = std::ranges::lower_bound(search_.ranges_, key, {}, &Range::last);
    if (range != search_.ranges_.end() && key >= range->first) kept_.push_back(key);
  }
  keys_.clear();
  if (kept_.size() >= max_kept_keys) count_kept_keys();
}

void QuantileSearch::Pass::count_kept_keys() {
  std::ranges::sort(kept_);
  auto key = kept_.begin();
  for (Range& range : search_.ranges_) {
    KeyCounts counts;
    for (; key != kept_.end() && *key <= range.last; ++key) append(counts.bins, *key, 1);
    if (!counts.bins.empty()) range.counts.merge(counts, search_.max_bins());
  }
  kept_.clear();
}

}  // namespace bw
