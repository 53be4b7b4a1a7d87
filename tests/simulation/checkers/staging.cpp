// Pieces that workers store beside an output: the rule that calls them garbage (staged_piece.hpp)
// never names one that a log comes to need, and by the end it has named all the others.

#include "checkers/checker.hpp"
#include "protocol/staged_piece.hpp"

namespace bw::sim {
namespace {

class Staging : public Checker {
 public:
  explicit Staging(const Truth& truth) : Checker(truth, "staging") {}

 private:
  // A piece is removed as soon as any record allows it, which is the worst case.
  void on_record(const Record* /*before*/, const Record& after) override {
    if (!truth_.job.staged || !after.view->started()) return;
    std::vector<StagedPiece>& staged = *truth_.job.staged;
    const bool is_done = after.outcome && after.outcome->kind == OutcomeKind::done;
    const Hash head = is_done        ? after.outcome->log.manifest
                      : after.commit ? after.commit->output.manifest
                                     : Hash();
    std::set<Hash> named;
    const OutputLog log = truth_.read_log(head).value_or(OutputLog());
    for (const OutputPiece& piece : log.pieces()) {
      expect(!removed_.contains(piece.hash), "the log names a piece that has been removed");
      named.insert(piece.hash);
    }
    const GarbageRule rule(truth_.job.plan.slide.has_value());
    std::erase_if(staged, [&](const StagedPiece& piece) {
      if (!rule.is_garbage(piece, after, named)) return false;
      world_.event("check:staged-garbage", nullptr);
      removed_.insert(piece.hash);
      return true;
    });
    // A job that slides may end with windows that no commit covers. The publisher removes theirs.
    const Round committed = after.commit ? after.commit->round : Round();
    const auto may_stay = [&](const StagedPiece& piece) {
      return named.contains(piece.hash) ||
             (truth_.job.plan.slide && round_of_window(piece.origin.window) > committed);
    };
    expect(!is_done || std::ranges::all_of(staged, may_stay),
           "a piece that no log names is kept until the end");
  }

  std::set<Hash> removed_;
};

}  // namespace

std::unique_ptr<Checker> check_staging(const Truth& truth) {
  return std::make_unique<Staging>(truth);
}

}  // namespace bw::sim
