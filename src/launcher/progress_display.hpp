#pragma once

#include <set>

#include "launcher/health_news.hpp"

namespace bw {

// Tells standard error how a job is going: a bar on a terminal, and otherwise a plain line now and
// then. Deaths, recoveries and pauses get lines of their own either way.
class ProgressDisplay {
 public:
  ProgressDisplay(const Decomposition& decomposition, const JobDir& dir);
  ProgressDisplay(const ProgressDisplay&) = delete;
  ~ProgressDisplay();

  void show(const Status& status);
  void announce(std::string_view line);

 private:
  void announce_changes(const Status& status);
  void announce_pause(const Status& status);
  void draw_bar(const Status& status);

  const Decomposition& decomposition_;
  const JobDir& dir_;
  bool terminal_;
  bool bar_drawn_ = false;
  Status shown_;
  HealthNews health_news_;
  std::set<std::string> lost_;
  std::string last_line_;
  Clock::time_point next_line_at_;
};

}  // namespace bw
