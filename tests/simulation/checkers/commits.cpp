// Promise 2: a commit holds every block once, as it was after exactly that round, and the job never
// goes back behind it.

#include "checkers/checker.hpp"

namespace bw::sim {
namespace {

class Commits : public Checker {
 public:
  explicit Commits(const Truth& truth) : Checker(truth, "commits") {}

 private:
  void on_record(const Record* before, const Record& after) override {
    // lineages.cpp says when a new lineage may begin.
    if (before != nullptr && before->commit && !is_new_lineage(before, after)) {
      expect(after.commit && after.commit->round >= before->commit->round,
             "the commit of round {} was given up", before->commit->round.value);
    }
    // segments.cpp and seams.cpp look into the commits of a job that slides.
    if (is_new_commit(before, after) && !truth_.job.plan.slide) check_contents(*after.commit);
    if (after.commit) committed_when_begun_.try_emplace(after.view->epoch, after.commit->round);
    committed_when_begun_.try_emplace(after.view->epoch, std::nullopt);
  }

  void check_contents(const Commit& commit) const {
    const detail::Plan& plan = truth_.job.plan;
    const std::uint32_t count = plan.decomposition.block_count();
    std::map<BlockId, Bytes> states;
    for (const Shard& shard : commit.shards) {
      for (const ManifestEntry& entry : truth_.manifest(shard)) {
        const Bytes* blob = truth_.blob(entry.state);
        if (!expect(blob != nullptr, "block {} was never written", entry.block.value)) return;
        expect(states.emplace(entry.block, *blob).second, "block {} is saved twice",
               entry.block.value);
      }
    }
    if (!expect(states.size() == count + 1, "the commit lacks blocks")) return;
    states.erase(BlockId(count));  // the plan state

    Rolls rolls;
    for (auto& [block, saved] : states) {
      saved = without_partial_values(saved);
      Tile tile;
      Reader reader(saved);
      reader(tile);
      rolls[block] = tile.rolls;
    }
    if (truth_.deterministic()) return compare(states, commit, truth_.history);
    compare(states, commit, truth_.history_with(rolls));
  }

  // A saved block without its partial values of a merge. Those are checked through the results that
  // come of them after a recovery.
  static Bytes without_partial_values(const Bytes& saved) {
    std::vector<Bytes> partial_values;
    Reader reader(saved);
    reader(partial_values);
    return saved.slice(saved.size() - reader.left(), reader.left());
  }

  void compare(const std::map<BlockId, Bytes>& states, const Commit& commit,
               const History& history) const {
    const Round round = commit.round;
    const std::vector<Round> rounds = truth_.rounds_of(history);
    const std::size_t next = std::ranges::upper_bound(rounds, round) - rounds.begin();
    if (!expect(next < rounds.size(), "the job has no round {} to commit", round.value)) return;
    for (const auto& [block, saved] : states) {
      expect(digest_of(saved) == history[next].states[block.value],
             "block {} is not saved as it was after round {}", block.value, round.value);
    }
    expect(truth_.is_log_of(commit.output.manifest, std::span(history).first(next)),
           "the commit does not have the output up to round {}", round.value);
  }

  void on_call(const WorkerProcess& worker, const Call& call) override {
    const std::optional<Round> committed = committed_when_begun_.at(worker.view()->epoch);
    const Round round = round_of(call, truth_.job.plan);
    expect(!committed || round > *committed, "block {} runs round {}, which is committed",
           call.block.id().value, round.value);
  }

  std::map<Epoch, std::optional<Round>> committed_when_begun_;
};

}  // namespace

std::unique_ptr<Checker> check_commits(const Truth& truth) {
  return std::make_unique<Commits>(truth);
}

}  // namespace bw::sim
