// Joins the blocks' sorted lists of pairs. There may be tens of millions, so the ids are divided
// into ranges that threads sort by themselves.

#include <blockwork/algorithms/persistence.hpp>

#include "base/threads.hpp"

namespace bw {
namespace {

using Pairs = std::span<const PersistencePair>;

constexpr std::size_t pairs_per_range = 1 << 15;
constexpr int max_threads = 16;

// The first id of each range, and one beyond the last, from an even sample of the pairs.
std::vector<std::int64_t> choose_ranges(std::span<const Pairs> lists) {
  constexpr std::size_t samples_per_range = 64;
  constexpr std::size_t spacing = pairs_per_range / samples_per_range;
  std::vector<std::int64_t> samples;
  std::size_t next = 0;
  for (const Pairs list : lists) {
    for (; next < list.size(); next += spacing) samples.push_back(list[next].id);
    next -= list.size();
  }
  std::ranges::sort(samples);
  std::vector<std::int64_t> firsts = {0};
  for (std::size_t i = samples_per_range; i < samples.size(); i += samples_per_range)
    firsts.push_back(samples[i]);
  firsts.push_back(INT64_MAX);
  return firsts;
}

}  // namespace

PersistenceTable sort_pairs(std::span<const Bytes> gathered) {
  std::vector<Pairs> lists;
  std::size_t count = 0;
  for (const Bytes& bytes : gathered) {
    if (!bytes.empty())
      count += lists.emplace_back(detail::elements_in<const PersistencePair>(bytes)).size();
  }
  PersistenceTable table;
  const std::array<std::function<void()>, 5> allocations = {
      [&] { table.id.resize(count); }, [&] { table.birth.resize(count); },
      [&] { table.death.resize(count); }, [&] { table.saddle.resize(count); },
      [&] { table.parent.resize(count); }};
  in_parallel(allocations.size(), std::min(max_threads, usable_cores()),
              [&](std::size_t column) { allocations[column](); });

  const std::vector<std::int64_t> firsts = choose_ranges(lists);
  in_parallel(firsts.size() - 1, std::min(max_threads, usable_cores()), [&](std::size_t range) {
    std::vector<PersistencePair> pairs;
    std::size_t row = 0;
    for (const Pairs list : lists) {
      const auto begin = std::ranges::lower_bound(list, firsts[range], {}, &PersistencePair::id);
      const auto end = std::ranges::lower_bound(list, firsts[range + 1], {}, &PersistencePair::id);
      row += begin - list.begin();
      pairs.insert(pairs.end(), begin, end);
    }
    std::ranges::sort(pairs, {}, &PersistencePair::id);
    for (const PersistencePair& pair : pairs) {
      table.id[row] = pair.id;
      table.birth[row] = pair.birth;
      table.death[row] = pair.death;
      table.saddle[row] = pair.saddle;
      table.parent[row++] = pair.parent;
    }
  });
  return table;
}

}  // namespace bw
