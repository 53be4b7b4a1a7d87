// Disks do not fill up: once a commit has been replaced, the blobs that only it named are soon
// deleted. A machine that uploads to the lasting place may keep them until it has finished.

#include "checkers/checker.hpp"

namespace bw::sim {
namespace {

class Garbage : public Checker {
 public:
  explicit Garbage(const Truth& truth) : Checker(truth, "garbage") {}

 private:
  static constexpr Duration soon = 3s;

  void on_record(const Record* before, const Record& after) override {
    if (after.lasting &&
        (!before->lasting || before->lasting->generation != after.lasting->generation))
      copied_at_ = world_.now();
    if (!is_new_commit(before, after) || !before->commit) return;
    for (const Shard& shard : before->commit->shards) {
      for (const Hash blob : truth_.blobs_of(shard))
        replaced_at_[blob] = {world_.now(), world_.now(), copied_at_};
    }
    for (const Shard& shard : after.commit->shards) {
      for (const Hash blob : truth_.blobs_of(shard)) replaced_at_.erase(blob);
    }
  }

  void on_event(std::string_view event, Machine* /*machine*/) override {
    if (event == "lasting:write") uploaded_at_ = world_.now();
  }

  // A block may come back to a state that it had, and then that blob is written again.
  void on_second() override {
    if (!truth_.faults.struck().empty()) return;
    // No later copy can need what was replaced before the last one was recorded.
    for (auto& [blob, replaced] : replaced_at_) {
      if (replaced.at >= std::exchange(replaced.last_copy_at, copied_at_))
        replaced.needed_until = std::max(replaced.at, uploaded_at_);
    }
    std::erase_if(replaced_at_, [&](const auto& entry) {
      const auto& [blob, replaced] = entry;
      if (world_.now() < replaced.needed_until + soon) return false;
      for (const Machine& machine : world_.machines) {
        expect(!machine.disk.keeps(blob) || machine.disk.contents().at(blob).used_at > replaced.at,
               "{} still keeps blob {} of an old commit", machine.name, describe(blob));
      }
      return true;
    });
  }

  struct Replaced {
    Time at;
    Time needed_until;
    Time last_copy_at;  // as of the last second
  };
  std::map<Hash, Replaced> replaced_at_;
  Time uploaded_at_{};
  Time copied_at_{};
};

}  // namespace

std::unique_ptr<Checker> check_garbage(const Truth& truth) {
  return std::make_unique<Garbage>(truth);
}

}  // namespace bw::sim
