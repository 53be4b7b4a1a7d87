#pragma once

// Measures the network for the cost model, by asking other nodes for echoes: one node, and several
// at once. Empty echoes are timed as the job starts, and large ones only once a merge needs them.

#include "layout/network_estimator.hpp"
#include "protocol/context.hpp"

namespace bw {

class NetworkProbe {
 public:
  explicit NetworkProbe(NodeContext& context);

  // Sends the next probe batch, if the last has been answered or is given up.
  void advance(const View& view);
  // Returns whether that ends a probe batch.
  bool on_pong(const Pong& pong);
  static Pong answer(const Ping& wanted);

  // Nothing until enough is known to price values of this size. A lost echo only delays that.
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
