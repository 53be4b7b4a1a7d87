#pragma once

// What the small worlds of a session share: a clock, registers, and processes that may stall or die
// before any call of those.

#include <functional>
#include <list>

#include "protocol/registers.hpp"
#include "run.hpp"

namespace bw::sim::sessions {

class Stage;

// It is its own connection to the registers.
class Process : public Registers {
 public:
  Process(Stage& stage, std::string name) : name(std::move(name)), stage_(stage) {}

  std::optional<Bytes> read(const std::string& key) override;
  std::optional<Bytes> propose(const std::string& key, const Bytes& value, Durable) override;
  void overwrite(const std::string& key, const Bytes& value) override;
  std::optional<Bytes> glance(const std::string& key) override;

  void take_turn();
  bool is_stalled() const;

  const std::string name;
  bool is_alive = true;
  Time stalled_until{};

 protected:
  virtual void step() = 0;
  Time clock();  // as a WatchedClock

 private:
  struct Killed {};
  void before_call();

  Stage& stage_;
  bool is_in_step_ = false;
  Time read_at_{};
  Time watched_{};
};

class Stage {
 public:
  Stage(std::uint64_t seed, bool tracing) : random(seed), tracing_(tracing) {}
  virtual ~Stage() = default;

  // Lets everything happen that does not need a process that is in the middle of a call.
  void pass(Duration time);
  bool is_faulty(std::uint32_t one_in) { return has_faults && random.one_in(one_in); }
  void event(const std::string& name, const std::string& detail = "");
  void expect(bool holds, std::string checker, std::string text);

  Random random;
  Time now{};
  bool has_faults = true;
  const bool has_stalls = random.one_in(2);  // and calls that get no answer
  std::map<std::string, Bytes> registers;

 protected:
  virtual void each_tick() = 0;
  virtual void on_written(const std::string& key, const Bytes& value) = 0;

  std::vector<Process*> processes_;
  RunResult result_;

 private:
  friend class Process;

  void write(const std::string& key, const Bytes& value);

  const bool tracing_;
  std::map<std::string, Bytes> beside_;
  std::multimap<Time, std::pair<std::string, Bytes>> late_writes_;
};

RunResult run_pool(std::uint64_t seed, bool tracing);
RunResult run_program(std::uint64_t seed, bool tracing);

}  // namespace bw::sim::sessions
