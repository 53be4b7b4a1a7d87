#include "census/analysis/runs.hpp"

#include "census/packer.hpp"

namespace census {

void sum_overlaps(std::vector<Overlap>& overlaps) {
  const auto pair = [](const Overlap& overlap) {
    return static_cast<std::uint64_t>(overlap.ours) << 32 | overlap.theirs;
  };
  std::ranges::sort(overlaps, {}, pair);
  std::size_t count = 0;
  for (const Overlap& overlap : overlaps) {
    if (count > 0 && pair(overlaps[count - 1]) == pair(overlap)) {
      overlaps[count - 1].cells += overlap.cells;
    } else {
      overlaps[count++] = overlap;
    }
  }
  overlaps.resize(count);
}

std::vector<Overlap> overlaps_between(std::span<const Run> theirs, std::span<const Run> ours,
                                      std::size_t our_fragments) {
  // A fragment mostly meets the same one row after row, so there is little left to sort.
  std::vector<Overlap> overlaps;
  std::vector<std::size_t> latest(our_fragments, SIZE_MAX);
  for_each_meeting(theirs, 0, ours, [&](std::size_t i, std::size_t j, std::uint32_t cells) {
    std::size_t& entry = latest[ours[j].fragment()];
    if (entry == SIZE_MAX || overlaps[entry].theirs != theirs[i].fragment()) {
      entry = overlaps.size();
      overlaps.push_back({theirs[i].fragment(), ours[j].fragment(), 0});
    }
    overlaps[entry].cells += cells;
  });
  sum_overlaps(overlaps);
  return overlaps;
}

bw::Bytes pack_runs(std::span<const Run> runs) {
  Packer packer((3 * runs.size() + 1) * max_varint_bytes);
  packer.whole(runs.size());
  Run previous{};
  for (const Run& run : runs) {
    packer.whole(run.begin - previous.end);
    packer.whole(run.end - run.begin);
    packer.whole(run.label ^ previous.label);
    previous = run;
  }
  return packer.bytes();
}

std::vector<Run> unpack_runs(const bw::Bytes& bytes) {
  Unpacker unpacker(bytes);
  std::vector<Run> runs(std::min<std::size_t>(unpacker.whole(), bytes.size()));
  Run previous{};
  for (Run& run : runs) {
    run.begin = previous.end + unpacker.whole();
    run.end = run.begin + unpacker.whole();
    run.label = previous.label ^ unpacker.whole();
    previous = run;
  }
  return runs;
}

}  // namespace census
