#pragma once

// Finds which runs of two lists touch. Walking both lists side by side would make each step wait
// for the one before. A bit mask lets each run find its partners by itself, by counting bits. See
// journal/labelling-speed.md.

#include <bit>

#include "algorithms/components/runs.hpp"

namespace bw::components {

class RunIndex {
 public:
  // The runs must outlive this. Throws std::logic_error unless they rise without overlapping.
  explicit RunIndex(Runs runs);

  // Moves each of `others` back by `shift`, widens it by `margin` cells at both ends, and calls
  // `visit(i, j, cells)` for each indexed run j that others[i] then overlaps. `cells` is the size
  // of the overlap, or 0 if their kinds differ.
  //
  // It also calls `visit` with 0 cells for some runs that do not overlap, since a branch on that
  // could not be predicted. A caller that matters is a BW_KERNEL, to count bits in one step.
  [[gnu::always_inline]] void for_each_partner(Runs others, std::int64_t shift, int margin,
                                               const auto& visit) const {
    if (runs_.empty()) return;
    const Runs runs = runs_;
    const Word* const words = words_.empty() ? nullptr : words_.data();
    const std::int64_t last_end = runs.back().end;
    std::size_t first = 0;  // the first run that ends after `begin`
    for (std::size_t i = 0; i < others.size(); ++i) {
      const LabelRun other = others[i];
      const std::int64_t begin = std::max<std::int64_t>(other.begin - shift - margin, 0);
      const std::int64_t end = other.end - shift + margin;
      if (begin >= last_end) return;
      if (words != nullptr) {
        const Word word = words[begin >> 5];
        first = word.ends_before + std::popcount(word.ends << (~begin & 31));
      } else {
        while (runs[first].end <= begin) ++first;
      }
      std::size_t j = first;
      do {
        const std::int64_t cells =
            std::min<std::int64_t>(end, runs[j].end) - std::max<std::int64_t>(begin, runs[j].begin);
        const bool counts = (cells > 0) & (runs[j].kind == other.kind);
        visit(i, j, static_cast<std::uint32_t>(cells) & -std::uint32_t{counts});
      } while (++j < runs.size() && runs[j].begin < end);
    }
  }

  // The same for cells that are neighbors, in the row that `shift` leads to from an indexed run.
  [[gnu::always_inline]] void for_each_partner(Runs others, const RowShift& shift,
                                               const auto& visit) const {
    for_each_partner(others, shift.offset, shift.spare_axes > 0 ? 1 : 0, visit);
  }

 private:
  struct Word {
    std::uint32_t ends = 0;  // a bit for each of 32 offsets, which is set if it is a run's `end`
    std::uint32_t ends_before = 0;
  };

  Runs runs_;
  std::vector<Word> words_;  // none if the runs are so few that walking through them is quicker
};

}  // namespace bw::components
