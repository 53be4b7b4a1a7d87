#pragma once

#include "protocol/node/piece_list.hpp"
#include "protocol/segments/edge_saver.hpp"
#include "protocol/segments/scanner.hpp"

namespace bw {

// A node's part in a job that slides. It keeps the attempts that it has been dealt, brings them
// their seams and carries, and has the lowest of them worked on first. The output learns of an
// attempt's pieces only once the dealer has accepted it.
class Keeper {
 public:
  Keeper(NodeContext& context, ReplicaManager& replica_manager, PieceList& pieces);

  void on_new_workers(const WorkerGroup& group);
  void on_record(const Record& record);  // after the PieceList has had it
  void on_deal(std::shared_ptr<const Deal> deal);
  void on_piece(std::uint16_t slot, TaskPiece piece) { runner_.on_piece(slot, std::move(piece)); }
  void on_done(std::uint16_t slot, const TaskDone& done);
  void on_wanted(const ValuesWanted& wanted);
  void on_given(const ValuesGiven& given);
  void tick();

  bool is_idle() const { return open_.empty(); }
  std::int64_t end_of_computed() const;  // of the last segment of which it has computed a window
  void add_to(Heartbeat& heartbeat) const;
  void list_blobs(std::vector<Hash>& blobs) const;
  void for_each_transfer(const std::function<void(Transfer&)>& visit) {
    saver_.restorer().for_each_transfer(visit);
  }

 private:
  struct Work {
    Work(const detail::Plan& plan, TaskRunner& runner, const DealtAttempt& dealt, const View& view,
         MachineId self)
        : attempt(plan, runner, dealt, view, self), scanner(runner, attempt) {}

    Attempt attempt;
    Scanner scanner;
  };
  using Works = std::map<std::int64_t, Work>;  // by first window

  void drop_all();
  void take(const DealtAttempt& dealt);
  void trim();
  void advance();
  void ask_for_values();
  void supply(Attempt& attempt);
  void start_computing();
  void look_ahead();

  const SlideValue* find_own(const ValueName& name) const;
  const SlideValue* find(const ValueName& name) const;
  std::int64_t count_queued() const;
  bool is_full(std::uint64_t bytes_to_come = 0) const;

  NodeContext& context_;
  PieceList& pieces_;
  TaskRunner runner_;
  ValueExchange exchange_;
  EdgeSaver saver_;

  IncarnationId incarnation_;
  std::optional<MachineId> self_;  // once that has been admitted
  Record record_;
  std::shared_ptr<const Deal> deal_;  // the latest of this generation
  std::int64_t windows_to_come_ = 0;

  Works open_;
  Works accepted_;                    // in this epoch, and not committed
  std::set<std::int64_t> looked_at_;  // windows that are queued
  TaskRunner::Handle looking_;
};

// Whether a decision of the dealer may be waiting for what has changed.
bool is_news(const SlideReport& now, const SlideReport& before, const Settings& settings);

}  // namespace bw
