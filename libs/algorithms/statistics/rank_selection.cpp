// Medians and quantiles of cells that one block holds.

#include <blockwork/kernel.hpp>
#include <numeric>

#include "algorithms/statistics/reduced_ranks.hpp"

namespace bw::statistics {
namespace {

constexpr std::size_t lane_count = 16;
// A network takes more steps for each value as they grow in number, and then selection is quicker.
constexpr std::size_t max_network_bytes = 1 << 20;

// As std::nth_element, but its partitions have no branch that the values decide. Those are
// mispredicted half of the time, which would take longer than to inflate the values.
template <class T>
void select(std::span<T> values, std::size_t rank) {
  const auto move_to_front = [&](auto belongs) {
    std::size_t front = 0;
    for (T& value : values) {
      const T moved = std::exchange(value, values[front]);
      values[front] = moved;
      front += belongs(moved) ? 1 : 0;
    }
    return front;
  };
  constexpr int max_partitions = 48;  // which bounds the work for the worst order of values
  for (int i = 0; i < max_partitions && values.size() > 3; ++i) {
    const T a = values[values.size() / 4];
    const T b = values[values.size() / 2];
    const T pivot = std::clamp(values[values.size() * 3 / 4], std::min(a, b), std::max(a, b));
    std::size_t front = move_to_front([&](T value) { return value < pivot; });
    if (front == 0) {
      front = move_to_front([&](T value) { return value == pivot; });
      if (rank < front) return;
    }
    values = rank < front ? values.first(front) : values.subspan(front);
    if (rank >= front) rank -= front;
  }
  std::ranges::nth_element(values, values.begin() + rank);
}

// Sorts each lane of `count` rows with Batcher's merge exchange. Its comparisons do not depend on
// the values, so one instruction makes them for all lanes.
template <class T>
BW_KERNEL void sort_lanes(T* rows, std::size_t count) {
  const std::size_t top = std::bit_ceil(count) / 2;
  for (std::size_t p = top; p > 0; p /= 2) {
    for (std::size_t q = top, start = 0, gap = p; gap > 0; gap = q - p, q /= 2, start = p) {
      // Steps through the rows whose bit p is as in `start`.
      for (std::size_t i = start; i + gap < count; i = (((i | p) + 1) & ~p) | start) {
        T* low = rows + i * lane_count;
        T* high = low + gap * lane_count;
#pragma GCC ivdep
#pragma GCC unroll 4
        for (std::size_t lane = 0; lane < lane_count; ++lane) {
          const T a = low[lane];
          const T b = high[lane];
          low[lane] = a < b ? a : b;
          high[lane] = a > b ? a : b;
        }
      }
    }
  }
}

// Copies the same lanes of each row, with infinity for NaN, and counts the values in each lane.
template <class T>
BW_KERNEL void load_lanes(std::span<const T* const> rows, std::size_t first, T* __restrict to,
                          std::int32_t* __restrict counts) {
  for (const T* row : rows) {
    __builtin_prefetch(row + first +
                       lane_count * 2);  // the rows are too many for the processor to follow
#pragma GCC ivdep
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < lane_count; ++lane) {
      const T value = row[first + lane];
      to[lane] = std::isnan(value) ? std::numeric_limits<T>::infinity() : value;
      counts[lane] += std::isnan(value) ? 0 : 1;
    }
    to += lane_count;
  }
}

template <class T>
class Selection {
 public:
  Selection(const Recipe& recipe, Reduced& part)
      : index_(recipe, part.box), cells_(part.box.cells()) {
    double* results = std::get<std::vector<double>>(part.numbers).data();
    for (const Wanted& one : recipe.wanted) {
      if (one.is_ranked()) targets_.push_back({one, results});
      results += cells_;
    }
    std::ranges::sort(targets_, {}, [](const Target& one) { return one.wanted.fraction; });
  }

