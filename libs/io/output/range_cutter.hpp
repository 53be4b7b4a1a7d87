#pragma once

// Makes a single file in an object store from parts of any sizes, whose makers know no offsets.

#include "base/task_pool.hpp"
#include "io/output/destination.hpp"

namespace bw::io {

class RangeCutter {
 public:
  // Both must outlive it.
  RangeCutter(const Destination& destination, Draft& draft)
      : destination_(destination), draft_(draft) {}

  void append(const Part& part);  // one that is staged must be all of its file
  void catch_up();                // see OutputWriter
  void finish();

 private:
  void put_range();
  Bytes read(std::span<const Slice> slices) const;

  const Destination& destination_;
  Draft& draft_;
  std::int64_t ranges_ = 0;    // that have been put
  std::vector<Slice> slices_;  // of the next
  std::uint64_t bytes_ = 0;    // in those
  TaskPool senders_{4};        // each holds a range in memory
  TaskPool askers_{destination_.area().threads()};
};

}  // namespace bw::io
