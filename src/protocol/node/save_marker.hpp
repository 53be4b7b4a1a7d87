#pragma once

#include <deque>

#include "protocol/context.hpp"

namespace bw {

// Keeps this machine's SaveMark up to date. No round and no checkpoint waits for it: only the
// deletion of older replicas does, in the store, and the log's line about a commit.
class SaveMarker {
 public:
  explicit SaveMarker(NodeContext& context) : context_(context) {}

  // Whether an earlier process on this machine knew of more than this record has.
  bool is_ahead_of(const Record& record) const;

  // Call it with each new record, before anything else acts on that.
  void on_record(const Record& before, const Record& record);

  // Logs a commit of a record that it has been given, once the mark is durable. A disk that refuses
  // the mark, or hangs through many commits, does not keep them out of the log.
  void note_commit(std::string detail);

 private:
  struct Unnoted {
    std::uint64_t mark = 0;  // `marks_` at the time
    std::string detail;
  };

  void sync();
  void note_synced_commits();

  NodeContext& context_;
  std::uint64_t marks_ = 0;   // how many the store has been given
  std::uint64_t synced_ = 0;  // and for how many of those it has answered
  bool is_syncing_ = false;
  std::deque<Unnoted> unnoted_;
};

}  // namespace bw
