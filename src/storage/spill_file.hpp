#pragma once

// A worker's scratch space for the states that do not fit in memory. The file has no name, so it
// goes when its process does, however that ends. It is never synced: nothing in it is the only
// copy of anything that was confirmed as saved.

#include "base/range_allocator.hpp"
#include "protocol/host.hpp"
#include "storage/file.hpp"

namespace bw::storage {

class SpillFile {
 public:
  // The file is made in `dir` at the first write.
  explicit SpillFile(Path dir) : dir_(std::move(dir)) {}

  // These block, and throw SpillFailed. A failed write spoils nothing that was written before.
  SpillExtent write(const Bytes& bytes);
  Bytes read(SpillExtent extent) const;

  // Its place is used again, so the file stays about as large as what is in it.
  void release(SpillExtent extent);
  std::uint64_t size() const { return ranges_.extent(); }

 private:
  [[noreturn]] void fail(std::string_view action, int error) const;

  Path dir_;
  File file_;
  RangeAllocator ranges_{SIZE_MAX};
};

}  // namespace bw::storage
