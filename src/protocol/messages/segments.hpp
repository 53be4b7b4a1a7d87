#pragma once

// What the coordinator and the nodes of a job that slides tell each other. segments/README.md
// explains the whole. Like the heartbeats and replies that carry them, a Deal and a SlideReport are
// the sender's whole state, so the next one makes up for any that is lost.

#include "protocol/record.hpp"

namespace bw {

// Names one machine's, or one team's, work on one segment.
using AttemptId = Id<struct AttemptTag, std::uint64_t>;

// ---- Between nodes

struct ValueName {
  enum class Kind : std::uint8_t {
    seam,   // of the window before `end`
    carry,  // after all windows before `end`
    span,   // the fold of the values of the windows from `first` up to `end`
    work,   // all that computing those windows has given
  };
  Kind kind = Kind::seam;
  std::int64_t end = 0;
  std::int64_t first = 0;
  std::optional<std::uint64_t> digest{};  // if not that of any attempt will do

  friend auto operator<=>(const ValueName&, const ValueName&) = default;
};

struct SlideValue {
  Bytes bytes;
  std::uint64_t digest = 0;
  // For a carry or a span, the digests of the seams at its two ends. Values are folded only where
  // these agree, so that no callback is given the results of attempts that contradict each other.
  std::uint64_t seam_before = 0;
  std::uint64_t seam_after = 0;
};

// It is repeated for as long as they are wanted. Each is sent as soon as it has been made.
struct ValuesWanted {
  Address reply_to;
  std::vector<ValueName> names;
  bool is_repeated = false;
};
struct ValuesGiven {
  Epoch rolled_back;  // the sender's, so that no value passes from one launch to another
  std::vector<std::pair<ValueName, SlideValue>> values;  // none, if it only opens the connection
  // These were sent earlier on this connection. So any that have not arrived by now are lost.
  std::vector<ValueName> sent_before{};
};

// ---- From the coordinator

struct ValueSource {
  ValueName name;
  MachineId machine;

  friend auto operator<=>(const ValueSource&, const ValueSource&) = default;
};

// An attempt's part in the scan. Each list is to be folded from left to right, unless it is empty.
struct ScanPart {
  std::vector<ValueSource> span;   // which later segments will ask for
  std::vector<ValueSource> carry;  // which this segment is to be finished with

  friend bool operator==(const ScanPart&, const ScanPart&) = default;
};

struct DealtAttempt {
  AttemptId id;
  std::int64_t first = 0;  // window
  std::int64_t end = 0;
  // Only if several machines share the one window. All but the first worker's merely help.
  std::vector<WorkerId> team{};
  std::optional<MachineId> predecessor{};  // which has the seam, or will
  // A machine that is leaving has computed the segment, and that work is to be fetched from it.
  std::optional<MachineId> donor{};
  // Once all earlier windows are accepted: what they gave. Until then the scan predicts the carry.
  std::optional<Edge> must_take{};
  ScanPart scan{};
  bool is_accepted = false;

  friend bool operator==(const DealtAttempt&, const DealtAttempt&) = default;
};

// All that one machine is to do.
struct Deal {
  IncarnationId incarnation;
  // By rising window. It drops any other, except those that it has said it knows to be accepted.
  std::vector<DealtAttempt> attempts{};
  // About how many more windows it will be dealt, or its number of cores if that is less.
  std::uint32_t windows_to_come = 0;
  std::optional<std::int64_t> check_through{};  // compare the input of the windows before this one
  std::optional<std::int64_t> save_at{};        // save the seam and the carry before this window
  bool is_last = false;                         // every window is accepted

  friend bool operator==(const Deal&, const Deal&) = default;
};

// ---- To the coordinator

struct AttemptReport {
  enum class Stage : std::uint8_t {
    queued,
    begun,
    computed,
    finished,
    spoiled,  // It took a wrong seam or carry, and no longer has what it needs to take another.
  };
  AttemptId id;
  std::int64_t first = 0;
  std::int64_t end = 0;
  Stage stage = Stage::queued;
  std::uint32_t computed = 0;  // windows
  // The other machines of its team. Each may have its own copy of the input, which it has to
  // compare before a commit. So the attempt is lost with any of them.
  std::map<MachineId, IncarnationId> helpers{};
  Edge took{};  // once it is finished
  Edge gives{};
  bool is_trimmed = false;  // it no longer has what it gives
  bool can_donate = false;  // another attempt could go on from what it has computed

  friend bool operator==(const AttemptReport&, const AttemptReport&) = default;
};

struct SlideReport {
  std::vector<AttemptReport> attempts{};  // but for those that it knows to be accepted
  // The end of the last of those, in this epoch. The heartbeat counts the pieces of them all.
  std::int64_t listed_through = 0;
  std::optional<std::int64_t> checked_through{};  // in this generation
  float window_seconds = 0;  // that one of its cores would lately need for a window, if known
  std::int64_t windows_timed = 0;
  std::uint64_t window_bytes = 0;  // the most that it has held for a window that waits
  bool is_computing = false;
  bool is_full = false;  // so much waits that it computes only the lowest unfinished segment

  friend bool operator==(const SlideReport&, const SlideReport&) = default;
};

}  // namespace bw
