// Several jobs publish to one path, by the real Publisher and EditionLog. Their launchers take
// steps in a random order, die, and are started again, also long after their jobs have ended. One
// that is started again may be on a new host, to which the shared path looks like a place of its
// own.
//
// The invariant: a publication replaces only what its job found as it began, or has made itself.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <blockwork/detail/draft_withdrawn.hpp>
#include <random>

#include "fake_registers.hpp"
#include "protocol/publishing/publisher.hpp"

namespace bw {
namespace {

struct File {
  std::string edition;
  int job = -1;
};

struct Job {
  FakeRegisters registers;
  std::optional<std::string> found;  // once it has begun
  bool is_confirmed = false;
};

struct World {
  bool one_in(unsigned count) { return has_faults && random() % count == 0; }
  std::string draw_site() { return has_one_site ? "eddies.csv" : std::to_string(random() % 3); }
  EditionLog::Job draw_launcher() {
    if (has_one_site) return {};
    return {.launcher = NodeInstanceId(random()), .members = std::set<NodeInstanceId>()};
  }

  std::mt19937 random;
  bool has_one_site = false;
  bool has_faults = true;
  File file{};
  std::array<Job, 3> jobs{};
  std::string violation{};
  int refusals = 0;
};

// It checks and renames in one step, as the withdrawal of rivals lets a real writer do.
class SharedPath final : public Output {
 public:
  SharedPath(World& world, int job) : world_(world), job_(job), found_(world.file.edition) {}

  void seal() { drafts_.push_back({path_, site_, std::to_string(world_.random())}); }

  void publish() {
    if (world_.one_in(8)) throw detail::DraftWithdrawn("withdrawn");
    if (!may_take_name()) throw JobFailed("another job has written it");
    const File replaced = std::exchange(world_.file, {published_ = drafts_.back().id, job_});
    if (replaced.job != job_ && replaced.edition != world_.jobs[job_].found)
      world_.violation = fmt::format("job {} replaces the output of job {}", job_, replaced.job);
  }

  Edition found() const override { return {path_, site_, found_}; }
  std::vector<Edition> drafts() const override { return drafts_; }
  void allow(const Replaceable& replaceable) override { allowed_ = replaceable.editions; }
  bool may_take_name() const override {
    return !is_occupied() || allowed_.contains(world_.file.edition);
  }
  bool is_occupied() const override { return !world_.file.edition.empty(); }
  Bytes summary() const override { return Bytes::copy_of(published_); }
  void set_summary(const Bytes& summary) override { published_ = summary.text(); }
  bool is_published(const Bytes& summary) const override {
    return summary.text() == world_.file.edition;
  }

  const std::string& path() const override { return path_; }
  Bytes description() const override { return {}; }
  void prepare(const OutputContext& /*context*/) override {}
  std::unique_ptr<OutputWriter> open(const std::string& /*attempt*/) override { return nullptr; }
  void clean_up(bool /*is_over*/) noexcept override {}

 private:
  World& world_;
  const int job_;
  const std::string path_ = "eddies.csv";
  const std::string site_ = world_.draw_site();
  const std::string found_;
  std::vector<Edition> drafts_;
  std::set<std::string> allowed_;
  std::string published_;
};

class Launcher final : PublisherHost {
 public:
  Launcher(World& world, int job)
      : world_(world),
        job_(world.jobs[job]),
        output_(std::make_shared<SharedPath>(world, job)),
        attempts_({output_}, "ash", 0),
        seen_(world.draw_launcher()),
        publisher_({.machine = "ash",
                    .epoch = Epoch(1),
                    .is_first_holder = true,
                    .is_late = job_.found.has_value(),
                    .editions = seen_},
                   world.random(), attempts_, job_.registers, *this) {
    if (job_.found) return;
    job_.registers.answers = true;
    job_.found = world.file.edition;
    EditionLog(job_.registers, seen_).note({output_->found()});
  }

  // Returns false once it has ended.
  bool step() try {
    job_.registers.answers = !world_.one_in(10);
    time_ += Timeouts::role_timeout;
    const Publisher::Status status = publisher_.step();
    job_.is_confirmed = job_.is_confirmed || status == Publisher::Status::published;
    return status < Publisher::Status::published;
  } catch (const JobFailed&) {
    ++world_.refusals;
    if (world_.file.edition == job_.found || &world_.jobs.at(world_.file.job) == &job_)
      world_.violation = "a job is refused, although no other has replaced its output";
    return false;
  }

 private:
  Time now() override { return time_; }
  void renew(std::optional<LeaseRenewal> /*renewal*/) override {}
  void write(const std::string& /*attempt*/, const std::vector<bool>& is_kept) override {
    is_kept_ = is_kept.at(0);
  }
  void seal() override {
    if (!is_kept_) output_->seal();
  }
  void publish() override {
    if (!is_kept_) output_->publish();
  }
  void drop_writers() override {}
  void deliver() override {}
  bool may_have_gone_on() override { return false; }

  World& world_;
  Job& job_;
  std::shared_ptr<SharedPath> output_;
  Attempts attempts_;
  EditionLog::Job seen_;
  Publisher publisher_;
  Time time_{};
  bool is_kept_ = false;
};

void run_rivals(bool has_one_site) {
  int refusals = 0;
  for (unsigned seed = 0; seed < 500; ++seed) {
    World world{std::mt19937(seed), has_one_site};
    std::array<std::optional<Launcher>, 3> launchers;
    for (int turn = 0; turn < 30; ++turn) {
      const int job = static_cast<int>(world.random() % launchers.size());
      std::optional<Launcher>& launcher = launchers[job];
      if (!launcher || world.one_in(4)) launcher.emplace(world, job);
      for (auto steps = world.random() % 10; launcher && steps > 0; --steps) {
        if (!launcher->step()) launcher.reset();
      }
    }
    world.has_faults = false;
    for (int job = 0; job < std::ssize(launchers); ++job) {
      for (Launcher last(world, job); last.step();) {
      }
    }
    ASSERT_EQ(world.violation, "") << "seed " << seed;
    ASSERT_TRUE(world.jobs.at(world.file.job).is_confirmed) << "seed " << seed;
    refusals += world.refusals;
  }
  EXPECT_GT(refusals, 500);
}

TEST(RivalJobs, NoneReplacesAnEditionThatCameAfterItBegan) { run_rivals(/*has_one_site=*/false); }

TEST(RivalJobs, NorIfAllAreOnOneSite) { run_rivals(/*has_one_site=*/true); }

}  // namespace
}  // namespace bw
