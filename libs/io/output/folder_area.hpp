#pragma once

// The staging area of an output in a file system: a folder beside it that only this user can enter.
//
//   .blockwork-JOB-OUTPUT-staged/
//     markers/KIND-INSTANCE-MACHINE        one from each launcher, so that sharing is seen
//     pieces-RUN-RANDOM/EPOCH-BLOCK-HASH.N one folder for each worker
//     attempt-RANDOM/output.part           one folder for each attempt
//
// The names inside cannot be guessed. So even if another account makes a folder of this name after
// the job has removed its own, a process that had stalled finds nothing there to publish.

#include "io/output/destination.hpp"

namespace bw::io {

// Throws BadInput if nothing can be made beside the output. The destination must outlive the area.
std::unique_ptr<StagingArea> make_folder_area(const Destination& destination);

}  // namespace bw::io
