#include "runtime/step_samples.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <set>
#include <utility>

#include "core/hash.hpp"
#include "objects/url.hpp"
#include "protocol/plan/round_sequence.hpp"
#include "runtime/dependency_file.hpp"
#include "runtime/descendants.hpp"
#include "runtime/file_guard.hpp"
#include "runtime/thread_pools.hpp"
#include "transport/secret.hpp"

namespace bw {
namespace {

constexpr std::string_view name_of_sample = "sample";
constexpr std::size_t max_samples_by_worker = 16;
constexpr std::uint64_t max_sample_bytes = 4 << 20;
constexpr std::uint64_t max_bytes_on_host = 32 << 20;
constexpr std::string_view name_of_finding = "finding of a trial";
constexpr std::size_t max_replays_of_step = 3;
constexpr std::size_t max_trials_of_sample = 8;
constexpr Clock::duration max_time_for_further_trials = 30s;
constexpr int max_wait_for_last_trials_ms = 10'000;

// Where a round's local steps begin and end. A loop's way back and its way out begin alike.
using Stretch = std::pair<std::uint32_t, std::uint32_t>;

struct Sample {
  BlockId block;
  Round round;
  Stretch stretch;
  PlanState start;
  std::optional<Bytes> state;  // none if the block was just loaded from re-readable input
  std::uint64_t outcome = 0;
  double seconds = 0;
  int threads = 1;  // sums depend on it, and a resume may have another number of cores
};

// What a trial runs of a sample. The second goes on to call its merge's `combine` and its scan's
// `receive` with the values at hand, which a worker could not do without changing the answer.
// The third marks a sample whose trials disagreed with each other, so that it can show no change.
enum class Reach : std::uint8_t { local_steps, merge, nothing };

// What a trial has given in the launch that took the sample, and so with the same captured values.
struct Finding {
  Hash sample;
  Reach reach = Reach::local_steps;
  std::uint64_t outcome = 0;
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
    const Stretch stretch{spec.start.cursor.step, spec.cursor.step};
    if (!seen_.insert(stretch).second) return false;
    if (bytes_of_noted_dependencies() > max_bytes_on_host) return false;
    const bool can_load = plan_.rereadable && round == Round(1);
    Writer measure;
    plan_.save(state, measure);  // first, since its padding depends on where it begins
    const std::size_t state_bytes = measure.size();
    measure(spec.start);
    // Hashing the outcome takes copies of the state, which the job's memory may not allow for.
    if (measure.size() > (can_load ? 16 : 1) * max_sample_bytes) return false;
    sample_ = {block, round, stretch, spec.start, std::nullopt};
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
  std::set<Stretch> seen_;
  Sample sample_;
  const detail::Merge* merge_ = nullptr;
  Clock::time_point began_;
};

// The outputs have not been prepared, so they stage nothing either.
struct NoSink final : detail::PieceSink {
  void emit(BlockId /*block*/, Round /*round*/, std::uint32_t /*output*/,
            Bytes /*piece*/) override {}
};

// The round in which a sample was taken.
struct SampledRound {
  SampledRound(const detail::Plan& plan, const Sample& sample)
      : order(plan),
        sequence(plan, order, none, sample.round - 1, sample.start),
        spec(sequence.at(sample.round)) {}

