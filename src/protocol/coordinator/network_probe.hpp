#pragma once

// Measures the network for the cost model, by asking other nodes for echoes: one node, then several
// at once. Empty echoes are timed as the job starts, and large ones only once a merge needs them.

#include <deque>

#include "protocol/context.hpp"

namespace bw {

class NetworkProbe {
 public:
  explicit NetworkProbe(NodeContext& context);

  // Sends the next volley, if the last has been answered or is given up.
  void advance(const View& view);
  // Returns whether that ends a volley.
  bool on_echo(const Echo& echo);
  static Echo answer(const EchoWanted& wanted);

  // Nothing until enough is known to price values of this size. A lost echo only delays that.
  std::optional<NetworkSpeed> network_for(double value_bytes, const View& view);

 private:
  struct Volley {
    std::size_t nodes;
    std::uint32_t bytes;  // of each echo
    Lane lane;
    bool is_repeat = false;
  };

  std::vector<Address> others(const View& view) const;
  void record_empty(std::size_t nodes, double seconds);
  void record(const Volley& volley, double seconds);

  NodeContext& context_;
  std::deque<Volley> volleys_;  // the first is out, if any echo is missing
  std::uint64_t serial_ = 0;
  std::size_t missing_ = 0;
  Time sent_at_{};

  std::size_t volleys_done_ = 0;
  Duration spent_{};
  std::uint32_t most_bytes_ = 0;  // for one volley; 0 until bandwidth is asked for
  std::optional<double> one_echo_seconds_;
  std::optional<double> many_echoes_seconds_;
  NetworkSpeed network_;
};

}  // namespace bw
