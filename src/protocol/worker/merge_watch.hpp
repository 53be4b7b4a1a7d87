#pragma once

// Times one merge on one worker, to set beside what the cost model predicted. The time runs from
// when the last block here has entered the merge, and adds the folding that was done before then.
// A merge is named by its first round.

#include "protocol/messages.hpp"

namespace bw {

class MergeWatch {
 public:
  // Returns how many blocks have entered.
  std::size_t on_entered(Round opening) {
    if (opening > opening_) {
      *this = {};
      opening_ = opening;
    }
    return opening == opening_ ? ++entered_ : 0;
  }
  bool is_filling(Round opening) const { return opening == opening_ && !began_at_; }
  void on_folded(Duration time) { folding_ += time; }

  void start(Time now) { began_at_ = now; }
  bool is_running(Round opening) const { return opening == opening_ && began_at_; }
  Duration stop(Time now) { return now - *std::exchange(began_at_, std::nullopt) + folding_; }

 private:
  Round opening_;
  std::size_t entered_ = 0;
  Duration folding_{};
  std::optional<Time> began_at_;
};

}  // namespace bw
