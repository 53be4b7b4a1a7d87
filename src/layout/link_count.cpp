#include "layout/link_count.hpp"

namespace bw {

Owners owners_of(const Placement& placement) {
  Owners owners;
  for (const Placement::Range& range : placement.ranges) {
    owners.resize(range.blocks.end.value, range.worker);
  }
  return owners;
}

LinkCount count_links(const Owners& owners, std::span<const Links> exchanges) {
  std::uint64_t all = 0;
  std::uint64_t between_workers = 0;
  std::uint64_t between_machines = 0;
  for (const Links& exchange : exchanges) {
    for (std::uint32_t block = 0; block < owners.size(); ++block) {
      for (const BlockId partner : exchange.partners(BlockId(block))) {
        ++all;
        between_workers += owners[partner.value] != owners[block] ? 1 : 0;
        between_machines += owners[partner.value].machine != owners[block].machine ? 1 : 0;
      }
    }
  }
  return {static_cast<double>(all), static_cast<double>(between_workers),
          static_cast<double>(between_machines)};
}

}  // namespace bw
