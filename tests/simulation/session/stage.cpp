#include "session/stage.hpp"

#include <fmt/format.h>

namespace bw::sim::sessions {

void Process::before_call() {
  if (stage_.random.one_in(30)) stage_.pass(1ms);
  if (stage_.has_stalls && stage_.is_faulty(1500)) {
    stage_.event("stall-in-call", name);
    stalled_until = stage_.now + stage_.random.between(0s, stage_.random.pick<Duration>({4s, 30s}));
    stage_.pass(stalled_until - stage_.now);
  }
  if (!is_alive) throw Killed();
}

std::optional<Bytes> Process::read(const std::string& key) {
  before_call();
  if (stage_.has_stalls && stage_.is_faulty(100)) return std::nullopt;
  const auto found = stage_.registers.find(key);
  return found == stage_.registers.end() ? Bytes() : found->second;
}

std::optional<Bytes> Process::propose(const std::string& key, const Bytes& value, Durable) {
  before_call();
  if (stage_.has_stalls && stage_.is_faulty(5)) {
    stage_.event("write-unanswered", key);
    if (stage_.random.one_in(2))
      stage_.late_writes_.insert({stage_.now + stage_.random.between(0s, 3s), {key, value}});
    return std::nullopt;
  }
  stage_.write(key, value);
  return stage_.registers.at(key);
}

void Process::overwrite(const std::string& key, const Bytes& value) {
  before_call();
  stage_.beside_[key] = value;
}

std::optional<Bytes> Process::glance(const std::string& key) {
  before_call();
  const auto found = stage_.beside_.find(key);
  return found == stage_.beside_.end() ? std::nullopt : std::optional(found->second);
}

bool Process::is_stalled() const { return stage_.now < stalled_until; }

void Process::take_turn() {
  if (!is_alive || is_stalled() || std::exchange(is_in_step_, true)) return;
  try {
    step();
  } catch (const Killed&) {  // NOLINT(bugprone-empty-catch): it makes no more calls
  }
  is_in_step_ = false;
}

Time Process::clock() {
  const Duration passed = stage_.now - std::exchange(read_at_, stage_.now);
  return watched_ += std::min(passed, Timeouts::role_timeout);
}

void Stage::pass(Duration time) {
  for (const Time end = now + time; now < end && !result_.violation;) {
    now += std::min(end - now, random.between(1ms, 100ms));
    while (!late_writes_.empty() && late_writes_.begin()->first <= now) {
      const auto [key, value] = late_writes_.extract(late_writes_.begin()).mapped();
      write(key, value);
    }
    each_tick();
    std::erase_if(processes_, [](const Process* one) { return !one->is_alive; });
    std::vector<Process*> turns = processes_;
    random.shuffle(turns);
    for (Process* process : turns) process->take_turn();
  }
}

void Stage::write(const std::string& key, const Bytes& value) {
  if (registers.emplace(key, value).second) on_written(key, value);
}

void Stage::event(const std::string& name, const std::string& detail) {
  ++result_.events[name];
  result_.digest = mix(result_.digest, digest_of(to_bytes(name, now.count())));
  if (tracing_) fmt::print("{:10.3f} * {} {}\n", Seconds(now).count(), name, detail);
}

void Stage::expect(bool holds, std::string checker, std::string text) {
  if (holds || result_.violation) return;
  event("VIOLATION", text);
  result_.violation = {std::move(checker), std::move(text)};
}

}  // namespace bw::sim::sessions
