#pragma once

// Makes a single file in an object store from parts of any sizes, whose makers know no offsets.

#include <mutex>

#include "base/task_pool.hpp"
#include "io/output/destination.hpp"

namespace bw::io {

class RangeCutter {
 public:
  // Both must outlive it.
  RangeCutter(const Destination& destination, Draft& draft)
      : destination_(destination), draft_(draft) {}

  // Begins with so many bytes of the earlier output. Throws BadInput if those cannot be read.
  void keep(std::int64_t bytes);
  void append(const Part& part);  // one that is staged must be all of its file
  void catch_up();                // see OutputWriter
  // Both wait for all ranges. The second gives the last one to the caller, unless that is full.
  void finish();
  Bytes take_rest();

 private:
  static constexpr int ranges_in_memory = 6;

  void put_range();
  void fetch_and_send(std::int64_t index, std::vector<Slice> slices);

  const Destination& destination_;
  Draft& draft_;
  std::int64_t ranges_ = 0;    // that have been put
  std::vector<Slice> slices_;  // of the next
  std::uint64_t bytes_ = 0;    // in those
  std::mutex mutex_;           // is held to add to `senders_`
  TaskPool senders_{ranges_in_memory};
  TaskPool askers_{256};  // each only waits for another machine
};

}  // namespace bw::io
