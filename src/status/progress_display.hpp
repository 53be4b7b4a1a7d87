#pragma once

#include <blockwork/detail/worker_context.hpp>
#include <set>

#include "protocol/worker/completion.hpp"
#include "status/health_news.hpp"

namespace bw {

// Tells standard error how a job is going: a bar on a terminal or in a notebook, and otherwise a
// plain line now and then. Deaths, recoveries and pauses get lines of their own either way.
class ProgressDisplay {
 public:
  ProgressDisplay(const detail::Plan& plan, const JobDir& dir);
  ProgressDisplay(const ProgressDisplay&) = delete;
  ~ProgressDisplay();

  // `completion` and `input` are those of the workers on this host.
  void show(const Status& status, const Completion& completion, const detail::InputCounters& input);
  void announce(std::string_view line);
  // Until then it writes no progress to standard error, but still announces what goes wrong.
  void keep_quiet_for(Clock::duration time) { quiet_until_ = Clock::now() + time; }
  bool is_quiet() const { return Clock::now() < quiet_until_; }

 private:
  void announce_changes(const Status& status);
  void announce_pause(const Status& status);
  void advance(const Status& status, const Completion& completion);
  std::string details(const Status& status, const Completion& completion,
                      const detail::InputCounters& input) const;
  void draw_bar(const std::string& text);

  enum class Style : std::uint8_t {
    none,  // on a pool, whose client shows the job
    lines,
    bar,
    hook,  // Plan::on_progress
    json,  // lines for a notebook that runs the job as a child, and draws the bar itself
  };
  static Style style_for(const detail::Plan& plan);

  const detail::Plan& plan_;
  const JobDir& dir_;
  Style style_;
  float fraction_ = 0;  // It falls only in a recovery.
  // When the blocks were first seen to run, and how far they were then.
  std::optional<std::pair<Clock::time_point, float>> start_;
  Clock::time_point reading_since_ = Clock::now();
  bool bar_drawn_ = false;
  Status shown_;
  HealthNews health_news_;
  std::set<std::string> lost_;
  std::string last_line_;
  Clock::time_point next_line_at_;
  Clock::time_point quiet_until_;
};

}  // namespace bw
