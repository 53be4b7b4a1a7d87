#pragma once

// Estimates the network's latency and bandwidth from the times of pings, and says which to send
// next. Load, a new connection and a small TCP window only ever add to a time, so the best time of
// each kind is kept.

#include <cmath>
#include <deque>

#include "layout/cost_model.hpp"

namespace bw {

class NetworkEstimator {
 public:
  // Pongs that are asked of several nodes at once.
  struct ProbeBatch {
    std::size_t nodes;
    std::uint32_t bytes;  // of each pong
  };

  // The next probe batch that is wanted, if any. It stays the same until it has been recorded.
  std::optional<ProbeBatch> next() const;
  // When each pong arrived, in seconds after they were asked for, the earliest first.
  void record(std::span<const double> arrivals);

  // Uses constants for the latency. On one host, early pings would only measure how long it takes
  // to fork the workers.
  void assume_one_host() { is_one_host_ = true; }

  // Nothing until enough is known to price values of this size. It may then want more probe
  // batches.
  std::optional<NetworkSpeed> network_for(double value_bytes);

 private:
  void record_empty(std::span<const double> arrivals);
  void record_large(ProbeBatch batch, std::span<const double> arrivals);
  void plan_after(ProbeBatch batch);
  bool is_far() const;
  bool wants_empty_pongs() const;

  bool is_one_host_ = false;
  std::size_t empty_batches_ = 0;
  double spent_seconds_ = 0;
  double round_trip_seconds_ = INFINITY;
  double many_pongs_seconds_ = INFINITY;

  std::deque<ProbeBatch> large_batches_;
  double max_bytes_ = 0;  // for one probe batch; 0 until bandwidth is asked for
  double stream_bytes_per_second_ = 0;
  double intake_bytes_per_second_ = 0;

  NetworkSpeed network_;
};

}  // namespace bw
