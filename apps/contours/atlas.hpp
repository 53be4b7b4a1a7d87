#pragma once

// The atlas of docs/spec/contours.md. Start reading at plan.cpp, and then detector.cpp.

#include <blockwork/io/dataset.hpp>
#include <blockwork/job.hpp>

#include "contours/request.hpp"

namespace contours {

// A block's state: the eddies of its snapshot, already serialized for the join.
using Found = bw::Bytes;

class Atlas {
 public:
  // Inspects the dataset, which has the request's files. Throws bw::BadInput.
  static std::unique_ptr<Atlas> declare(const Request& request, const bw::Dataset& dataset,
                                        bw::RunOptions options);

  virtual ~Atlas() = default;

  // Its callbacks refer to this object.
  virtual bw::Job<Found>& job() = 0;
  // Call it as the job's `finish`. It adds the counts to the notes.
  virtual void finish(bw::Result& result) const = 0;
};

// `blockwork contours`. Its own options are in `options.arguments`. Throws bw::BadInput.
int main(bw::RunOptions options);

}  // namespace contours
