#pragma once

#include "protocol/record.hpp"

namespace bw {

// Aborts unless `next` may follow `before` in the ledger. A node calls it for every record that it
// proposes, in release builds too, so a bug in a policy ends that node before it can do harm.
// INVARIANTS.md explains each rule.
void require_valid_successor(const Record& before, const Record& next, std::uint32_t block_count,
                             bool slides = false);

}  // namespace bw
