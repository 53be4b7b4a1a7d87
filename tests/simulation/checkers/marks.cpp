// A machine logs a commit, or deletes the replicas that a commit has replaced, only once its disk
// has a durable mark of that commit. So a ledger that loses the commit is refused there.

#include "checkers/checker.hpp"

namespace bw::sim {
namespace {

class Marks : public Checker {
 public:
  explicit Marks(const Truth& truth) : Checker(truth, "marks") {}

 private:
  void on_record(const Record* before, const Record& after) override {
    if (!is_new_commit(before, after)) return;
    first_save_of_.try_emplace(fmt::format("round {}", after.commit->round.value),
                               after.lineage.saves);
    if (!before->commit) return;
    // These stay listed on their holders until this save.
    for (const Shard& shard : before->commit->shards) {
      for (const MachineId holder : shard.holders) {
        const std::string& name = before->view->member(holder).node.name;
        for (const Hash blob : truth_.blobs_of(shard))
          replaced_by_.try_emplace({name, blob}, after.lineage.saves);
      }
    }
  }

  void on_note(const NodeProcess& node, Event event, const std::string& detail) override {
    const auto save = first_save_of_.find(detail);
    if (event != Event::commit || save == first_save_of_.end()) return;
    expect(has_marked(node.machine, save->second) || node.machine.disk.hung > 0 ||
               node.machine.disk.slow > 0,
           "{} logged the commit of {} before it had marked it", node.machine.name, detail);
  }

  void on_discard(const Machine& discarding, Hash blob) override {
    Machine& machine = world_.machines[discarding.index];
    const auto save = replaced_by_.find({machine.name, blob});
    if (save == replaced_by_.end()) return;
    // It may have dropped an earlier copy, or all that it had for a new start.
    const Record& known = machine.node()->record();
    if (known.lineage.saves < save->second) return;
    expect(has_marked(machine, save->second),
           "{} discarded blob {} before it had marked the commit that replaced it", machine.name,
           describe(blob));
  }

  // Nothing is expected of a disk that has been wiped under its node.
  bool has_marked(Machine& machine, std::uint64_t save) const {
    const std::optional<SaveMark>& mark = machine.disk.mark();
    return (mark && mark->saves >= save) ||
           machine.disk.wiped_before(world_.now() + 1ms) >= machine.node()->booted;
  }

  std::map<std::string, std::uint64_t> first_save_of_;  // by the detail of its line in the log
  std::map<std::pair<std::string, Hash>, std::uint64_t> replaced_by_;
};

}  // namespace

std::unique_ptr<Checker> check_marks(const Truth& truth) { return std::make_unique<Marks>(truth); }

}  // namespace bw::sim
