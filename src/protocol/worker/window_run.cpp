#include "protocol/worker/window_run.hpp"

#include "base/require.hpp"

namespace bw {
namespace {

constexpr Epoch only_epoch{1};

// Machines keep their numbers. Those without blocks of the window are left blank, since copying all
// members of a large job would take longer than a small window does.
std::shared_ptr<const View> view_of_team(const WorkerEnvironment& env, Placement placement) {
  auto team = std::make_shared<View>();
  team->epoch = only_epoch;
  const auto add = [&](MachineId machine) {
    if (machine.value >= team->members.size())
      team->members.resize(machine.value + 1, {.alive = false});
    if (!team->member(machine).alive) team->members[machine.value] = env.view->member(machine);
  };
  add(env.self.machine);
  for (Placement::Range& range : placement.ranges) {
    range.since = only_epoch;
    add(range.worker.machine);
  }
  team->placement = std::move(placement);
  return team;
}

Settings without_recovery(Settings settings) {
  settings.commit_every = 0;
  settings.recovery = Recovery::rollback;
  return settings;
}

}  // namespace

WindowRun::WindowRun(const WorkerEnvironment& env, TaskId id, std::int64_t window,
                     Placement placement, OnPiece on_piece)
    : env_(env),
      host_(env.host),
      id_(id),
      round_(round_of_window(window)),
      on_piece_(std::move(on_piece)),
      team_(view_of_team(env, std::move(placement))),
      share_{env.plan.decomposition.in_window(window), env.view},
      worker_(env.plan, without_recovery(env.settings),
              team_->member(env.self.machine).worker_group.incarnation, env.self.slot, *this,
              &share_) {
  worker_.on_node_message(
      WorkerConfig{.view = team_, .generation = Generation(1), .schedules = env.schedules});
}

bool WindowRun::step(Duration slice, Round& rounds_begun) {
  host_.enter_window(share_.decomposition.window(), {team_, &team_->placement});
  rounds_begun_ = rounds_begun;
  const bool has_more = worker_.step(slice);
  rounds_begun = rounds_begun_;
  return has_more;
}

void WindowRun::send(WorkerId to, PeerMessage::Body body) {
  host_.send(env_.view->member(to.machine), to.slot,
             {env_.view->epoch, env_.self, std::move(body), id_, sent_[to]++});
}

void WindowRun::send(const Member& machine, std::uint16_t slot, PeerMessage message) {
  send({MachineId(&machine - team_->members.data()), slot}, std::move(message.body));
}

bool WindowRun::is_next(const PeerMessage& message) {
  std::uint64_t& expected = received_[message.from];
  if (message.serial != expected) return false;
  ++expected;
  return true;
}

void WindowRun::on_peer_message(PeerMessage message) {
  message.epoch = only_epoch;
  worker_.on_peer_message(std::move(message));
}

void WindowRun::tell_node(FromWorker message) {
  if (auto* saved = std::get_if<Saved>(&message)) {
    const auto& piece = std::get<Saved::Piece>(saved->what);
    on_piece_({id_, place_in_log(piece.place), piece.output, std::move(saved->blob)});
  } else if (auto* progress = std::get_if<Progress>(&message)) {
    progress_ = std::move(*progress);
    BW_REQUIRE(!progress_.replay_invalid);
  }
}

// The whole window is one round of the log, so its own rounds are folded into the number of the
// call. One round runs no local step more than twice.
PiecePlace WindowRun::place_in_log(PiecePlace in_window) const {
  const std::uint64_t calls_per_round = 2 * env_.plan.steps.size() + 1;
  const std::uint64_t call = in_window.round.value * calls_per_round +
                             std::min<std::uint64_t>(in_window.call, calls_per_round - 1);
  if (call >= Emitter::after_local_steps)
    throw BadInput("a window that writes output has too many rounds: use each_window()");
  return {round_, static_cast<std::uint32_t>(call), in_window.position};
}

void WindowRun::enter_callback(BlockId block, Round round) {
  if (round > furthest_) [[unlikely]] {
    rounds_begun_ = rounds_begun_ + (round.value - std::exchange(furthest_, round).value);
    host_.on_rounds_begun(rounds_begun_);
  }
  host_.enter_callback(block, round_);
}

}  // namespace bw
