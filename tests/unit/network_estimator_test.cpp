#include "layout/network_estimator.hpp"

#include <gtest/gtest.h>

namespace bw {
namespace {

using Batches = std::vector<std::vector<double>>;  // arrivals, in milliseconds

std::vector<double> evenly(double first_ms, double last_ms) {
  std::vector<double> arrivals;
  for (int i = 0; i < 16; ++i) arrivals.push_back(first_ms + (last_ms - first_ms) * i / 15);
  return arrivals;
}

// What a merge of this size is told, once exactly these probe batches have been asked for and
// answered.
NetworkSpeed sound(double value_bytes, std::initializer_list<Batches> groups) {
  NetworkEstimator estimator;
  for (const Batches& group : groups) {
    for (std::vector<double> arrivals : group) {
      EXPECT_FALSE(estimator.network_for(value_bytes));
      EXPECT_EQ(estimator.next().value().nodes, arrivals.size());
      for (double& time : arrivals) time /= 1e3;
      estimator.record(arrivals);
    }
  }
  return estimator.network_for(value_bytes).value();
}

// The times follow what separate machines gave, with a burst and a stall added.
const Batches near_pongs{{6.8}, evenly(4.5, 7.0), {1.3}, evenly(1.1, 3.0),
                         {1.1}, evenly(1.8, 2.9), {1.2}, evenly(0.9, 2.3)};
const Batches far_pongs{{122.2}, evenly(41.7, 44.6), {41.4}, evenly(41.5, 43.6)};

TEST(NetworkEstimator, DoesNotTakeAHandshakeForLatency) {
  const NetworkSpeed network = sound(64, {{far_pongs[0], far_pongs[1]}});
  EXPECT_NEAR(network.latency_seconds, 0.021, 0.001);
  EXPECT_LT(network.message_seconds, 100e-6);
}

TEST(NetworkEstimator, DoesNotTakeSlowStartForANarrowWire) {
  const NetworkSpeed network =
      sound(64 << 10,
            {far_pongs,
             {{120.7, 120.9, 125.8, 125.9}, {42.7, 43.7, 82.9, 83.2}, {43.2, 44.2, 44.2, 123.9}}});
  EXPECT_GT(network.stream_bytes_per_second, 90e6);
  EXPECT_GT(network.intake_bytes_per_second, 130e6);
}

TEST(NetworkEstimator, DoesNotTakeJitterForEndlessBandwidth) {
  const NetworkSpeed network =
      sound(2 << 20,
            {far_pongs,
             {{252.7, 253.8, 258.5, 264.8}, {41.3, 42.4, 42.9, 44.7}, {42.2, 43.3, 43.5, 44.0}}});
  EXPECT_LT(network.stream_bytes_per_second, 200e6);
  EXPECT_LT(network.intake_bytes_per_second, 400e6);
}

TEST(NetworkEstimator, KnowsANarrowWireFromTwoBatchesAndIgnoresABurst) {
  const NetworkSpeed network =
      sound(2 << 20, {near_pongs, {{45.8, 53.9, 58.4, 59.3}, {2.0, 46.9, 47.8, 48.7}}});
  EXPECT_NEAR(network.intake_bytes_per_second, 12.5e6, 0.5e6);
  EXPECT_EQ(network.stream_bytes_per_second, network.intake_bytes_per_second);
}

TEST(NetworkEstimator, GrowsOnAWideWireDespiteOneStall) {
  const NetworkSpeed network = sound(2 << 20, {near_pongs,
                                               {{5.5, 5.6, 6.5, 6.5},
                                                {3.0, 3.1, 3.5, 30.0},
                                                {8.3, 10.0, 11.4, 11.5},
                                                {5.8, 6.0, 8.4, 11.1},
                                                {10.8},
                                                {10.3}}});
  EXPECT_NEAR(network.intake_bytes_per_second, 212e6, 5e6);
  EXPECT_NEAR(network.stream_bytes_per_second, 63e6, 2e6);
}

TEST(NetworkEstimator, ASmallMergeOnOneHostWaitsForNoPong) {
  NetworkEstimator estimator;
  estimator.assume_one_host();
  EXPECT_TRUE(estimator.network_for(64));
  EXPECT_FALSE(estimator.network_for(1 << 20));
}

}  // namespace
}  // namespace bw
