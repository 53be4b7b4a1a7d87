#include "protocol/lineage.hpp"

#include <algorithm>

namespace bw {

void Lineage::add_save(std::uint64_t coordinator) {
  ++saves;
  if (!terms.empty() && terms.back().coordinator == coordinator) return;
  terms.push_back({saves, coordinator});
  if (terms.size() > max_terms) terms.erase(terms.begin());
}

bool Lineage::extends(const Lineage& earlier) const {
  if (saves < earlier.saves) return false;
  const auto term = std::find_if(terms.rbegin(), terms.rend(),
                                 [&](const Term& one) { return one.first <= earlier.saves; });
  if (earlier.terms.empty() || term == terms.rend()) return true;
  return term->coordinator == earlier.terms.back().coordinator;
}

}  // namespace bw
