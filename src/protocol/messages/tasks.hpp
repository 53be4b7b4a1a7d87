#pragma once

// What a node asks of its workers in a job that slides (detail/slide.hpp). A worker keeps nothing
// from one task to the next: the node holds all results, and decides what is to be done with them.

#include <variant>

#include "core/blob.hpp"
#include "protocol/output_log.hpp"

namespace bw {

// Names one run of one task in the whole job. All workers of a team know it by the same id.
using TaskId = Id<struct TaskTag, std::uint64_t>;

// In the output's log and in a commit, window w counts as round w + 1.
inline Round round_of_window(std::int64_t window) {
  return Round(static_cast<std::uint64_t>(window) + 1);
}

namespace task {

// Loads the window's blocks and takes them through the plan's steps. Every worker of the team is
// given this task, and has a share of the blocks. Only the first gives pieces and results to its
// node: `kept` and `seam`, each a serialized list. The others are done with no results.
struct Compute {
  std::int64_t window = 0;
  std::vector<WorkerId> team;
};
// Gives `state` and `value`.
struct Join {
  std::int64_t window = 0;
  Bytes kept;
  Bytes seam;
  Bytes earlier_seam;  // empty for the first window
};
// Gives the one value.
struct Fold {
  std::int64_t window = 0;  // the last of those that the values are of
  std::vector<Bytes> values;
};
// Emits the window's rows, and gives the next carry. For the last window it also emits the
// result, even if the plan has no `finish`.
struct Finish {
  std::int64_t window = 0;
  Bytes state;
  Bytes carry;
  Bytes value;
};
// Fails unless the input of these windows is as it was when the job began.
struct CheckInput {
  std::int64_t first = 0;
  std::int64_t end = 0;
};
struct LookAhead {
  std::vector<std::int64_t> windows;
};
// Drops the task with this id, unless it is done. Its pieces and results may still arrive.
struct Cancel {
  bool unused = false;
};

}  // namespace task

struct Task {
  TaskId id;
  std::variant<task::Compute, task::Join, task::Fold, task::Finish, task::CheckInput,
               task::LookAhead, task::Cancel>
      what;
};

// A piece that a task has emitted. The node answers with Written, as it does for a Saved.
struct TaskPiece {
  TaskId task;
  PiecePlace place;
  std::uint32_t output = 0;
  Blob blob;
};

// It follows all of the task's pieces. A task that fails is reported by Progress::failure instead.
struct TaskDone {
  TaskId task;
  std::vector<Blob> results;
  float seconds = 0;  // that this worker spent on it
};

}  // namespace bw
