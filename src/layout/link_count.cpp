#include "layout/link_count.hpp"

namespace bw {
namespace {

// All blocks or, in a very large job, a short range from each of many equal parts. Their offsets
// follow the golden ratio, so that they are not in step with the grid's rows or with the placement.
std::vector<BlockRange> sample_of(std::uint64_t block_count) {
  constexpr std::uint64_t parts = 4096;
  constexpr std::uint64_t length = 16;
  if (block_count < 2 * parts * length) return {{BlockId(0), BlockId(block_count)}};
  const std::uint64_t choices = block_count / length;
  std::vector<BlockRange> ranges;
  for (std::uint64_t part = 0; part < parts; ++part) {
    const std::uint32_t fraction = part * 0x9e37'79b9;
    const BlockId first((part * choices + (fraction * choices >> 32)) / parts * length);
    ranges.push_back({first, first + length});
  }
  return ranges;
}

}  // namespace

Owners owners_of(const Placement& placement) {
  Owners owners;
  for (const Placement::Range& range : placement.ranges) {
    owners.resize(range.blocks.end.value, range.worker);
  }
  return owners;
}

LinkCount count_links(const Owners& owners, std::span<const Links> exchanges) {
  std::uint64_t blocks = 0;
  std::uint64_t all = 0;
  std::uint64_t between_workers = 0;
  std::uint64_t between_machines = 0;
  for (const BlockRange range : sample_of(owners.size())) {
    blocks += range.size();
    for (const Links& exchange : exchanges) {
      for (std::uint32_t block = range.first.value; block < range.end.value; ++block) {
        for (const BlockId partner : exchange.partners(BlockId(block))) {
          ++all;
          between_workers += owners[partner.value] != owners[block] ? 1 : 0;
          between_machines += owners[partner.value].machine != owners[block].machine ? 1 : 0;
        }
      }
    }
  }
  const double scale = static_cast<double>(owners.size()) / static_cast<double>(blocks);
  return {scale * static_cast<double>(all), scale * static_cast<double>(between_workers),
          scale * static_cast<double>(between_machines)};
}

}  // namespace bw
