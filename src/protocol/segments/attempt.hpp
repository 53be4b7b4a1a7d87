#pragma once

#include "protocol/segments/task_runner.hpp"

namespace bw {

// This machine's work on one segment. It takes each window through Compute, Join and Finish, and
// holds what they give. From outside it needs a seam and a carry, which may be mere predictions
// until the dealer says what it must take.
class Attempt {
 public:
  Attempt(const detail::Plan& plan, TaskRunner& runner, DealtAttempt dealt, const View& view,
          MachineId self);
  Attempt(const Attempt&) = delete;

  const DealtAttempt& dealt() const { return dealt_; }
  // Returns whether it had taken a wrong seam or carry, and has undone what came of that.
  bool on_dealt(const DealtAttempt& dealt);

  bool lacks_seam() const { return joins_ && !only_helps_ && !is_spoiled_ && !seam_in_; }
  bool lacks_carry() const { return joins_ && !only_helps_ && !is_spoiled_ && !carry_in_; }
  // These two ignore a value that it does not lack, or must not take.
  void offer_seam(const SlideValue& seam);
  void offer_carry(const SlideValue& carry);

  // An attempt that has a donor takes that one's work in place of computing.
  bool lacks_work() const { return dealt_.donor && begun_ == 0; }
  ValueName name_of_work() const { return {ValueName::Kind::work, dealt_.end, dealt_.first}; }
  void take_work(const SlideValue& work);
  void on_work_wanted() { is_work_wanted_ = true; }  // find() will have it soon, if it can donate

  std::int64_t count_queued() const { return lacks_work() ? 0 : std::ssize(windows_) - begun_; }
  std::int64_t next_queued() const { return dealt_.first + begun_; }
  void compute_next(std::int64_t width);  // A team has its own width, and may have to wait.
  void join_and_finish();                 // as far as it can, and workers are free

  // The values of its windows, once all are joined.
  std::optional<std::vector<const SlideValue*>> values() const;
  const SlideValue* find(const ValueName& name) const;  // among its seams, carries and work

  // Drops what only a second Join or Finish would need, and returns its pieces.
  std::vector<OutputPiece> accept();
  void trim();  // Drops the seam and the carry that it gives.

  bool only_helps() const { return only_helps_; }
  bool is_computed() const { return computed_ == std::ssize(windows_); }
  bool is_finished() const { return finished_ == std::ssize(windows_) && !is_spoiled_; }
  AttemptReport report() const;
  std::uint64_t held_bytes() const;  // in memory, and in pieces that are not accepted yet
  void list_blobs(std::vector<Hash>& blobs) const;

 private:
  struct Window {
    enum class Stage : std::uint8_t { computing, computed, joining, joined };

    Stage stage = Stage::computing;
    TaskRunner::Handle task;
    Bytes kept;
    SlideValue seam;
    Bytes state;
    SlideValue value;
    std::vector<OutputPiece> pieces;  // of its Compute, and then of its Finish
    std::size_t pieces_of_compute = 0;
  };
  using Stage = Window::Stage;

  const SlideValue* seam_before(std::int64_t index) const;
  void join(std::int64_t index);
  void drop_used_seam(std::int64_t index);
  void finish();
  void undo_finishing();
  bool can_donate() const;
  void pack_work();

  TaskRunner& runner_;
  DealtAttempt dealt_;
  const bool joins_;  // the plan has seams and a scan
  const bool ends_job_;
  const bool only_helps_;
  std::map<MachineId, IncarnationId> helpers_;

  std::vector<Window> windows_;
  std::int64_t begun_ = 0;  // Windows are begun and finished in order.
  std::int64_t computed_ = 0;
  std::int64_t joined_ = 0;
  std::int64_t finished_ = 0;
  TaskRunner::Handle finishing_;

  std::optional<SlideValue> seam_in_;
  std::optional<SlideValue> carry_in_;
  SlideValue carry_;  // after the windows that are finished
  bool is_work_wanted_ = false;
  TaskRunner::Handle packing_;
  std::optional<SlideValue> work_;
  bool was_accepted_ = false;
  bool is_trimmed_ = false;
  bool is_spoiled_ = false;
  mutable std::optional<std::uint64_t> held_bytes_;  // unless they may have changed
};

}  // namespace bw
