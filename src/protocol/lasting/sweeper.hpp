#pragma once

#include "protocol/lasting/index_reader.hpp"

namespace bw {

// Removes the objects that no record can come to name, and notices if a copy has lost one.
//
// A copy uses only objects that were written for it, and those of the copy that it replaces. So an
// object that the record's copy does not use, and whose own copy can no longer be recorded, is
// garbage for good. A sweep may therefore take effect however late, and on a deposed coordinator.
// While a copy is set aside, every object that it could use stays.
class LastingSweeper {
 public:
  LastingSweeper(NodeContext& context, LastingPlace& place)
      : context_(context), place_(place), reader_(place, /*keeps_blobs=*/false) {}

  bool is_ready() const { return !began_at_ && context_.now >= ready_at_; }
  // No copy that began before `open_from` may yet be recorded, unless the record names it.
  void sweep(const Record& record, std::uint64_t open_from);
  void check(const LastingCopy& copy) { begin(copy, {}); }  // It removes nothing.

  // Whether the last sweep or check found every object of its copy.
  bool has_found_all() const { return has_found_all_; }

  // LastingCopy::began_in of the latest copy that was found damaged, or 0.
  std::uint64_t damaged_copy() const { return damaged_copy_; }

 private:
  // The copies whose objects may be removed, by when they began.
  struct Closed {
    std::uint64_t after = 0;
    std::uint64_t before = 0;
  };

  void begin(const LastingCopy& copy, Closed closed);
  void on_listing(const ObjectSizes& objects, std::uint64_t copy, Closed closed);
  void end();

  NodeContext& context_;
  LastingPlace& place_;
  IndexReader reader_;
  std::optional<Time> began_at_;
  Time ready_at_{};
  std::uint64_t damaged_copy_ = 0;
  bool has_found_all_ = false;
  CallbackGuard guard_;
};

// Once the result of this record is published, all of its copies are garbage. But --from-start may
// begin the same run again, and its copies must stay.
inline bool is_garbage_once_published(ObjectName object, const Record& record) {
  return object.began_in < record.version;
}

}  // namespace bw
