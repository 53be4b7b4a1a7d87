#pragma once

// The staging area of an output in an object store: a prefix beside it.
//
//   .blockwork-JOB-OUTPUT-staged/
//     pieces-RANDOM/EPOCH-BLOCK-HASH.N    as in a folder
//     attempt-RANDOM/alive                the attempt is fenced by deleting this, and then the rest
//     attempt-RANDOM/upload-RANDOM        holds the id of a multipart upload, which fencing aborts
//     attempt-RANDOM/RANDOM               a part of the output, from which the writer has it copied

#include "io/output/destination.hpp"

namespace bw::io {

// The destination must outlive the area.
std::unique_ptr<StagingArea> make_bucket_area(const Destination& destination);

}  // namespace bw::io
