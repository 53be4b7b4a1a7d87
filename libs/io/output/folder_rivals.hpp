#pragma once

// Keeps the writers of several jobs apart, where they publish to one path in a file system.
//
// A rename has no condition, and a writer may stall between its check and its rename. So each marks
// its attempt, withdraws the marked drafts of other jobs, and only then checks. Of two writers, one
// thus loses its draft or sees the other's output.

#include "base/held_folder.hpp"
#include "io/output/destination.hpp"

namespace bw::io {

inline constexpr const char* name_in_attempt = "output.part";

// Gives the draft in an attempt's folder a name from which its writer does not publish. Returns
// false on failure, and then errno says why.
bool withdraw_draft(const fs::path& attempt);
bool has_withdrawn_draft(const fs::path& attempt);

void mark_and_withdraw_rivals(const Destination& destination, const fs::path& attempt,
                              const fs::path& target);

// Where names cannot be exchanged, a writer moves the earlier output aside first, and may die or
// stall just then. This puts that output back, so that no job takes the name for a vacant one.
void restore_what_is_set_aside(const Destination& destination, const fs::path& target,
                               const Ownership& ownership);

}  // namespace bw::io
