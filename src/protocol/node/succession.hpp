#pragma once

// Watches the coordinator, and takes its place when it is gone. Taking over is always safe, being a
// swap in the ledger; the care here is to do it soon, once, and not back and forth across a cut.

#include <set>

#include "protocol/ledger_view.hpp"

namespace bw {

class Succession {
 public:
  Succession(NodeContext& context, LedgerView& ledger, bool founder)
      : context_(context), ledger_(ledger), founder_(founder) {}

  void on_coordinator_heard(bool powerless);
  void on_coordinator_broken() { broken_ = true; }
  void on_support(const Support& support);
  void tick();

  Duration silence() const { return context_.now - heard_at_; }
  bool deaf() const { return silence() > context_.longest_silence(); }

 private:
  std::size_t rank() const;
  void found();
  void take_over(std::string_view why);
  void give_support();
  bool is_missed() const;
  void step_in();

  NodeContext& context_;
  LedgerView& ledger_;
  bool founder_;
  Time heard_at_{};
  Time effective_at_{};  // when it was last heard, and could reach the ledger
  bool broken_ = false;
  Time supported_at_{};
  std::map<Boot, Time> supporters_;
  // The coordinators that it has stepped in for, and the commit at which it did.
  std::set<Boot> stepped_in_for_;
  Generation stepped_in_at_;
};

}  // namespace bw
