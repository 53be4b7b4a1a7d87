#include "protocol/segments/edge_saver.hpp"

#include "base/require.hpp"
#include "protocol/plan_state.hpp"
#include "protocol/segments/lanes.hpp"

namespace bw {
namespace {

// It is saved in the place of the plan state.
struct SavedEdge {
  Bytes seam;
  Bytes carry;
};

std::optional<Generation> name_of_commit(const Record& record) {
  return record.commit ? std::optional(record.commit->generation) : std::nullopt;
}

}  // namespace

EdgeSaver::EdgeSaver(NodeContext& context, ReplicaManager& replica_manager, TaskRunner& runner,
                     std::function<void()> changed)
    : context_(context),
      replica_manager_(replica_manager),
      runner_(runner),
      restorer_(context, [this, changed = std::move(changed)](std::uint16_t, const Restored& one) {
        const auto saved = from_bytes<SavedEdge>(one.state);
        set_restored(saved.seam, saved.carry);
        changed();
      }) {}

void EdgeSaver::on_record(const Record& record) {
  if (name_of_commit(record) != name_of_commit(record_)) set_wanted(false);
  if (record.generation != record_.generation) reset();
  record_ = record;
  restorer_.on_record(record);
}

void EdgeSaver::reset() {
  checking_through_ = checked_through_ = std::nullopt;
  checking_ = nullptr;
  shards_.reset();
}

void EdgeSaver::check_input(std::int64_t end) {
  if (checking_through_ == end || !runner_.can_run()) return;
  checking_through_ = end;
  checking_ = runner_.run(task::CheckInput{committed_windows(record_), end},
                          [this, end](const TaskRunner::Made&) { checked_through_ = end; });
}

void EdgeSaver::save(const Values& values) {
  if (shards_) return;
  const Blob blob = Blob::of(to_bytes(SavedEdge{values.seam.bytes, values.carry.bytes}));
  const BlockId id = plan_state_id(context_.plan);
  replica_manager_.put(blob, [] {});
  const Hash manifest = replica_manager_.hold_own({{id, blob.hash, blob.bytes.size()}});
  shards_ = std::vector<Shard>{{manifest, {{BlockId(), id + 1}}, {}}};
}

void EdgeSaver::set_wanted(bool is_wanted) {
  if (std::exchange(is_wanted_, is_wanted) == is_wanted) return;
  if (!is_wanted) {
    // A restore that has ended holds nothing, and may be the caller.
    if (!restored_) restorer_.forget_workers();
    restored_.reset();
  } else if (record_.commit) {
    restorer_.on_wanted(0, {record_.commit->generation, {plan_state_id(context_.plan)}});
  } else {
    set_restored({}, context_.plan.slide->initial);
  }
}

void EdgeSaver::set_restored(const Bytes& seam, const Bytes& carry) {
  const Edge edge = record_.commit ? record_.commit->edge : Edge();
  BW_REQUIRE(edge == Edge() || (edge == Edge{digest_of(seam), digest_of(carry)}));
  restored_ = {{seam, edge.seam}, {.bytes = carry, .digest = edge.carry, .seam_after = edge.seam}};
}

}  // namespace bw
