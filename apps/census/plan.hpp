#pragma once

#include <blockwork/options.hpp>
#include <blockwork/result.hpp>
#include <functional>

#include "census/catalog.hpp"
#include "census/criteria.hpp"
#include "census/layout.hpp"

namespace census {

struct Survey {
  Source& source;
  Criteria criteria;
  Layout layout;
};

// Runs the census, and calls `finish` with the complete catalog.
void run_survey(const Survey& survey, bw::RunOptions options,
                const std::function<void(const Catalog&, bw::Result&)>& finish);

}  // namespace census
