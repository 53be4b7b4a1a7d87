#include "session/catching_up.hpp"

#include "transport/secret.hpp"

namespace bw {
namespace {

// All followers overwrite the first among the first job's registers, since they may be several jobs
// behind. The second is among those of the job that is waited with.
const std::string sign_of_follower = "catching-up";
const std::string sign_of_start = "waits-no-longer";

}  // namespace

void CatchingUp::leave_job(const SequenceDir& dir, bool is_follower) {
  left_at_ = lease_clock();
  if (!is_follower) return;
  signs_ = at_each_renewal([dir, registers = std::shared_ptr<Registers>()]() mutable {
    if (!registers) registers = dir.signs_of(1);
    registers->overwrite(sign_of_follower, to_bytes(random_number()));
  });
}

void CatchingUp::arrive() {
  signs_ = {};
  code_took_ = left_at_ ? lease_clock() - *left_at_ : Duration();
}

void CatchingUp::wait_for_others(const SequenceDir& dir, int job,
                                 const std::function<void()>& stop_if_asked) const {
  // After quick code, the coordinator's own wait is long enough, and ends as soon as all have come.
  if (code_took_ < Timeouts().wait_for_members() / 2) return;
  const std::unique_ptr<Registers> followers = dir.signs_of(1);
  const std::unique_ptr<Registers> of_job = dir.signs_of(job);
  WatchedClock clock;
  std::optional<Bytes> last_sign = followers->glance(sign_of_follower);
  for (Time heard_at{}, now{}; now - heard_at < Timeouts::role_timeout && now < 2 * code_took_;
       now = clock.now()) {
    if (of_job->glance(sign_of_start)) return;
    stop_if_asked();
    std::this_thread::sleep_for(LeaseRenewal::interval / 2);
    const std::optional<Bytes> sign = followers->glance(sign_of_follower);
    if (sign && std::exchange(last_sign, sign) != sign) heard_at = clock.now();
  }
  of_job->overwrite(sign_of_start, to_bytes(true));
}

}  // namespace bw
