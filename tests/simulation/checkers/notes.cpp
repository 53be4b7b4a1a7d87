// The log tells of a change of the record only once the ledger has taken it, and at most once.

#include <fmt/ranges.h>

#include "checkers/checker.hpp"

namespace bw::sim {
namespace {

class LoggedChanges : public Checker {
 public:
  explicit LoggedChanges(const Truth& truth) : Checker(truth, "notes") {}

 private:
  std::string words_for_commit(const Record& record) const {
    const std::uint64_t round = record.commit->round.value;
    std::vector<std::string> names;
    for (const MachineId holder : record.commit->output.holders)
      names.push_back(record.view->member(holder).node.name);
    if (!truth_.job.plan.slide || names.empty()) return fmt::format("round {}", round);
    return fmt::format("round {}, with its output on {}", round, fmt::join(names, " and "));
  }

  void on_record(const Record* before, const Record& after) override {
    if (before == nullptr) return;
    Unlogged& unlogged = unlogged_[after.view->coordinator.instance];
    if (is_new_commit(before, after)) unlogged.commits.insert(words_for_commit(after));
    if (after.view->epoch != before->view->epoch) ++unlogged.epochs;
    unlogged.schedules += after.schedules.size() - before->schedules.size();
  }

  void on_note(const NodeProcess& node, Event event, const std::string& detail) override {
    const auto take = [&](bool is_recorded) {
      expect(is_recorded, "{} logged \"{} {}\", which the ledger has not taken", node.machine.name,
             name_of(event), detail);
    };
    Unlogged& unlogged = unlogged_[node.info.instance];
    switch (event) {
      case Event::commit:
        return take(!unlogged.commits.extract(detail).empty());
      case Event::schedule:
        return take(unlogged.schedules-- > 0);
      case Event::start:
      case Event::epoch:
      case Event::replay:
      case Event::rollback:
      case Event::move:
      case Event::move_by_replay:
      case Event::takeover:
      case Event::takeover_with_votes:
        return take(unlogged.epochs-- > 0);
      default:
        return;
    }
  }

  struct Unlogged {
    std::multiset<std::string> commits;
    std::size_t epochs = 0;
    std::size_t schedules = 0;
  };
  std::map<NodeInstanceId, Unlogged> unlogged_;  // by coordinator
};

}  // namespace

std::unique_ptr<Checker> check_notes(const Truth& truth) {
  return std::make_unique<LoggedChanges>(truth);
}

}  // namespace bw::sim
