#pragma once

#include <blockwork/detail/tail_file.hpp>
#include <blockwork/io/table.hpp>
#include <blockwork/options.hpp>
#include <blockwork/result.hpp>
#include <functional>

#include "census/catalog.hpp"
#include "census/criteria.hpp"
#include "census/layout.hpp"

namespace census {

struct CensusConfig {
  Source& source;
  Criteria criteria;
  Layout layout;
  std::optional<std::string> labels{};  // the path of --labels
  bw::Provenance provenance{};          // the settings and the inputs
  std::optional<bw::detail::TailFile> map{};
};

// Runs the census, and calls `finish` once the catalog has been written.
void run_census_plan(const CensusConfig& config, const bw::TableOutput<Row>& catalog,
                     bw::RunOptions options, const std::function<void(bw::Result&)>& finish);

}  // namespace census
