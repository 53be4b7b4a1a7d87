#pragma once

// What a node remembers of its own links, for its heartbeats.

#include <map>
#include <set>

#include "protocol/congestion.hpp"
#include "protocol/record.hpp"

namespace bw {

// Smooths the congestion that the transport measures, so that timeouts do not shrink between two
// bursts of traffic.
class CongestionTracker {
 public:
  // `now` is the time for which the node has been running. A high round-trip time is remembered for
  // that long again, since a recovery may take as long to return to the round that caused it.
  const Congestion& update(Congestion measured, Time now) {
    if (measured.backed_up) backed_up_until_ = now + Timeouts::default_failure;
    congestion_.backed_up = now < backed_up_until_;
    if (now > rtt_until_) congestion_.rtt_ms = 0;
    has_just_begun_ = false;
    if (measured.rtt() > Timeouts::tolerable_rtt && measured.rtt_ms >= congestion_.rtt_ms) {
      has_just_begun_ = congestion_.rtt_ms == 0;
      congestion_.rtt_ms = measured.rtt_ms;
      rtt_until_ = now + std::max(now, Timeouts::max_rtt);
    }
    return congestion_;
  }

  // Whether the last update found a high round-trip time where none was remembered.
  bool has_just_begun() const { return has_just_begun_; }

 private:
  Congestion congestion_;
  Time rtt_until_{};
  Time backed_up_until_{};
  bool has_just_begun_ = false;
};

// Finds the nodes to which bulk connections keep breaking. A single break proves nothing, since a
// transfer simply tries again. But the other node waits longer after each failure, so a quiet time
// between two breaks proves nothing either, if that node then says that it has still had nothing.
class OutageTracker {
 public:
  void on_broken(const Address& node, Time now) {
    const auto known = outages_.find(node);
    const bool goes_on = known != outages_.end() && known->second.active_at;
    outages_[node] = {goes_on ? known->second.first : now, now, now};
  }

  void on_asked(const Address& node, bool is_repeated, Time now) {
    const auto known = outages_.find(node);
    if (known == outages_.end()) return;
    if (is_repeated) {
      known->second.active_at = now;
    } else if (!known->second.active_at) {
      outages_.erase(known);
    }
  }
  // Sets aside the outages of which there has been no sign for longer than `gap`.
  void expire(Time now, Duration gap) {
    for (auto& [node, outage] : outages_) {
      if (outage.active_at && now - *outage.active_at > gap) outage.active_at.reset();
    }
  }
  void clear() { outages_.clear(); }

  // The members whose outages have gone on for at least `length`.
  std::set<IncarnationId> unreachable(const View& view, Duration length) const {
    std::set<IncarnationId> found;
    for (const auto& [address, outage] : outages_) {
      if (!outage.active_at || outage.last - outage.first < length) continue;
      for (const Member& member : view.members) {
        if (member.node.address == address) found.insert(member.worker_group.incarnation);
      }
    }
    return found;
  }

 private:
  struct Outage {
    Time first;
    Time last;
    std::optional<Time> active_at;  // of its last break or repeated request, unless it is set aside
  };

  std::map<Address, Outage> outages_;
};

}  // namespace bw
