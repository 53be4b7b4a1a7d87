#pragma once

#include <poll.h>
#include <unistd.h>

#include "runtime/descendants.hpp"
#include "runtime/machine/node_process.hpp"
#include "status/profile.hpp"

namespace bw {

// The machines that a launcher runs on this host. None of their processes outlives this object.
class Machines {
 public:
  Machines(const JobDir& dir, const JobFile& file, const detail::Plan& plan);  // starts nothing
  Machines(const Machines&) = delete;
  ~Machines();

  // Forks the nodes. The faults are set up as fault triggers of `job`.
  void start(JobSetup job, const std::vector<Fault>& faults);

  // Call when the job is done, with the faults that start() was given.
  void warn_of_faults_not_reached(const std::vector<Fault>& faults) const;

  // Waits, and returns the latest that the nodes have reported. It returns early on a signal, a
  // refusal or a record. News of the output log is given to `on_output` as soon as it comes.
  NodeEvent wait(std::chrono::milliseconds timeout,
                 const std::function<void(const OutputNews&)>& on_output);

  // These two are for the one node of `blockwork node`, once the job is done. The first waits for
  // the word that the result is published, and returns early on a signal. The second has the node
  // pass that word on, unless it came from there.
  const std::optional<Published>& await_word(Duration timeout);
  void pass_on(const Published& word);

  void note_evictions(const View& view);  // for the profile

  // Writes what the workers have measured so far to the logs. The destructor does so too.
  void write_profile();

  const detail::InputCounters& input_counters() const { return profiles_.input_counters(); }

  Completion completion() const { return profiles_.completion(); }
  std::uint64_t spilled_bytes() const;

  LaunchProcesses processes() const;
  bool any_running();
  void ask_to_save();
  void kill_workers();
  void kill_all();  // does not wait for them

 private:
  struct Machine {
    MachineSetup setup;
    pid_t node = 0;  // 0 once reaped
    std::optional<ProcessGauge> node_gauge;
    std::uint64_t peak_bytes = 0;
  };

  void inject(const Fault& fault, std::atomic<bool>& done) const;
  bool await(pollfd& events, std::chrono::milliseconds timeout);
  void measure_memory();
  void reap(std::size_t index);

  std::vector<Machine> machines_;
  SharedArray<std::atomic<pid_t>> pids_;
  SharedArray<std::atomic<bool>> destroyed_;            // by machine
  SharedArray<std::atomic<std::uint64_t>> log_claims_;  // by worker
  SharedArray<std::atomic<bool>> is_pending_{0};        // by fault
  ProcessGauge launcher_gauge_{getpid()};
  Clock::time_point next_measurement_{};
  std::uint64_t last_claimed_bytes_ = 0;
  bool is_memory_steady_ = false;  // unchanged and far from the limit, so it is measured less often
  WorkerProfiles profiles_;
  std::optional<ActivitySampler> sampler_;  // once the nodes have started
  Profile profile_;
  fs::path logs_;
  std::vector<pid_t> orphans_;
  Fd events_;
  std::optional<Published> published_;
  Fd lifeline_;  // its other end is held by the nodes, and by workers that have not noted their ids
  Subreaper subreaper_;  // so that the launcher can wait for the workers of a dead node to exit
  std::uint64_t launch_tag_ = random_number();
  pid_t sweeper_ = 0;  // see start_sweeper
  std::optional<ProcessGauge> sweeper_gauge_;
  bool is_sweeper_killed_ = false;
};

}  // namespace bw
