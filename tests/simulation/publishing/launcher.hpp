#pragma once

#include "publishing/world.hpp"

namespace bw::sim::publishing {

class ModelOutput;

// One machine's launcher of one job. It makes the calls that src/launcher/delivery.cpp makes, and
// it may stall or die before any system call.
class Launcher final : private PublisherHost, private Registers {
 public:
  Launcher(World& world, int machine, int job);

  void take_turn();  // unless it is stalled, or in the middle of a call
  void kill() { is_alive_ = false; }
  bool is_alive() const { return is_alive_; }
  bool has_succeeded() const { return has_succeeded_; }
  bool was_refused() const { return was_refused_; }  // because an output is another job's

  // Comes before each system call. Returns false if that is never made.
  bool reaches_call();
  void event(const std::string& name, const std::string& detail = "") const;

  World& world;
  const int machine;
  const int job;

 private:
  Job& state() const { return world.jobs[job]; }
  Duration draw_stall();
  void step();
  void watch();
  void pass_settled_job();
  void finish(Publisher::Status status);
  void exit();
  void write_chunks(const std::string& attempt, int count);

  Time now() override { return world.now; }
  void renew(std::optional<LeaseRenewal> renewal) override { renewal_ = std::move(renewal); }
  void write(const std::string& attempt, const std::vector<bool>& is_kept) override;
  void seal() override;
  void publish() override;
  void drop_writers() override { written_ = 0; }
  void deliver() override;
  bool may_have_gone_on() override;

  std::optional<Bytes> read(const std::string& name) override;
  std::optional<Bytes> propose(const std::string& name, const Bytes& value, Durable) override;
  void overwrite(const std::string& name, const Bytes& value) override;
  std::optional<Bytes> glance(const std::string& name) override;

  const std::string name_ = fmt::format("m{}", machine);
  std::vector<std::shared_ptr<ModelOutput>> outputs_;
  Attempts attempts_;
  std::optional<Publisher> publisher_;
  std::optional<JobRecord> record_;
  bool is_late_ = false;

  std::string attempt_;  // in which its writers are
  int written_ = 0;      // chunks
  std::vector<bool> is_kept_;
  bool is_following_ = true;
  bool is_disk_full_ = false;
  bool may_deliver_ = false;

  bool is_alive_ = true;
  bool is_busy_ = false;
  bool has_succeeded_ = false;
  bool was_refused_ = false;
  Time frozen_until_{};  // all of its threads are
  std::optional<LeaseRenewal> renewal_;
  Time renewed_at_{};
  std::uint64_t progress_ = 0;
};

}  // namespace bw::sim::publishing
