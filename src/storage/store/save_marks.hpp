#pragma once

// A store keeps each SaveMark in the name of an empty file, for the reasons that run_mark.hpp
// gives. So a disk that is full can still be marked, and can then delete its old replicas.

#include <mutex>

#include "protocol/save_mark.hpp"
#include "storage/file.hpp"

namespace bw::storage {

std::vector<SaveMark> save_marks(const Path& store);
// Whether any mark in the store shows that a ledger with this record has gone back.
bool is_marked_beyond(const Path& store, const Record& record);

// Makes sure that the store durably has the record's mark, or one beyond it, if its disk allows. It
// replaces none, so it may run beside the store's node.
void add_save_mark(const Path& store, const Record& record);
// For an operator who gives up what was saved.
void drop_save_marks(const Path& store);

// Replaces the marks of a store, for its node. Any thread may call it.
class MarkWriter {
 public:
  explicit MarkWriter(Path store) : store_(std::move(store)) {}

  void set(const SaveMark& mark);  // never waits for the disk
  // Blocks until the latest mark is durable. Returns false if the disk refuses it.
  bool sync();

 private:
  std::optional<SaveMark> wanted();
  bool write(const SaveMark& mark) const;

  const Path store_;
  std::mutex wanted_mutex_;
  std::optional<SaveMark> wanted_;
  std::mutex disk_mutex_;  // guards the rest
  std::optional<SaveMark> durable_;
  bool is_path_synced_ = false;
};

}  // namespace bw::storage