  const BlockOrder order;
  const Schedules none{};
  const RoundSequence sequence;
  const RoundSpec& spec;
};

std::uint64_t run_sample(const detail::Plan& plan, const Sample& sample, Reach reach) {
  const SampledRound round(plan, sample);
  const RoundSpec& spec = round.spec;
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
  if (reach == Reach::local_steps || merge == nullptr)
    return outcome_of(plan, merge, state.get(), value);
  if (merge->scan) merge->scan->receive(state.get(), merge->scan->initial, block_in(nullptr));
  const Bytes twice[] = {value, value};
  return outcome_of(plan, merge, state.get(), merge->fold(twice));
}

// Nothing if the callbacks would have an effect, fail or hang. The workers will report a failure.
std::optional<std::uint64_t> run_apart(const detail::Plan& plan, const Sample& sample, Reach reach,
                                       const Leeway& leeway) {
  const auto [ours, theirs] = socket_pair(SOCK_STREAM);
  const ThreadLimits as_in_worker(sample.threads);
  const NoOpenMpPool no_pool;
  const pid_t child = spawn({theirs.get()}, [&, to = theirs.get()] {
    const Fd nowhere(open("/dev/null", O_WRONLY));
    for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) dup2(nowhere.get(), stream);
    unshare_file_offsets();
    reseed_c_generators();
    end_before_any_effect(leeway);
    const std::uint64_t outcome = run_sample(plan, sample, reach);
    std::ignore = write(to, &outcome, sizeof outcome);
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

std::vector<std::string> declared_input(const detail::Plan& plan) {
  if (!plan.rereadable) return {};
  std::vector<std::string> paths = plan.rereadable->files;
  for (const auto& [path, stamp] : plan.rereadable->inspected) paths.push_back(path);
  return paths;
}

Hash name_of(const detail::Dependency& sample) { return hash_of(Bytes::copy_of(sample.value)); }

// Steps that do not even agree with themselves, as if they note a time, show nothing. Those that
// draw one of a few values will give a known one sooner or later.
bool gives_something_else(const std::function<std::optional<std::uint64_t>()>& try_once,
                          const std::set<std::uint64_t>& known) {
  const Clock::time_point deadline = Clock::now() + max_time_for_further_trials;
  std::vector<std::uint64_t> outcomes;
  while (outcomes.size() < 2 ||
         (outcomes.size() < max_trials_of_sample && Clock::now() < deadline)) {
    const std::optional<std::uint64_t> outcome = try_once();
    if (!outcome || known.contains(*outcome)) return false;
    outcomes.push_back(*outcome);
    if (outcomes.size() == 2 && outcomes[0] != outcomes[1]) return false;
  }
  return true;
}

// The job's input is not read twice for this.
std::vector<detail::Dependency> findings_for(const detail::Plan& plan,
                                             const detail::Dependency& noted) {
  const auto sample = from_bytes<Sample>(Bytes::copy_of(noted.value));
  const SampledRound round(plan, sample);
  const auto reads = [](const RoundSpec::LocalStep& step) { return step.work->reads; };
  if ((!sample.state && !declared_input(plan).empty()) ||
      std::ranges::any_of(round.spec.local_steps, reads))
    return {};

  std::vector<detail::Dependency> findings;
  const auto add = [&](Reach reach, std::uint64_t outcome) {
    findings.push_back({std::string(name_of_finding),
                        std::string(to_bytes(Finding{name_of(noted), reach, outcome}).text())});
  };
  const std::optional<std::uint64_t> local = run_apart(plan, sample, Reach::local_steps, {});
  if (local && local != sample.outcome) {
    // Either the step depends on the worker's earlier calls, or it draws. If it draws, both values
    // may be rare ones, and a resume would take the usual one for a change.
    const std::optional<std::uint64_t> again = run_apart(plan, sample, Reach::local_steps, {});
    add(again && again != local ? Reach::nothing : Reach::local_steps, *local);
  }
  if (local != sample.outcome || !round.spec.opens_merge() || round.spec.merge->internal)
    return findings;
  const std::optional<std::uint64_t> merged = run_apart(plan, sample, Reach::merge, {});
  if (merged && run_apart(plan, sample, Reach::merge, {}) == merged) add(Reach::merge, *merged);
  return findings;
}

// Those that a resume runs again.
std::vector<detail::Dependency> samples_to_try(const std::vector<detail::Dependency>& noted) {
  std::map<Stretch, std::size_t> counts;
  std::vector<detail::Dependency> chosen;
  for (const detail::Dependency& one : noted) {
    if (one.name != name_of_sample) continue;
    const auto sample = from_bytes<Sample>(Bytes::copy_of(one.value));
    if (++counts[sample.stretch] <= max_replays_of_step) chosen.push_back(one);
  }
  return chosen;
}

using KnownOutcomes = std::map<std::pair<Hash, Reach>, std::set<std::uint64_t>>;

KnownOutcomes outcomes_in(const std::vector<detail::Dependency>& noted) {
  KnownOutcomes known;
  for (const auto& [name, value] : noted) {
    if (name != name_of_finding) continue;
    const auto finding = from_bytes<Finding>(Bytes::copy_of(value));
    known[{finding.sample, finding.reach}].insert(finding.outcome);
  }
  for (const detail::Dependency& one : samples_to_try(noted)) {
    known[{name_of(one), Reach::local_steps}].insert(
        from_bytes<Sample>(Bytes::copy_of(one.value)).outcome);
  }
  return known;
}

Leeway leeway_for(const detail::Plan& plan, bool has_workers) {
  return {.may_use_network = std::ranges::any_of(declared_input(plan), objects::is_url),
          .may_change_shared_memory = !has_workers};
}

std::string describe(const Sample& sample) {
  return fmt::format("what the callbacks make of block {} in round {}", sample.block.value,
                     sample.round.value);
}

std::string find_change(const detail::Plan& plan, const std::vector<detail::Dependency>& noted,
                        bool has_workers) {
  KnownOutcomes known = outcomes_in(noted);
  const Leeway leeway = leeway_for(plan, has_workers);
  for (const detail::Dependency& one : samples_to_try(noted)) {
    if (known.contains({name_of(one), Reach::nothing})) continue;
    const auto sample = from_bytes<Sample>(Bytes::copy_of(one.value));
    for (const Reach reach : {Reach::local_steps, Reach::merge}) {
      const std::set<std::uint64_t>& outcomes = known[{name_of(one), reach}];
      const auto try_once = [&] { return run_apart(plan, sample, reach, leeway); };
      if (!outcomes.empty() && gives_something_else(try_once, outcomes)) return describe(sample);
    }
  }
  return "";
}

// The other machine has seen a change, so here a trial of that sample which shows nothing is not
// enough.
bool is_reproduced(const detail::Plan& plan, const std::vector<detail::Dependency>& notes) {
  KnownOutcomes known = outcomes_in(notes);
  const std::string changed = describe(from_bytes<Sample>(Bytes::copy_of(notes.at(0).value)));
  for (const detail::Dependency& one : samples_to_try(notes)) {
    const auto sample = from_bytes<Sample>(Bytes::copy_of(one.value));
    if (describe(sample) != changed) break;
    for (const Reach reach : {Reach::local_steps, Reach::merge}) {
      const std::set<std::uint64_t>& outcomes = known[{name_of(one), reach}];
      if (outcomes.empty()) continue;
      const auto outcome = run_apart(plan, sample, reach, leeway_for(plan, /*has_workers=*/true));
      if (!outcome || !outcomes.contains(*outcome)) return false;
    }
  }
  return find_change(plan, notes, /*has_workers=*/true).empty();
}

// Calls `send` or `recv` until all the bytes have passed.
bool transfer(auto call, short until, int socket, void* data, std::size_t bytes) {
  for (std::size_t done = 0; done < bytes;) {
    const ssize_t count = call(socket, static_cast<char*>(data) + done, bytes - done, MSG_NOSIGNAL);
    if (count < 0 && errno == EAGAIN) {  // the socket does not block, and the other end is slower
      pollfd ready{socket, until, 0};
      poll(&ready, 1, -1);
      continue;
    }
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) return false;
    done += count;
  }
  return true;
}

// Returns false if the launcher has shut its end instead.
bool answer_question(const detail::Plan& plan, int launcher) {
  std::size_t bytes = 0;
  if (!transfer(recv, POLLIN, launcher, &bytes, sizeof bytes)) return false;
  Bytes notes(bytes);
  if (!transfer(recv, POLLIN, launcher, notes.data(), bytes)) return false;
  bool answer = is_reproduced(plan, from_bytes<std::vector<detail::Dependency>>(notes));
  return transfer(send, POLLOUT, launcher, &answer, sizeof answer);
}

// Until the launcher has shut its end of the socket, and then once more. The samples of a step are
// tried side by side, as they were taken, since the launcher waits for the last.
void try_new_samples(const detail::Plan& plan, DependencyFile file, std::set<Hash> tried,
                     int launcher) {
  std::deque<pid_t> running;
  const auto wait_for_oldest = [&] {
    while (waitpid(running.front(), nullptr, 0) < 0 && errno == EINTR) continue;
    running.pop_front();
  };
  std::uint64_t bytes_seen = 0;
  for (bool is_last = false; !is_last;) {
    pollfd end{launcher, POLLIN, 0};
    is_last = poll(&end, 1, 100) > 0 && !answer_question(plan, launcher);
    if (const std::uint64_t bytes = file.bytes(); std::exchange(bytes_seen, bytes) == bytes)
      continue;
    for (const detail::Dependency& one : samples_to_try(file.read())) {
      if (!tried.insert(name_of(one)).second) continue;
      if (running.size() == max_replays_of_step) wait_for_oldest();
      running.push_back(spawn({}, [&] { file.append(findings_for(plan, one)); }));
    }
  }
  while (!running.empty()) wait_for_oldest();
}

}  // namespace

void reseed_c_generators() {
  std::srand(static_cast<unsigned>(random_number()));
  srand48(static_cast<long>(random_number()));
}

SampleTrials::SampleTrials(const detail::Plan& plan, const fs::path& dependencies)
    : tag_(random_number()) {
  const DependencyFile file(dependencies);
  std::set<Hash> earlier;  // those may be of other captured values
  for (const detail::Dependency& one : file.read()) earlier.insert(name_of(one));
  Fd theirs;
  std::tie(socket_, theirs) = socket_pair(SOCK_STREAM);
  const NoOpenMpPool no_pool;
  // It inherits this name, so that it is never mistaken for a node.
  char own_name[16] = {};
  prctl(PR_GET_NAME, own_name);
  prctl(PR_SET_NAME, "blockwork-trial");
  process_ = spawn({theirs.get()}, [&] {
    mark_with_descendants(tag_);
    try_new_samples(plan, file, earlier, theirs.get());
  });
  prctl(PR_SET_NAME, own_name);
}

SampleTrials::~SampleTrials() {
  kill(process_, SIGKILL);
  while (waitpid(process_, nullptr, 0) < 0 && errno == EINTR) continue;
  end_marked(tag_);  // its children follow it, but not at once
}

std::optional<bool> SampleTrials::reproduces(const std::vector<detail::Dependency>& notes,
                                             const std::function<bool()>& gives_up) {
  if (gives_up()) return std::nullopt;
  const Bytes question = to_bytes(notes);
  const std::size_t bytes = question.size();
  unsent_.append(reinterpret_cast<const char*>(&bytes), sizeof bytes).append(question.text());
  bool answer = false;
  for (++answers_due_; answers_due_ > 0;) {  // earlier ones may have been given up
    // The trials read nothing while they wait for a callback, and a question may fill the socket.
    pollfd ready{socket_.get(), static_cast<short>(unsent_.empty() ? POLLIN : POLLOUT), 0};
    if (poll(&ready, 1, 100) <= 0) {
      if (gives_up()) return std::nullopt;
    } else if (unsent_.empty()) {
      if (!transfer(recv, POLLIN, socket_.get(), &answer, sizeof answer)) return false;
      --answers_due_;
    } else {
      const ssize_t count = send(socket_.get(), unsent_.data(), unsent_.size(), MSG_NOSIGNAL);
      if (count < 0 && errno != EAGAIN && errno != EINTR) return false;
      if (count > 0) unsent_.erase(0, count);
    }
  }
  return answer;
}

void SampleTrials::finish() {
  shutdown(socket_.get(), SHUT_WR);
  pollfd end{socket_.get(), POLLIN, 0};
  poll(&end, 1, max_wait_for_last_trials_ms);
}

std::unique_ptr<StepSampler> make_step_sampler(const detail::Plan& plan, int threads) {
  return std::make_unique<Sampler>(plan, threads);
}

std::string find_changed_step(const detail::Plan& plan,
                              const std::vector<detail::Dependency>& earlier) {
  return find_change(plan, earlier, /*has_workers=*/false);
}

std::vector<detail::Dependency> notes_on_changed_step(
    const std::vector<detail::Dependency>& earlier, const std::string& changed) {
  std::vector<detail::Dependency> notes = samples_to_try(earlier);
  const auto is_named = [&](const detail::Dependency& one) {
    return describe(from_bytes<Sample>(Bytes::copy_of(one.value))) == changed;
  };
  // Several launches may have sampled that block in that round.
  if (std::ranges::stable_partition(notes, is_named).begin() == notes.begin()) return {};
  std::ranges::copy_if(earlier, std::back_inserter(notes),
                       [](const detail::Dependency& one) { return one.name == name_of_finding; });
  return notes;
}

}  // namespace bw
