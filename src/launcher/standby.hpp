#pragma once

// A machine whose disk has no room for the job's directory cannot join, since it has no lock to
// keep a second launcher out. But that is a fault of one machine, and no mistake of the user's. So
// it stands by while the others work.

#include "job/program_dir.hpp"
#include "protocol/publishing/attempts.hpp"

namespace bw {

// The others have finished the job meanwhile, and `machine` has written its output.
struct DoneElsewhere {
  Record record;
  std::string machine;
};

// Locks `dir`, as soon as there is room. Throws DoneElsewhere, the failure of the job, or what
// JobDir::lock() does.
void lock_or_stand_by(JobDir& dir, const JobFile& file, const JobPlace& place,
                      const Outputs& outputs);

}  // namespace bw
