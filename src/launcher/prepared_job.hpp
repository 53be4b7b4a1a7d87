#pragma once

#include <blockwork/result.hpp>

#include "job/program_dir.hpp"
#include "launcher/etcd_supervisor/etcd_cluster.hpp"
#include "launcher/gate.hpp"
#include "launcher/input_note.hpp"
#include "protocol/launches.hpp"

namespace bw {

// The program's own last step, which may write files and add notes to the result. It may be null.
using Finish = std::function<void(Result&)>;

// A job that has passed every check that can be made before any work, with its directory locked.
struct PreparedJob {
  JobDir dir;
  JobFile file;
  JobSetup setup;
  std::unique_ptr<EtcdCluster> etcd;
  InputNote input_note;
  mutable bool is_dir_untold = false;  // we chose it, and have not said so yet
  bool is_library_call = false;        // on local machines; see RunOptions
  bool resumed = false;
  bool from_start = false;
  bool was_here_before = false;  // the directory already held the job
  bool runs_again = false;       // in this launcher, since its last result was void
  // For a resume (see first_findings.hpp): their ids, and the last record that was seen here.
  std::optional<std::pair<std::map<std::string, std::string>, std::optional<Record>>>
      first_findings{};

  void tell_dir() const {
    if (std::exchange(is_dir_untold, false)) say("the job's directory is " + dir.path().string());
  }

  std::string resume_command(bool drops_commit = false) const {
    return bw::resume_command(dir, file, drops_commit);
  }

  bool may_work_on(const Record& record) const {
    return may_work_for(record.launch, setup.settings.ticket);
  }
  Doubts doubts() const { return Doubts::about(setup.plan, file.position.is_named_by_dir); }
  [[noreturn]] void refuse_saved_work(const Doubts& doubts) const {
    bw::refuse_saved_work(doubts, resume_command(), resume_command(/*drops_commit=*/true));
  }
};

}  // namespace bw
