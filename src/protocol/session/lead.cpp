#include "protocol/session/lead.hpp"

namespace bw::session {

Lead::Answer Lead::claim(Time now) {
  if (!log_.refresh(now)) return Answer::unanswered;
  return log_.is_led_by_another() ? Answer::no : log_.try_lead(now);
}

bool Lead::may_take_over(Time now, bool has_run) {
  if (!log_.refresh(now) || log_.sequel() != Sequel::open) return false;
  // Leaders that were gone before this launch may have been stopped by the user.
  if (!earlier_leaders_) earlier_leaders_ = has_run ? 0 : log_.leaders();
  const bool is_vacant = log_.leaders() == 0 && !has_run;  // as after a resume
  return is_vacant || log_.lease().has_lapsed(now);
}

bool Lead::has_too_many_takeovers() const {
  return log_.lease().takeovers() > earlier_leaders_.value_or(0) + max_takeovers;
}

Lead::Answer Lead::submit(Time now, const Bytes& next_job) {
  if (!log_.refresh(now) || !log_.settle({})) return Answer::unanswered;
  while (log_.sequel() != Sequel::continued) {
    if (log_.try_submit(now, next_job) == Answer::unanswered) return Answer::unanswered;
  }
  return Answer::yes;
}

Lead::Answer Lead::end(Time now, Sequel ending) {
  Answer answer = log_.refresh(now) ? Answer::no : Answer::unanswered;
  while (answer == Answer::no && log_.sequel() == Sequel::open && !log_.is_led_by_another())
    answer = log_.try_end(now, ending);
  return answer;
}

}  // namespace bw::session
