#pragma once

#include <functional>

#include "census/criteria.hpp"
#include "census/embedded.hpp"
#include "census/layout.hpp"
#include "census/outputs.hpp"

namespace census {

struct CensusConfig {
  Source& source;
  Criteria criteria;
  Layout layout;
  bw::Provenance provenance{};  // the settings and the inputs
};

struct DeclaredPlan {
  std::shared_ptr<const bw::detail::Plan> steps;
  // Of the finished job. Throws bw::JobFailed unless they are whole.
  std::function<std::vector<Catalog>(const bw::Result&)> catalogs;
};

// There are `outputs` for each of Criteria::cutoffs. Both arguments must outlive the result.
DeclaredPlan declare_plan(const CensusConfig& config, std::span<const Outputs> outputs,
                          std::optional<bw::detail::Basis> basis);

}  // namespace census
