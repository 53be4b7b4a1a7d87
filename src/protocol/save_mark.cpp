#include "protocol/save_mark.hpp"

namespace bw {

std::optional<SaveMark> SaveMark::of(const Record& record) {
  const Lineage& lineage = record.lineage;
  if (lineage.terms.empty()) return std::nullopt;
  return SaveMark{record.run, record.version, lineage.saves, lineage.terms.back().coordinator};
}

bool SaveMark::is_ahead_of(const Record& record) const {
  return record.run == run &&
         (record.version < version || !record.lineage.extends({saves, {{saves, coordinator}}}));
}

}  // namespace bw
