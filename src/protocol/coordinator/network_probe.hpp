#pragma once

// Measures the network for the cost model by pinging other nodes, both singly and several at once.
// Empty pongs are timed as the job starts, and large ones only once a merge needs them.

#include "layout/network_estimator.hpp"
#include "protocol/context.hpp"

namespace bw {

class NetworkProbe {
 public:
  explicit NetworkProbe(NodeContext& context);

  // Sends the next batch of pings, if the last has been answered or has timed out.
  void advance(const View& view);
  // Returns whether this pong completes its batch.
  bool on_pong(const Pong& pong);
  static Pong answer(const Ping& wanted);

  // Returns nothing until enough is known to price values of this size. A lost pong only delays
  // that.
  std::optional<NetworkSpeed> network_for(double value_bytes, const View& view);

 private:
  std::vector<Address> others(const View& view) const;

  NodeContext& context_;
  NetworkEstimator estimator_;
  std::uint64_t serial_ = 0;
  std::size_t missing_ = 0;
  Time sent_at_{};
  std::vector<double> arrivals_;
};

}  // namespace bw
