#pragma once

// What the launcher of one job asks and tells the session of which that job is a part. See
// session/job_sequence.hpp.

#include "protocol/record.hpp"

namespace bw {

class JobInSession {
 public:
  // Null unless this process runs its jobs in turn with other machines.
  static JobInSession* present() { return present_; }

  // The fingerprint that the job had first (session/first_fingerprints.hpp).
  virtual Hash as_first(Hash fingerprint) const = 0;
  virtual void fail_if_dropped() const = 0;
  // The number of the job after which the program now runs its own code. Nothing during a job.
  virtual std::optional<int> job_passed() const = 0;

  // Nobody goes on to the next job until one of the result's holders has called on_published. A
  // result may turn out void, and the job end again in a later epoch, so the launcher first says
  // which result it is about to deliver.
  virtual void on_delivery(const Record& record) = 0;
  virtual void on_published(bool is_here) = 0;

  virtual bool may_have_gone_on() const = 0;
  virtual bool is_writing_again() const = 0;  // an output that is gone, of a finished job
  // Whether the session shows that the job has ended. A result is saved before it is published.
  virtual bool knows_end(Epoch epoch) const = 0;
  virtual bool is_asked_again() const = 0;  // this machine has seen the program end after this job

 protected:
  ~JobInSession() = default;
  static void set_present(JobInSession* job) { present_ = job; }

 private:
  static inline JobInSession* present_ = nullptr;
};

}  // namespace bw
