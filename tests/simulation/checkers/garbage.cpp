// Disks do not fill up: once a commit has been replaced, the blobs that only it named are soon
// deleted.

#include "checkers/checker.hpp"

namespace bw::sim {
namespace {

class Garbage : public Checker {
 public:
  explicit Garbage(const Truth& truth) : Checker(truth, "garbage") {}

 private:
  static constexpr Duration soon = 3s;

  void on_record(const Record* before, const Record& after) override {
    if (!is_new_commit(before, after) || !before->commit) return;
    for (const Shard& shard : before->commit->shards) {
      for (const Hash blob : truth_.blobs_of(shard)) replaced_at_[blob] = world_.now();
    }
    for (const Shard& shard : after.commit->shards) {
      for (const Hash blob : truth_.blobs_of(shard)) replaced_at_.erase(blob);
    }
  }

  // A block may come back to a state that it had, and then that blob is written again.
  void on_second() override {
    if (!truth_.faults.struck().empty()) return;
    std::erase_if(replaced_at_, [&](const auto& entry) {
      const auto& [blob, replaced_at] = entry;
      if (world_.now() < replaced_at + soon) return false;
      for (const Machine& machine : world_.machines) {
        expect(!machine.disk.keeps(blob) || machine.disk.contents().at(blob).used_at > replaced_at,
               "{} still keeps blob {} of an old commit", machine.name, describe(blob));
      }
      return true;
    });
  }

  std::map<Hash, Time> replaced_at_;
};

}  // namespace

std::unique_ptr<Checker> check_garbage(const Truth& truth) {
  return std::make_unique<Garbage>(truth);
}

}  // namespace bw::sim
