#pragma once

// Keeps a stalled writer from publishing over the output of a later job, once its own job has been
// dropped: by --from-start, or by a cancellation on a pool.
//
// The later job has another ledger and other staging areas, so its publisher's role fences no such
// writer. Instead a writer makes a note and its attempt, and then calls fail_if_dropped(). If that
// passes, any later job finds the note, and fences the attempt.

#include "job/pool_dir.hpp"
#include "job/sequence_dir.hpp"

namespace bw {

// It does nothing for a job that belongs to no session.
class PublisherFence {
 public:
  explicit PublisherFence(const JobFile& file);
  PublisherFence(const PublisherFence&) = delete;
  ~PublisherFence();

  void note(const std::string& job);              // its OutputContext::job; as far as it can
  void fail_if_dropped() const;                   // throws JobFailed
  std::vector<std::string> dropped_jobs() const;  // of which notes are left

 private:
  std::optional<SequenceDir> sequence_;
  std::optional<PoolDir> pool_;
  fs::path folder_;  // of the notes
  int number_ = 0;   // of the program's start, or of the pool's job
  fs::path note_;
};

}  // namespace bw
