#pragma once

#include "protocol/node/restorer.hpp"
#include "protocol/segments/task_runner.hpp"

namespace bw {

// A node's part in the commits of a job that slides. It compares the input, saves the seam and the
// carry at the end of a prefix as the commit's one shard, and restores them.
class EdgeSaver {
 public:
  struct Values {
    SlideValue seam;
    SlideValue carry;
  };

  // `changed` is called when the commit's values have been restored.
  EdgeSaver(NodeContext& context, ReplicaManager& replica_manager, TaskRunner& runner,
            std::function<void()> changed);

  void on_record(const Record& record);
  void reset();  // as a new generation does

  // These two do nothing that they have already done in this generation.
  void check_input(std::int64_t end);
  void save(const Values& values);

  std::optional<std::int64_t> checked_through() const { return checked_through_; }
  const std::optional<std::vector<Shard>>& shards() const { return shards_; }

  // Begins or goes on to restore what the first window after the commit must take, or drops that.
  void set_wanted(bool is_wanted);
  const std::optional<Values>& restored() const { return restored_; }
  Restorer& restorer() { return restorer_; }
  std::set<Hash> needs() const { return restorer_.needs(); }

 private:
  void set_restored(const Bytes& seam, const Bytes& carry);

  NodeContext& context_;
  ReplicaManager& replica_manager_;
  TaskRunner& runner_;
  Restorer restorer_;
  Record record_;

  std::optional<std::int64_t> checking_through_;
  TaskRunner::Handle checking_;
  std::optional<std::int64_t> checked_through_;
  std::optional<std::vector<Shard>> shards_;
  bool is_wanted_ = false;
  std::optional<Values> restored_;
};

}  // namespace bw
