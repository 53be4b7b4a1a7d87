// A worker's share of a commit. Blocks are at different rounds, so it first names the furthest and
// goes no further; once the cut is announced, each block is saved as it passes it.

#include <algorithm>

#include "core/require.hpp"
#include "protocol/worker.hpp"

namespace bw {
namespace {

constexpr std::uint64_t min_bytes_to_pass_on_at_once = std::uint64_t{1} << 20;

}  // namespace

// For a new generation. The node forgets what was saved in the last, so what this worker has made
// of the result is saved again.
void Worker::begin_generation() {
  for (LocalBlock& block : blocks_.all()) block.in_checkpoint = false;
  blocks_in_checkpoint_ = 0;
  progress_.window_end.reset();
  told_all_saved_ = false;
  if (!execution_) return;
  if (!execution_->result.empty())
    save(plan_state_id(plan_), execution_->result, Saved::Kind::result);
  if (finished_blocks_ == 0) return;
  for (const LocalBlock& block : blocks_.all()) {
    if (block.phase == LocalBlock::Phase::finished) save_piece(block);
  }
}

// The last round that a block may begin under the present orders, if there is a limit.
std::optional<Round> Worker::find_limit() const {
  if (checkpoint_.stage == Checkpoint::Stage::never) return std::nullopt;
  const std::uint64_t every = settings_.commit_every;
  const bool must_save_input = !commit_ && !plan_.rereadable;
  if (checkpoint_.stage == Checkpoint::Stage::saving) {
    BW_REQUIRE(blocks_in_checkpoint_ > 0 || !has_passed(checkpoint_.round));
    if (checkpoint_.hold || checkpoint_.urgent || must_save_input) return checkpoint_.round;
    return every > 0 ? std::optional(checkpoint_.round + every) : std::nullopt;
  }

  // What has been heard from lost blocks counts as reached: the cut waits until it is confirmed.
  Round reached = committed();
  if (execution_) {
    reached = std::max({execution_->furthest, execution_->log.last_awaited(),
                        execution_->values.latest(), reached});
  }
  if (must_save_input) return reached;
  const Round next = std::max(reached, committed() + 1);
  if (every > 0 && !checkpoint_.urgent) return Round((next.value + every - 1) / every * every);
  return checkpoint_.stage == Checkpoint::Stage::asking ? std::optional(next) : std::nullopt;
}

// Whether some block has gone beyond the place where a checkpoint after `round` would be taken.
bool Worker::has_passed(Round round) const {
  if (!execution_) return false;
  for (Round later = execution_->furthest; later > round; later = later - 1) {
    if (!checkpoint_.between_windows) return true;
    if (later < blocks_.slowest()) break;  // the round sequence may have forgotten it
    if (!execution_->sequence->at(later).starts_inside_window()) return true;
  }
  return false;
}

// Whether the block may begin its round now. If not, it has been parked or queued again.
bool Worker::pass_checkpoint(LocalBlock& block, const RoundSpec& spec) {
  if (checkpoint_.between_windows && spec.starts_inside_window()) return true;
  const bool must_save = checkpoint_.stage == Checkpoint::Stage::saving &&
                         block.round > checkpoint_.round && !block.in_checkpoint;
  if (must_save) {
    if (checkpoint_.between_windows && !progress_.window_end)
      progress_.window_end = block.round - 1;
    BW_REQUIRE(block.round - 1 == progress_.window_end.value_or(checkpoint_.round));
  }
  if (must_save && unwritten_bytes_ <= settings_.max_unwritten_bytes) {
    const std::uint64_t unwritten_before = unwritten_bytes_;
    save(block.id, encode(block), Saved::Kind::state);
    if (block.id == order_.root())
      save(plan_state_id(plan_), to_bytes(spec.start), Saved::Kind::state);
    // Or a machine whose copy of the input has changed could get wrong cells into a commit.
    if (blocks_in_checkpoint_ + 1 == blocks_.size() && plan_.reads_after_loading())
      host_.check_input();
    block.in_checkpoint = true;
    // The next callback may be long, so the host first gets a turn to pass this on.
    if (++blocks_in_checkpoint_ == blocks_.size() ||
        unwritten_bytes_ - unwritten_before >= min_bytes_to_pass_on_at_once) {
      must_flush_ = true;
      blocks_.wake(block, /*first=*/!block.data.partial_values.empty());
      return false;
    }
  }
  if ((!must_save || block.in_checkpoint) && (!limit_ || block.round <= *limit_)) return true;
  blocks_.park(block);
  return false;
}

void Worker::save(BlockId block, Bytes state, Saved::Kind kind) {
  unwritten_bytes_ += state.size();
  const Hash hash = hash_of(state);
  host_.tell_node(Saved{generation_, block, kind, hash, std::move(state)});
}

void Worker::save_piece(const LocalBlock& block) {
  for (const Bytes& piece : block.data.partial_values) save(block.id, piece, Saved::Kind::piece);
}

void Worker::on_written(std::uint64_t bytes) {
  const std::uint64_t room = settings_.max_unwritten_bytes / 2;
  const bool was_full = unwritten_bytes_ > room;
  unwritten_bytes_ -= bytes;
  if (was_full && unwritten_bytes_ <= room) blocks_.wake_parked();
}

// A spilled state stays on the disk for these two, unless its block carries values too.
std::size_t Worker::encoded_size(const LocalBlock& block) const {
  const SpilledBytes* spilled = block.data.state.if_spilled();
  if (spilled != nullptr) return spilled->size() + serialized_size(block.data.partial_values);
  return write_block(plan_, block.data.partial_values, block.data.state.get(), nullptr);
}

Bytes Worker::encode(const LocalBlock& block) const {
  const SpilledBytes* spilled = block.data.state.if_spilled();
  if (spilled != nullptr && block.data.partial_values.empty()) return spilled->read();
  return encode_block(plan_, block.data.partial_values, block.data.state.get(),
                      [this](std::size_t bytes) { return host_.buffer_to_save(bytes); });
}

void Worker::forget_through(Round round) {
  execution_->log.forget_through(round);
  execution_->values.forget_through(round);
  if (execution_->sequence) execution_->sequence->forget_before(round + 1);
}

// Gives up the replay log if it has outgrown its budget. Without a log, it forgets the rounds that
// every block here has passed.
void Worker::trim_history() {
  if (!execution_->sequence) return;
  ReplayLog& log = execution_->log;
  const std::size_t bytes =
      log.bytes() + execution_->values.bytes() + execution_->sequence->bytes();
  const bool may_keep = settings_.recovery == Recovery::replay;
  const bool has_room = host_.has_room_for_log(bytes) && bytes <= settings_.log_budget_bytes;
  if (log.keeping() && (!may_keep || !has_room)) {
    if (may_keep) host_.note("log-over-budget", "until the next commit, recovery is by rollback");
    log.give_up();
  }
  if (log.keeping()) return;

  const Round passed = blocks_.slowest() - 1;
  log.forget_through(passed);
  execution_->sequence->forget_before(passed + 1);
  execution_->values.forget_taken_through(passed);
}

}  // namespace bw