  // For rows of `length` cells, each of which bears on a row of the result. Returns false, having
  // done nothing, if too many bear on one.
  bool sort_columns(std::span<const Batch> batches, std::size_t length) {
    std::vector<std::vector<const T*>> rows(cells_ / length);
    for (const Batch& batch : batches) {
      batch.values.for_each_row(batch.cells, [&](const Coords& first, auto row) {
        if constexpr (std::is_same_v<decltype(row), std::span<const T>>) {
          const std::int32_t group = *batch.groups_from(first);
          if (group >= 0) rows[index_.of(first, group) / length].push_back(row.data());
        }
      });
    }
    std::size_t most = 0;
    for (const auto& own : rows) most = std::max(most, own.size());
    if (most * lane_count * sizeof(T) > max_network_bytes) return false;
    // No row of lanes may straddle two lines of the cache.
    std::vector<T> buffer((most + 1) * lane_count);
    void* lanes = buffer.data();
    std::size_t room = buffer.size() * sizeof(T);
    std::align(64, 1, lanes, room);
    for (std::size_t i = 0; i < rows.size(); ++i) {
      for (std::size_t next = 0; next < length; next += lane_count) {
        const std::size_t first = std::min(next, length - lane_count);  // the last lanes overlap
        sort_some_columns(rows[i], first, static_cast<T*>(lanes), i * length + first);
      }
    }
    return true;
  }

  // Sorts the values by the cell of the result that they bear on, and selects among those of each.
  void select_in_each_cell(std::span<const Batch> batches) {
    std::vector<std::size_t> next(cells_ + 1);
    for (const Batch& batch : batches) {
      index_.for_each_value(batch, [&](std::int64_t cell, auto) { ++next[cell + 1]; });
    }
    std::partial_sum(next.begin(), next.end(), next.begin());
    std::vector<T> sorted(next.back());
    for (const Batch& batch : batches) {
      index_.for_each_value(batch, [&](std::int64_t cell, auto value) {
        sorted[next[cell]++] = static_cast<T>(value);
      });
    }
    for (std::size_t cell = 0, begin = 0; cell < cells_; begin = next[cell++]) {
      const auto values = std::span(sorted).subspan(begin, next[cell] - begin);
      std::size_t settled =
          0;  // no earlier value exceeds a later one, and those asked for are in place
      write(cell, std::ssize(values), [&](std::size_t rank) {
        const auto rest = values.subspan(settled);
        if (rank == settled) std::iter_swap(rest.begin(), std::ranges::min_element(rest));
        if (rank > settled) select(rest, rank - settled);
        settled = std::max(settled, rank + 1);
        return values[rank];
      });
    }
  }

 private:
  struct Target {
    Wanted wanted;
    double* results;
  };

  void sort_some_columns(std::span<const T* const> rows, std::size_t first, T* lanes,
                         std::size_t cell) {
    std::array<std::int32_t, lane_count> counts{};
    load_lanes(rows, first, lanes, counts.data());
    if (std::ranges::max(counts) == 0) return;
    sort_lanes(lanes, rows.size());
    for (std::size_t lane = 0; lane < lane_count; ++lane) {
      write(cell + lane, counts[lane],
            [&](std::size_t rank) { return lanes[rank * lane_count + lane]; });
    }
  }

  void write(std::size_t cell, std::int64_t count, const auto& value_at) const {
    if (count == 0) return;
    for (const auto& [wanted, results] : targets_) {
      const Position position(wanted.fraction, count);
      const auto low = static_cast<double>(value_at(position.below));
      results[cell] =
          ranked_result(wanted, position, low, static_cast<double>(value_at(position.above)));
    }
  }

  ResultIndex index_;
  std::size_t cells_;
  std::vector<Target> targets_;  // by rising fraction
};

}  // namespace

void select_ranks(const Recipe& recipe, std::span<const Batch> batches, Reduced& part) {
  if (batches.empty()) return;
  const int last = recipe.shape.size() - 1;
  const std::int64_t length = part.box.shape()[last];
  const bool has_columns =
      !recipe.reduces_rows() && std::cmp_greater_equal(length, lane_count) &&
      std::ranges::all_of(batches, [&](const Batch& batch) {
        return batch.has_one_group_in_a_row() && batch.cells.shape()[last] == length;
      });
  batches[0].values.visit([&]<class T>(std::span<const T>) {
    Selection<T> selection(recipe, part);
    if (!has_columns || !selection.sort_columns(batches, length))
      selection.select_in_each_cell(batches);
  });
}

}  // namespace bw::statistics
