#pragma once

// What a launch does with the work of earlier ones. The launcher gathers the facts, and changes
// nothing until this has decided. See journal/one-decision-to-resume.md.

#include "protocol/record.hpp"

namespace bw {

struct LaunchFacts {
  struct Store {
    std::optional<RunId> run{};     // whose replicas it holds
    bool is_marked_beyond = false;  // it knows of a save that the ledger's record lacks
  };

  // What is asked for.
  Hash fingerprint;
  Ticket ticket{};
  bool is_resume = false;
  bool from_start = false;  // which has been carried out or ignored by now
  bool runs_again = false;  // this launcher has passed the gate before
  bool is_node = false;     // one of separate machines
  bool is_on_pool = false;  // whose client may have been told of a failure

  // What the ledger holds.
  std::optional<Record> record{};
  bool is_run_by_others = false;  // It takes time to find out, and matters only for `needs_word`.

  // What this host holds.
  std::optional<Record> copy{};   // the last record that a launcher has seen here
  std::optional<Record> shown{};  // the newer of that and the last that status has shown
  bool was_copy_delivered = false;
  std::vector<Store> stores{};
};

enum class Course : std::uint8_t {
  start,           // from the input
  go_on,           // from the commit, or with the machines that are at work
  retry,           // as one of those two, once the failure is taken out of the record
  reuse,           // the result
  report_failure,  // of an earlier launch

  // The rest are refusals.
  other_job,
  needs_word,
  ledger_lacks_seen_save,
  ledger_lacks_marked_save,
  stores_hold_another_run,
};

Course decide_course(const LaunchFacts& facts);

}  // namespace bw
