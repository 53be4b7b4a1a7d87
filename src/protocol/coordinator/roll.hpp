#pragma once

// The coordinator's roll call: what each node last said, and which are to be taken for dead.

#include "protocol/context.hpp"
#include "protocol/coordinator/link_monitor.hpp"

namespace bw {

struct Contact {
  NodeInfo node;
  std::optional<MachineId> machine;  // once it has been admitted
  std::optional<Report> report;      // none from a member that only the ledger tells of
  Time heard_at{};                   // or when the wait for it began
  Time spoke_at{};       // its last report; one that says it is deaf does not count as heard
  Time life_began_at{};  // when its present workers were first heard of
  bool broken = false;   // the connection to it, since it was last heard

  // The last directive sent to it.
  Directive told;
  Time told_at{};
  Time record_sent_at{};  // directly, or down the tree
};

// The last coordinator, if there was one. It is not given the whole wait again.
struct Deposed {
  Boot boot;
  Duration silent_for{};
};

class Roll {
 public:
  // Shorter names first, so that m2 comes before m10.
  struct ByName {
    bool operator()(const std::string& a, const std::string& b) const {
      return a.size() != b.size() ? a.size() < b.size() : a < b;
    }
  };
  using Contacts = std::map<std::string, Contact, ByName>;

  Roll(NodeContext& context, const View& view, Deposed deposed);

  void on_view(const View& view);
  void on_report(Report report);
  void on_broken(const Address& node);

  Contacts& contacts() { return contacts_; }
  const Contacts& contacts() const { return contacts_; }
  const Contact& of(const Member& member) const { return contacts_.at(member.node.name); }
  Time last_arrival() const { return last_arrival_; }
  Crowding worst_crowding() const;

  // It has reported, and lately.
  bool present(const Contact& contact) const;
  bool shunned(const Contact& contact) const {
    return contact.machine && links_.is_avoided(*contact.machine, context_.now);
  }
  // It keeps being cut off. Waiting for it to take a copy would hold up the job for ever.
  bool hopeless(const Contact& contact) const {
    return contact.machine && links_.keeps_failing(*contact.machine, context_.now);
  }
  void shun(MachineId machine) { links_.avoid(machine, context_.now); }
  const LinkMonitor& links() const { return links_; }

  struct Absences {
    std::vector<MachineId> silent;
    bool settled = true;  // false while it pays to wait: more may fall silent, or come back
  };
  Absences absences(const View& view) const;

  // Machines that must go so that all the rest can reach each other.
  std::vector<MachineId> outcasts(const View& view);

 private:
  Duration time_left(const Contact& contact) const;

  NodeContext& context_;
  Contacts contacts_;
  Time began_at_;
  Time last_arrival_;
  LinkMonitor links_;
};

}  // namespace bw
