#include "runtime/step_samples.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <set>

#include "core/hash.hpp"
#include "protocol/plan/round_sequence.hpp"
#include "runtime/dependency_file.hpp"
#include "runtime/file_guard.hpp"
#include "runtime/thread_pools.hpp"

namespace bw {
namespace {

constexpr std::string_view name_of_sample = "sample";
constexpr std::size_t max_samples_by_worker = 16;
constexpr std::uint64_t max_sample_bytes = 4 << 20;
constexpr std::uint64_t max_bytes_on_host = 32 << 20;
constexpr int max_replays_of_step = 3;

struct Sample {
  BlockId block;
  Round round;
  PlanState start;
  std::optional<Bytes> state;  // none if the block was just loaded from re-readable input
  std::uint64_t outcome = 0;
  double seconds = 0;
  int threads = 1;  // sums depend on it, and a resume may have another number of cores
};

// It is taken as by --check, so that the order of an unordered container does not count.
std::uint64_t outcome_of(const detail::Plan& plan, const detail::Merge* merge, const void* state,
                         const Bytes& value) {
  const auto save = [&](Writer& out) { plan.save(state, out); };
  // A yes or a no is how blocks vote on whether to go on, for which they may look at a file.
  const bool is_vote = value.size() == sizeof(bool);
  const bool can_split = merge != nullptr && merge->split_floats && !merge->array;
  return detail::mix(
      digest_of(to_bytes(detail::split_while_writing(save))),
      is_vote ? 0 : digest_of(can_split ? to_bytes(merge->split_floats(value)) : value));
}

class Sampler final : public StepSampler {
 public:
  Sampler(const detail::Plan& plan, int threads) : plan_(plan), threads_(threads) {}

  bool begin(BlockId block, Round round, const RoundSpec& spec, const void* state) override try {
    if (seen_.size() >= max_samples_by_worker) return false;
    if (!seen_.emplace(spec.start.cursor.step, spec.cursor.step).second) return false;
    if (bytes_of_noted_dependencies() > max_bytes_on_host) return false;
    const bool can_load = plan_.rereadable && round == Round(1);
    Writer measure;
    measure(spec.start);
    const std::size_t start_bytes = measure.size();
    plan_.save(state, measure);
    const std::size_t state_bytes = measure.size() - start_bytes;
    // Hashing the outcome takes copies of the state, which the job's memory may not allow for.
    if (measure.size() > (can_load ? 16 : 1) * max_sample_bytes) return false;
    sample_ = {block, round, spec.start, std::nullopt};
    if (!can_load) {
      Writer out(sample_.state.emplace(state_bytes).data());
      plan_.save(state, out);
    }
    merge_ = spec.opens_merge() ? spec.merge : nullptr;
    began_ = Clock::now();
    return true;
  } catch (...) {  // a state that cannot be saved fails the job where it has to be
    return false;
  }

  void end(const void* state, const Bytes& value_for_merge) override try {
    Sample sample = std::exchange(sample_, {});
    sample.seconds = Seconds(Clock::now() - began_).count();
    sample.threads = threads_;
    Writer measure;
    plan_.save(state, measure);
    if (measure.size() > 16 * max_sample_bytes) return;
    sample.outcome = outcome_of(plan_, merge_, state, value_for_merge);
    detail::note_dependency({std::string(name_of_sample), std::string(to_bytes(sample).text())});
  } catch (...) {
    return;
  }

 private:
  const detail::Plan& plan_;
  int threads_;
  std::set<std::pair<std::uint32_t, std::uint32_t>> seen_;  // where the local steps begin and end
  Sample sample_;
  const detail::Merge* merge_ = nullptr;
  Clock::time_point began_;
};

// The outputs have not been prepared, so they stage nothing either.
struct NoSink final : detail::PieceSink {
  void emit(BlockId /*block*/, Round /*round*/, std::uint32_t /*output*/,
            Bytes /*piece*/) override {}
};

std::uint64_t run_sample(const detail::Plan& plan, const Sample& sample) {
  const BlockOrder order(plan);
  const Schedules none;
  const RoundSequence sequence(plan, order, none, sample.round - 1, sample.start);
  const RoundSpec& spec = sequence.at(sample.round);
  NoSink sink;
  const auto block_in = [&](const RoundSpec::LocalStep* step) {
    Block block = spec.block_in(plan, sample.block, sample.round, step);
    block.set_sink(&sink);
    return block;
  };
  detail::State state;
  if (sample.state) {
    Reader in(*sample.state);
    state = plan.restore(in);
  } else {
    const MergedValues no_values;
    state = plan.load(Block(plan.decomposition, sample.block, Round(), PlanContext(no_values, 0)));
  }
  for (const RoundSpec::LocalStep& step : spec.local_steps) {
    step.work->run(state.get(), block_in(&step));
  }
  const detail::Merge* merge = spec.opens_merge() ? spec.merge : nullptr;
  const Bytes value = merge != nullptr ? merge->value_of(state.get(), block_in(nullptr)) : Bytes();
  return outcome_of(plan, merge, state.get(), value);
}

// Nothing if the callbacks write a file, fail or hang. The job's workers will report a failure.
std::optional<std::uint64_t> run_apart(const detail::Plan& plan, const Sample& sample) {
  const auto [ours, theirs] = socket_pair(SOCK_STREAM);
  const ThreadLimits as_in_worker(sample.threads);
  const NoOpenMpPool no_pool;
  const pid_t child = spawn({theirs.get()}, [&, to = theirs.get()] {
    const Fd nowhere(open("/dev/null", O_WRONLY));
    for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) dup2(nowhere.get(), stream);
    unshare_file_offsets();
    end_before_changing_files();  // they would be left as they were in that round
    const std::uint64_t outcome = run_sample(plan, sample);
    send(to, &outcome, sizeof outcome, MSG_NOSIGNAL);
  });
  const auto deadline = Clock::now() + 30s + Seconds(10 * sample.seconds);
  pollfd answer{ours.get(), POLLIN, 0};
  bool has_ended = false;
  while (!has_ended && poll(&answer, 1, 10) <= 0 && Clock::now() < deadline) {
    has_ended = waitpid(child, nullptr, WNOHANG) != 0;
  }
  if (!has_ended) {
    kill(child, SIGKILL);
    while (waitpid(child, nullptr, 0) < 0 && errno == EINTR) continue;
  }
  std::uint64_t outcome = 0;
  if (recv(ours.get(), &outcome, sizeof outcome, MSG_DONTWAIT) != sizeof outcome) return {};
  return outcome;
}

}  // namespace

std::unique_ptr<StepSampler> make_step_sampler(const detail::Plan& plan, int threads) {
  return std::make_unique<Sampler>(plan, threads);
}

std::string find_changed_step(const detail::Plan& plan,
                              const std::vector<detail::Dependency>& earlier) {
  std::map<std::uint32_t, int> replays;  // by step
  for (const auto& [name, value] : earlier) {
    if (name != name_of_sample) continue;
    const auto sample = from_bytes<Sample>(Bytes::copy_of(value));
    const std::uint32_t step = sample.start.cursor.step;
    if (++replays[step] > max_replays_of_step) continue;
    const std::optional<std::uint64_t> outcome = run_apart(plan, sample);
    // Steps that do not even agree with themselves, as if they note a time, show nothing.
    if (!outcome || outcome == sample.outcome || run_apart(plan, sample) != outcome) continue;
    return fmt::format("what the callbacks make of block {} in round {}", sample.block.value,
                       sample.round.value);
  }
  return "";
}

}  // namespace bw
