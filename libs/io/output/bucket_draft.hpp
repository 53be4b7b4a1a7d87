#pragma once

// How an output takes its name in an object store, which has no rename.
//
// A single file is a multipart upload, and appears when that is completed.
//
// A Zarr store cannot be opened without its metadata. So its files are copied to their keys only
// when it is published: first the chunks, then each array's metadata, and the root's last. Every
// object of the store is a copy of one in the staging area, which the server makes. A writer that
// has been fenced can therefore add nothing but the chunks that the job's log names.

#include "io/output/destination.hpp"

namespace bw::io {

inline constexpr const char* claimed_by_another =
    "another job has begun to publish it; let that job finish, or remove the store";

// `area` and `attempt` are URLs that end in a slash.
std::unique_ptr<Draft> make_bucket_draft(const Destination& destination, std::string area,
                                         std::string attempt);

}  // namespace bw::io
