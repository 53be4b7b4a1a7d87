#pragma once

#include <blockwork/bytes.hpp>
#include <functional>
#include <vector>

namespace bw {

using ComputePart = std::function<Bytes(std::size_t part)>;

// Under `blockwork node` or Slurm every machine runs the whole program, also what comes before the
// job. This shares out such work, as reading the headers of thousands of files. It returns
// `compute(part)` for each part, most of which another machine has computed.
//
// `compute` must give the same on every machine for the same `topic`, which names the work and all
// that it depends on. A result that another machine made may be up to a minute old. A machine
// computes a part itself if it comes late, if the ledger does not answer, or if the part failed
// elsewhere or has a megabyte or more. What `compute` throws here is passed on.
std::vector<Bytes> share_work(const Bytes& topic, std::size_t parts, const ComputePart& compute);

// Whether this program is one of several that `blockwork node` or Slurm has started for a job. If
// not, and in callbacks, share_work computes every part itself.
bool has_several_hosts();

}  // namespace bw
