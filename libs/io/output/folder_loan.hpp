#pragma once

// A job's `finish` may add to an output that has just been published. That breaks the seal, so the
// output is sealed again afterwards. Meanwhile an empty hidden file beside it says that it is lent.
//
// If the launcher dies there, nothing tells the changes of its `finish` from a user's. The next
// writer then neither refuses nor destroys the output, but keeps it under another name.

#include <sys/types.h>

#include "io/output/destination.hpp"

namespace bw::io {

void lend_output(const Destination& destination, const fs::path& target);
// As StagingArea::take_back.
std::optional<std::string> take_output_back(const Destination& destination, const fs::path& target,
                                            const std::function<void()>& confirm);

bool is_lent(const fs::path& target, uid_t owner);
void end_loan(const fs::path& target);

}  // namespace bw::io
