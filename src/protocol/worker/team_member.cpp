#include "protocol/worker/team_member.hpp"

#include "base/require.hpp"

namespace bw {
namespace {

// A message that is later than so many other tasks is kept as if it were early, which is harmless.
constexpr std::size_t ended_tasks_remembered = 1024;

}  // namespace

void TeamMember::begin(TaskId id, const task::Compute& task) {
  BW_REQUIRE(std::ranges::count(task.team, env_.self) == 1 && find(id) == nullptr);
  Computing added{id, task};
  for (const WorkerId worker : task.team) {
    const Member& member = env_.view->members.at(worker.machine.value);
    if (!member.alive) return cancel(id);
    added.incarnations.push_back(member.worker_group.incarnation);
  }
  Computing& one = computing_.emplace(task.window, std::move(added))->second;
  const auto on_piece = [this, &one](TaskPiece piece) {
    leads(one) ? give_piece(env_.self, std::move(piece)) : send(one, 0, std::move(piece));
  };
  one.run = std::make_unique<WindowRun>(env_, id, task.window, place_on(task.team), on_piece);
  for (PeerMessage& early : std::exchange(early_messages_, {})) on_peer_message(std::move(early));
}

// Every worker of the team works this out for itself, and gets the same.
Placement TeamMember::place_on(const std::vector<WorkerId>& team) {
  std::map<MachineId, std::vector<WorkerId>> by_machine;
  for (const WorkerId worker : team) by_machine[worker.machine].push_back(worker);
  std::vector<std::span<const WorkerId>> workers;
  std::vector<std::uint16_t> shape;
  std::vector<Capacity> machines;
  for (const auto& [machine, its_workers] : by_machine) {
    shape.push_back(its_workers.size());
    machines.push_back({MachineId(workers.size()), shape.back()});
    workers.emplace_back(its_workers);
  }
  const auto [known, is_new] = placements_.try_emplace(shape);
  if (is_new) {
    std::vector<Links> exchanges;
    for (const detail::Step& step : env_.plan.steps) {
      if (const auto* one = std::get_if<detail::Exchange>(&step)) exchanges.push_back(one->links);
    }
    PlacementHints hints = env_.plan.hints;
    // Keeping groups together must not leave a machine of the team without blocks.
    if (hints.group * machines.size() > env_.order.size()) hints.group = 0;
    known->second = place(env_.order.size(), hints, machines, Epoch(), exchanges);
    // Nor must weights, or the window would be lost with a machine that has done none of it.
    std::set<MachineId> with_blocks;
    for (const Placement::Range& range : known->second.ranges)
      with_blocks.insert(range.worker.machine);
    if (with_blocks.size() < machines.size())
      known->second = place(env_.order.size(), {}, machines, Epoch(), exchanges);
  }
  Placement placement = known->second;
  for (Placement::Range& range : placement.ranges)
    range.worker = workers[range.worker.machine.value][range.worker.slot];
  return placement;
}

void TeamMember::cancel(TaskId id) {
  const Computing* one = find(id);
  if (one == nullptr || one->task.team.size() > 1) ended_.push_back(id);
  if (ended_.size() > ended_tasks_remembered) ended_.pop_front();
  std::erase_if(early_messages_, [&](const PeerMessage& early) { return early.task == id; });
  if (one == nullptr) return;
  for (std::size_t member = 1; leads(*one) && member < one->task.team.size(); ++member)
    send(*one, member, TeamEnded{});
  if (!one->has_finished) env_.host.leave_window();
  std::erase_if(computing_, [&](const auto& entry) { return entry.second.id == id; });
}

void TeamMember::on_epoch() {
  std::set<TaskId> lost;
  for (const auto& [window, one] : computing_) {
    for (std::size_t member = 0; member < one.task.team.size(); ++member) {
      if (!is_alive(one, member)) lost.insert(one.id);
    }
  }
  for (const TaskId id : lost) cancel(id);
  std::erase_if(early_messages_, [this](const PeerMessage& early) {
    return early.epoch < env_.view->epoch && !env_.view->member(early.from.machine).alive;
  });
}

void TeamMember::on_peer_message(PeerMessage message) {
  Computing* one = find(message.task);
  if (one == nullptr) {
    if (std::ranges::count(ended_, message.task) == 0)
      early_messages_.push_back(std::move(message));
    return;
  }
  if (!one->run->is_next(message)) return;
  if (auto* piece = std::get_if<TaskPiece>(&message.body)) {
    give_piece(message.from, std::move(*piece));
  } else if (const auto* written = std::get_if<Written>(&message.body)) {
    one->run->on_written(*written);
  } else if (auto* share = std::get_if<ShareDone>(&message.body)) {
    on_results(*one, std::move(share->results));
  } else if (std::holds_alternative<TeamEnded>(message.body)) {
    if (!one->has_finished) report_done(*one, {});
    cancel(one->id);
  } else {
    one->run->on_peer_message(std::move(message));
  }
}

bool TeamMember::step(Duration slice) {
  for (auto& [window, one] : computing_) {
    if (one.run->has_stopped()) continue;
    const Time start = env_.host.now();
    const bool has_more = one.run->step(slice, rounds_begun_);
    one.spent += env_.host.now() - start;
    if (has_more || one.run->has_stopped()) return true;
    // What its partners wait for must not stay here during a long callback of the next window.
    one.run->flush();
  }
  return false;
}

std::optional<Time> TeamMember::flush(Progress& progress) {
  std::optional<Time> wake;
  progress.spill_error.clear();
  for (auto next = computing_.begin(); next != computing_.end();) {
    Computing& one = next++->second;
    wake = earlier(wake, one.run->flush());
    const Progress& its = one.run->progress();
    if (!its.spill_error.empty()) progress.spill_error = its.spill_error;
    if (its.failure) {
      if (!progress.failure) progress.failure = its.failure;
      cancel(one.id);
    } else if (its.finished && !one.has_finished) {
      on_finished(one, progress);
    }
  }
  return wake;
}

void TeamMember::on_finished(Computing& one, Progress& progress) {
  one.has_finished = true;
  last_computed_ = round_of_window(one.task.window);
  progress.read_seconds += one.run->progress().read_seconds;
  one.run->take_costs([this](BlockId block, float seconds) { untaken_seconds_[block] += seconds; });
  env_.host.leave_window();
  if (leads(one)) return on_results(one, one.run->take_results());
  send(one, 0, ShareDone{one.run->take_results()});
  report_done(one, {});
}

void TeamMember::on_results(Computing& one, std::vector<BlockResult> results) {
  BW_REQUIRE(leads(one));
  std::ranges::move(results, std::back_inserter(one.results));
  if (++one.shares < one.task.team.size()) return;
  BW_REQUIRE(one.results.size() == env_.order.size());
  std::vector<Bytes> kept(env_.order.size());
  std::vector<Bytes> seam(env_.order.size());
  for (BlockResult& result : one.results) {
    kept.at(result.position) = std::move(result.kept);
    seam.at(result.position) = std::move(result.seam);
  }
  report_done(one, {{Hash(), to_bytes(kept)}, {Hash(), to_bytes(seam)}});
  cancel(one.id);
}

void TeamMember::report_done(const Computing& one, std::vector<Blob> results) {
  env_.host.tell_node(
      TaskDone{one.id, std::move(results), static_cast<float>(Seconds(one.spent).count())});
}

void TeamMember::give_piece(WorkerId maker, TaskPiece piece) {
  const std::uint64_t bytes = piece.blob.bytes.size();
  if (bytes > 0) unwritten_.push_back({piece.task, maker, bytes});
  unwritten_bytes_ += bytes;
  env_.host.tell_node(std::move(piece));
}

void TeamMember::on_written(std::uint64_t bytes) {
  BW_REQUIRE(bytes <= unwritten_bytes_);
  unwritten_bytes_ -= bytes;
  while (bytes > 0) {
    Unwritten& oldest = unwritten_.front();
    const Written written{std::min(bytes, oldest.bytes)};
    if (const Computing* one = find(oldest.task); one != nullptr && oldest.maker == env_.self) {
      one->run->on_written(written);
    } else if (one != nullptr) {
      const std::vector<WorkerId>& team = one->task.team;
      send(*one, std::ranges::find(team, oldest.maker) - team.begin(), written);
    }
    bytes -= written.bytes;
    oldest.bytes -= written.bytes;
    if (oldest.bytes == 0) unwritten_.pop_front();
  }
}

void TeamMember::send(const Computing& one, std::size_t member, PeerMessage::Body body) {
  if (is_alive(one, member)) one.run->send(one.task.team[member], std::move(body));
}

bool TeamMember::is_alive(const Computing& one, std::size_t member) const {
  const Member& now = env_.view->member(one.task.team[member].machine);
  return now.alive && now.worker_group.incarnation == one.incarnations[member];
}

TeamMember::Computing* TeamMember::find(TaskId id) {
  for (auto& [window, one] : computing_) {
    if (one.id == id) return &one;
  }
  return nullptr;
}

bool TeamMember::is_idle() const {
  return std::ranges::all_of(computing_, [](auto& entry) { return entry.second.has_finished; });
}

bool TeamMember::has_partners() const {
  return std::ranges::any_of(computing_, [](const auto& entry) {
    return !entry.second.has_finished && entry.second.task.team.size() > 1;
  });
}

void TeamMember::take_costs(const std::function<void(BlockId, float seconds)>& take) {
  for (const auto& [block, seconds] : std::exchange(untaken_seconds_, {})) take(block, seconds);
  for (const auto& [window, one] : computing_) one.run->take_costs(take);
}

}  // namespace bw
