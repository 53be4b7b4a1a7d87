#pragma once

// A node's part as an observer. The members form a ring, in the order of their random instance
// ids, and each probes its two neighbors. It tells the coordinator only of those that do not
// answer.
//
// When a neighbor is late, the next few members in the ring are probed too. Their answers show that
// this machine's own link and processor work, and whether the job is waiting. Their silence shows
// that more than one machine has failed. See journal/failure-detection.md.

#include "protocol/context.hpp"

namespace bw {

class Prober {
 public:
  explicit Prober(NodeContext& context) : context_(context) {}

  // `partners` are probed besides the neighbors: the coordinator by its successors, and they by it.
  void on_view(std::shared_ptr<const View> view, std::vector<NodeInfo> partners);
  void on_probe(const Probe& probe, bool is_datagram, Duration age = {});
  // `rest` is by how much the node has put this tick off.
  void tick(bool is_idle, Duration rest = {});
  // When it next needs a tick. That is at once unless every probe has been answered.
  Time due_at() const;

  // How long ago the node last answered. It is zero unless the node is probed here, and is late.
  Duration silence_of(NodeInstanceId node) const;
  // See Suspicion::Kind::urgent.
  bool is_urgent(NodeInstanceId node) const;
  // How long a silence must last before it cannot be put down to the delays that were seen lately.
  Duration patience() const;
  // See SpeedReport::loss. It is that of the best path, so a lossy neighbor does not count.
  float loss() const { return loss_; }
  bool has_waited() const { return has_waited_; }

 private:
  struct Subject {
    NodeInfo node;
    Time answered_at{};  // or else when probing began
    Time heard_at{};     // its own probes count here too
    bool has_answered = false;
    bool is_idle = false;
    bool is_witness = false;  // it is probed only because another is late
    std::optional<Time> datagram_answered_at{};
    std::optional<Time> waiting_since{};  // when the first probe after its last answer was sent
    Time probed_at{};
    Time probed_by_tcp_at{};
    Suspicion::Kind reported = Suspicion::Kind::withdrawn;
    Time reported_at{};
    // In this window: the datagrams that have ended a wait, and how many of those answered a later
    // probe than the first. So an outage counts as one loss, and a delay as none.
    std::uint32_t answers = 0;
    std::uint32_t losses = 0;
  };

  void measure(Duration delay);
  void count_losses(Duration elapsed);
  void choose_subjects();
  void probe(Subject& subject);
  void report(Subject& subject, Suspicion::Kind kind);
  Suspicion::Kind judge(const Subject& subject) const;
  bool are_others_waiting() const;
  bool answers_datagrams(const Subject& subject) const;
  Duration waited_for(const Subject& subject) const;
  Duration suspect_after() const;
  bool is_late(const Subject& subject) const { return 2 * waited_for(subject) >= suspect_after(); }

  NodeContext& context_;
  std::shared_ptr<const View> view_;
  std::vector<const NodeInfo*> ring_;  // the other live members, from the one after this node
  std::vector<NodeInfo> partners_;
  std::map<NodeInstanceId, Subject> subjects_;
  bool is_idle_ = false;
  Time ticked_at_{};
  Duration window_{};
  Duration idle_in_window_{};
  float loss_ = 0;
  bool has_waited_ = false;  // It is set only along with a loss, since each change is news.
  // The longest that an answer or a tick has lately been delayed, by a queue, by lost packets or
  // for want of a processor. It fades, to a third in the time for which congestion is remembered.
  Seconds longest_delay_{};
};

}  // namespace bw
