#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <blockwork/links.hpp>

namespace bw {

// A rule states a block's sources apart from its targets, and a job would hang if they disagreed.
inline void expect_partners_to_follow_from_targets(const Links& links) {
  const Links table(links.block_count(), [&](BlockId block) {
    return std::vector(links.targets(block).begin(), links.targets(block).end());
  });
  for (BlockId block; block.value < links.block_count(); ++block.value)
    ASSERT_TRUE(std::ranges::equal(links.partners(block), table.partners(block))) << block.value;
}

}  // namespace bw
