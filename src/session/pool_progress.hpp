#pragma once

// Shows a pool's client how its job is going, from the job's ledger. It also spares the job the
// wait for machines that were counted, but have since failed or gone.

#include "job/pool_dir.hpp"
#include "protocol/session/client.hpp"
#include "status/progress_display.hpp"

namespace bw::session {

class PoolProgress {
 public:
  using Hook = std::function<void(float, const std::string&)>;  // as Plan::on_progress

  PoolProgress(const PoolDir& pool, const Hook& hook);

  void show(const Client& client, Client::State state);  // call it often

 private:
  void show_ledger(int job);
  void see_to_failures(int job);
  void see_to_lost_seats();
  void give_up_on(const std::string& machine, const std::string& reason);

  const PoolDir& pool_;
  std::unique_ptr<Registers> seats_ = pool_.seat_registers();
  Roster roster_{*seats_};
  std::vector<int> counted_;
  detail::Plan no_plan_;
  JobDir dir_;  // of the job that is shown
  ProgressDisplay display_;
  std::optional<LedgerClient> ledger_;
  int job_of_program_ = 0;
  int waits_for_ = 0;
  bool was_silent_ = false;
  std::set<std::string> failed_;
  Clock::time_point next_at_;
};

}  // namespace bw::session
