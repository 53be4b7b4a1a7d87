#pragma once

#include "job/job_dir.hpp"
#include "job/ledger_client.hpp"

namespace bw {

// A job as people and scripts see it.
struct Status {
  struct Machine {
    std::string name;
    bool alive = false;              // of a job that has ended: it was, at the end
    std::vector<std::int32_t> pids;  // the node's first
    std::string store;
    bool has_left = false;  // on its notice
  };

  struct Quarantine {
    std::string machine;  // which need not be among `machines`, if it could not even start
    std::string reason;
    std::uint32_t failures = 0;
    std::uint32_t seconds = 0;  // its whole length; 0 for until the machine is started again
  };

  JobState state = JobState::starting;
  bool running = true;  // false once none of its processes is left
  bool ledger_answers = true;
  bool is_program_unfinished = false;  // although this job of it is done
  Round round;
  std::optional<Round> committed_round;
  std::optional<Round> lasting_round;  // of the commit that is in the lasting place
  std::string lasting_trouble;
  float progress = 0;
  bool saving = true;
  bool does_commit_count = true;  // see as_shown()
  Seconds unsaved{};              // how much of the run a rollback would repeat
  Duration grace = Timeouts::default_grace;
  std::string coordinator;
  BlockRanges missing;
  std::vector<std::string> missing_holders;  // the machines that held those blocks' replicas
  std::optional<Seconds> redo_in;            // until those blocks are computed again
  std::uint32_t lineage = 0;                 // within which `committed_round` never falls
  std::string waiting_for;                   // if nothing advances
  std::string no_room;                       // why it is paused, unless only for missing blocks
  bool awaits_word = false;
  std::vector<Machine> machines;
  std::vector<Quarantine> quarantines;
  std::vector<LongCallback> long_callbacks;
  Counters counters;
  std::string reason;  // if it failed
  std::optional<Record> record;

  // The missing blocks are in the lasting copy, so there is nothing to compute again.
  bool awaits_room_for_copy() const {
    return !missing.empty() && !no_room.empty() && record && record->is_commit_lasting();
  }
};

// The first throws JobFailed.
void write_record_copy(const fs::path& copy, const Record& record);
std::optional<Record> read_record_copy(const fs::path& copy);  // nothing if absent or damaged

// The newest record that the launcher has seen, or that `blockwork status` has shown.
LedgerReading last_known(const JobDir& dir);

// Whether a coordinator on some other machine is at work. It waits until the deadline for the
// coordinator status to change. Returns nothing if the ledger was too slow to tell.
std::optional<bool> is_status_changing(LedgerClient& ledger, Clock::time_point deadline);

Status status_of(const LedgerReading& reading);
// The last survivor of a program begins its next job as a job of one machine, and keeps one replica
// to resume from. But the user has asked for several, so that must not count as saved.
Status as_shown(Status status, const JobFile& job);

// Finds the status of a job that another process runs or ran. It takes under two seconds, whichever
// machines are dead.
Status look_up_status(const JobDir& dir);

std::string_view name_of(JobState state);
std::string describe(const BlockRanges& blocks);  // "3, 64-95"
std::string describe(const Status::Quarantine& quarantine);
std::string describe(const LongCallback& callback, const Status& status);
std::string as_json(const Status& status);
std::string as_text(const Status& status);

}  // namespace bw
