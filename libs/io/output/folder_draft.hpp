#pragma once

// How an output takes its name in a file system: by one rename out of an attempt's folder.

#include <sys/types.h>

#include "io/output/destination.hpp"

namespace bw::io {

// Asks another machine for the Checksum of a file in the staging area. See detail/errands.hpp.
struct ChecksumErrand {
  std::string file;
  std::uint64_t max_bytes = 0;
};

// `folder` is that of an attempt.
std::unique_ptr<Draft> make_folder_draft(const Destination& destination, fs::path folder,
                                         fs::path target);

// What has the name `target`, without following a link. `owner` is that of the files that we make.
std::optional<Occupant> occupant_of(const Destination& destination, const fs::path& target,
                                    uid_t owner);

}  // namespace bw::io
