#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <map>
#include <utility>

namespace bw::io {

// Whether a worker should ask another machine for cells, or read the chunk on its own machine. It
// stops asking a machine that falls silent, and stops asking at all while the network costs more
// than it saves. A new epoch starts afresh.
class FetchPolicy {
 public:
  using Duration = std::chrono::nanoseconds;
  using Time = std::chrono::steady_clock::time_point;

  // The wait for a machine is shorter than the failure timeout, so that a dead machine's chunks are
  // already being read here when it is evicted.
  explicit FetchPolicy(Duration failure_timeout)
      : max_silence_(failure_timeout * 2 / 3), grace_(failure_timeout / 3) {}

  void on_epoch(std::uint32_t epoch, Time now) {
    if (epoch == epoch_) return;
    epoch_ = epoch;
    began_at_ = now;
    silence_.clear();
    waited_ = {};
    latest_wait_ = {};
    saved_ = {};
  }

  bool is_silent(std::uint16_t machine) const {
    const auto found = silence_.find(machine);
    return found != silence_.end() && found->second >= max_silence_;
  }
  // Whether fetching has saved more time than it has cost. A twentieth of the elapsed time is
  // allowed on top, so that a worker tries again after one bad moment.
  bool pays(Time now) const { return waited_ <= grace_ + saved_ + (now - began_at_) / 20; }

  // As in TCP's slow start, little is asked for at first, and twice as much with each round trip
  // that pays. So a slow network is found out before it is filled with requests.
  std::int64_t max_unanswered_bytes() const { return max_unanswered_bytes_; }
  void start_slowly() { max_unanswered_bytes_ = initial_unanswered_bytes; }

  // The worker has had nothing to do for this long but wait for cells. That counts against every
  // machine that owes it some, so that several dead ones cost no more than one.
  void on_waited(Duration time, const auto& owing_machines) {
    latest_wait_ += time;
    for (const std::uint16_t machine : owing_machines) silence_[machine] += time;
  }
  void on_heard(std::uint16_t machine) { silence_.erase(machine); }
  void on_lost(std::uint16_t machine) { silence_[machine] = max_silence_; }
  // Cells have come that would have taken this worker `saved` to read and decode. The request and
  // the answer were `in_transit` for so long; the rest of the wait was for the reader's storage.
  void on_cells(std::int64_t bytes, Duration saved, Duration in_transit) {
    saved_ += saved;
    waited_ += std::min(std::exchange(latest_wait_, {}), in_transit);
    if (waited_ <= saved_ + grace_ / 4) max_unanswered_bytes_ += bytes;
  }

 private:
  static constexpr std::int64_t initial_unanswered_bytes = 1 << 20;

  Duration max_silence_;
  Duration grace_;
  std::uint32_t epoch_ = 0;
  std::map<std::uint16_t, Duration> silence_;
  std::int64_t max_unanswered_bytes_ = initial_unanswered_bytes;
  Time began_at_;
  Duration latest_wait_{};  // since cells last came
  Duration waited_{};       // before that, for the network
  Duration saved_{};
};

}  // namespace bw::io
