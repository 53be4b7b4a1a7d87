#pragma once

#include <blockwork/options.hpp>
#include <blockwork/result.hpp>
#include <functional>

#include "census/criteria.hpp"
#include "census/layout.hpp"
#include "census/outputs.hpp"

namespace census {

struct CensusConfig {
  Source& source;
  Criteria criteria;
  Layout layout;
  bw::Provenance provenance{};  // the settings and the inputs
};

// Runs the census, and calls `finish` once all has been written. There are `outputs` for each of
// Criteria::cutoffs.
void run_census_plan(const CensusConfig& config, std::span<const Outputs> outputs,
                     bw::RunOptions options, const std::function<void(bw::Result&)>& finish);

}  // namespace census
