#pragma once

// A job's `finish` may add to an output that has just been published, which breaks the seal.
// Nothing tells those changes from what a user does meanwhile. So the next writer neither refuses
// nor destroys such an output, but keeps it under another name.
//
// A hidden file beside the output says that it is lent. That is empty while `finish` runs, and
// afterwards has the stamp of the changed output, so that a later edit is refused as usual.

#include <sys/types.h>

#include "io/output/destination.hpp"

namespace bw::io {

void lend_output(const Destination& destination, const fs::path& target);
// As StagingArea::take_back.
std::optional<std::string> take_output_back(const Destination& destination, const fs::path& target,
                                            const std::function<void()>& confirm);

bool is_lent(const fs::path& target, uid_t owner, const std::string& stamp);
void end_loan(const fs::path& target);

}  // namespace bw::io
