#pragma once

// On separate machines, a resume writes an output again if it is gone. A later job that reads it
// then has another fingerprint, since the file has a new time. So the machines also know such a job
// by the seals of the outputs that it reads, and agree on the fingerprint that it had first. An
// output that the program has amended or renamed has no seal that counts, and is hashed instead.
//
// Likewise, a finished job is known by its input's paths, sizes and times, for when that has been
// restored from a backup. To take it for the same needs the user's word.

#include <blockwork/options.hpp>

#include "job/sequence_dir.hpp"

namespace bw {

struct Fingerprints {
  Hash present;
  Hash first;
  std::optional<Hash> input{};  // of its stamps, if the job depends on an earlier output
  Hash without_versions{};
  std::vector<FileStamp> stamps{};  // of all input that the engine compares
};

// `seal_of` is given the number of an earlier output (earlier_output.hpp), and returns an empty
// text unless that is just as it was written. Throws BadInput, also to ask for --unchanged.
Fingerprints fingerprints_of(const SequenceDir& dir, int jobs_before, const detail::Plan& plan,
                             const RunOptions& options, const std::vector<FileStamp>& stamps,
                             const std::function<std::string(int)>& seal_of);

// Call it when the job's result is saved. It does what it can.
void note_finished(const SequenceDir& dir, const Fingerprints& own);

// Call it before an unfinished job runs. A seal says what was written, and not what the job has
// read: the old output may have been changed under it, which only a job's end is sure to notice. So
// to go on with a new one takes the user's word, once.
bool may_go_on(const SequenceDir& dir, int job, const Fingerprints& own);

}  // namespace bw
