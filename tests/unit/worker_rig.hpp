#pragma once

#include <gtest/gtest.h>

#include <blockwork/job.hpp>

#include "protocol/worker/block_scheduler.hpp"
#include "protocol/worker/execution.hpp"

namespace bw {

// Records what a worker's parts ask of their host.
struct RecordingHost : WorkerHost {
  Time now() override { return time; }
  void note(Event /*event*/, const std::string& /*detail*/) override { ++events; }
  void send(const Member& /*machine*/, std::uint16_t /*slot*/, PeerMessage message) override {
    to_peers.push_back(std::move(message));
  }
  void hang_up(IncarnationId incarnation) override { hung_up.push_back(incarnation); }
  void tell_node(FromWorker message) override {
    if (auto* one = std::get_if<Saved>(&message)) saved.push_back(*one);
  }
  void enter_callback(BlockId /*block*/, Round /*round*/) override {}
  void enter_step(std::uint32_t /*step*/) override {}
  void leave_callback() override {}
  bool has_room_for_log(std::uint64_t /*bytes*/) override { return true; }
  void check_input() override {}

  Time time{};
  int events = 0;
  std::vector<PeerMessage> to_peers;
  std::vector<Saved> saved;
  std::vector<IncarnationId> hung_up;
};

inline Envelope envelope_of(int round, int from, int to, std::string_view body = "x") {
  return {Round(round), BlockId(from), BlockId(to), Bytes::copy_of(body)};
}

// The parts that most others need, for a worker that has blocks 0 to 3 of a job with 8. The other
// blocks are on machine 1. The plan is a loop of rounds in which nothing happens.
class WorkerRig : public testing::Test {
 protected:
  explicit WorkerRig(const Settings& settings = {})
      : env{declare(job), settings, host, BlockOrder(detail::plan_of(job))} {
    set_view(Epoch(1), MachineId(1));
    blocks.on_epoch(env.view->placement, env.self, Epoch(), Round(1), LocalBlock::Phase::unloaded);
    scheduler.on_epoch(env.plan.decomposition);
    execution.emplace(env, emitter, load_meter, [](WorkerId, const PeerMessage::Body&) {});
    execution->begin_sequence(block(0), nullptr);
    for (int round = 1; round < 30; ++round) execution->sequence->extend(nullptr);
  }

  // Begins an epoch in which the other blocks have been restored on `home`.
  void set_view(Epoch epoch, MachineId home) { env.view = view_with(epoch, home); }

  static std::shared_ptr<View> view_with(Epoch epoch, MachineId home) {
    auto view = std::make_shared<View>();
    view->epoch = epoch;
    for (int machine = 0; machine < 3; ++machine) {
      Member& member = view->members.emplace_back();
      member.worker_group.incarnation = IncarnationId(machine + 1);
      member.alive = machine == 0 || machine >= home.value;
    }
    view->placement.ranges = {{{BlockId(0), BlockId(4)}, {MachineId(0), 0}, Epoch(1)},
                              {{BlockId(4), BlockId(8)}, {home, 0}, epoch}};
    return view;
  }

  LocalBlock& block(int id) const { return *blocks.find(BlockId(id)); }

  // Loads all blocks, and leaves the scheduler's queues empty.
  void load_all() {
    while (LocalBlock* next = scheduler.next()) {
      execution->executor.load(*next);
      blocks.mark_loaded(*next);
    }
  }

  void advance_to(int id, int round) {
    while (block(id).round < Round(round)) {
      execution->furthest = std::max(execution->furthest, block(id).round);
      block(id).phase = LocalBlock::Phase::sent;
      blocks.advance(block(id));
    }
  }

  Job<int> job{RunOptions{}, Grid{.blocks = 8}};
  RecordingHost host;
  WorkerEnvironment env;
  BlobSender sender{env};
  Emitter emitter{env, sender};
  BlockTable blocks{env.plan};
  BlockScheduler scheduler{blocks};
  LoadMeter load_meter{env, blocks};
  std::optional<Execution> execution;

 private:
  static const detail::Plan& declare(Job<int>& job) {
    job.load([](const Block&) { return 0; }, Rereadable{});
    job.repeat(100, [] {});
    return detail::plan_of(job);
  }
};

}  // namespace bw
