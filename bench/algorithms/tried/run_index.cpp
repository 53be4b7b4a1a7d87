#include "algorithms/components/run_index.hpp"

#include <stdexcept>

namespace bw::components {
namespace {

// This also bounds the memory of the mask by that of the runs.
constexpr std::size_t max_words_per_run = 16;

}  // namespace

RunIndex::RunIndex(Runs runs) : runs_(runs) {
  bool is_in_order = true;
  for (std::uint32_t last_end = 0; const LabelRun& run : runs) {
    is_in_order &= (last_end <= run.begin) & (run.begin < run.end);
    last_end = run.end;
  }
  if (!is_in_order) throw std::logic_error("runs must have cells, rise, and not overlap");
  if (runs.empty() || runs.back().end / 32 > max_words_per_run * runs.size()) return;
  words_.resize(runs.back().end / 32 + 1);
  for (const LabelRun& run : runs) {
    Word& word = words_[run.end / 32];
    word.ends |= 1U << run.end % 32;
    ++word.ends_before;
  }
  for (std::uint32_t count = 0; Word& word : words_) {
    const std::uint32_t own = std::exchange(word.ends_before, count);
    count += own;
  }
}

}  // namespace bw::components
