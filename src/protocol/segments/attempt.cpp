#include "protocol/segments/attempt.hpp"

#include "base/require.hpp"
#include "protocol/segments/lanes.hpp"

namespace bw {
namespace {

struct DonatedWindow {
  bool is_joined = false;
  Bytes kept;
  SlideValue seam;
  Bytes state;
  SlideValue value;
};

}  // namespace

Attempt::Attempt(const detail::Plan& plan, TaskRunner& runner, DealtAttempt dealt, const View& view,
                 MachineId self)
    : runner_(runner),
      dealt_(std::move(dealt)),
      joins_(plan.slide->join != nullptr),
      ends_job_(dealt_.end == plan.decomposition.window_count()),
      only_helps_(!dealt_.team.empty() && dealt_.team.front().machine != self),
      helpers_(helpers_in(dealt_.team, view)),
      windows_(dealt_.end - dealt_.first) {
  BW_REQUIRE(!windows_.empty() && (dealt_.team.empty() || windows_.size() == 1));
}

bool Attempt::on_dealt(const DealtAttempt& dealt) {
  BW_REQUIRE(dealt.id == dealt_.id && dealt.end == dealt_.end);
  dealt_ = dealt;
  if (!dealt.must_take || !joins_ || is_spoiled_) return false;
  const bool is_seam_wrong = seam_in_ && seam_in_->digest != dealt.must_take->seam;
  const bool is_carry_wrong = carry_in_ && carry_in_->digest != dealt.must_take->carry;
  if (carry_in_) carry_in_->seam_after = dealt.must_take->seam;
  if (!is_seam_wrong && !is_carry_wrong) return false;
  is_spoiled_ = was_accepted_;
  if (is_spoiled_) return true;

  undo_finishing();
  if (is_carry_wrong) carry_in_.reset();
  if (is_seam_wrong) seam_in_.reset();
  if (Window& first = windows_.front(); is_seam_wrong && first.stage > Stage::computed) {
    if (std::exchange(first.stage, Stage::computed) == Stage::joined) --joined_;
    first.task = nullptr;
  }
  return true;
}

void Attempt::undo_finishing() {
  finishing_ = nullptr;
  finished_ = 0;
  for (Window& window : windows_) window.pieces.resize(window.pieces_of_compute);
  held_bytes_.reset();
}

void Attempt::offer_seam(const SlideValue& seam) {
  if (lacks_seam() && (!dealt_.must_take || dealt_.must_take->seam == seam.digest)) seam_in_ = seam;
}

void Attempt::offer_carry(const SlideValue& carry) {
  if (!lacks_carry() || (dealt_.must_take && dealt_.must_take->carry != carry.digest)) return;
  carry_in_ = carry;
  if (dealt_.must_take) carry_in_->seam_after = dealt_.must_take->seam;
}

void Attempt::compute_next(std::int64_t width) {
  Window& window = windows_.at(begun_);
  const auto done = [this, &window](TaskRunner::Made made) {
    ++computed_;
    window.stage = joins_ ? Stage::computed : Stage::joined;
    window.pieces = std::move(made.pieces);
    window.pieces_of_compute = window.pieces.size();
    held_bytes_.reset();
    if (only_helps_ || !joins_) return;
    window.kept = made.results.at(0).bytes;
    window.seam = made.results.at(1);
  };
  window.task = dealt_.team.empty() ? runner_.compute(next_queued(), width, done)
                                    : runner_.compute_in_team(dealt_, done);
  if (window.task) ++begun_;
}

// The pieces of a Compute are in this machine's store, and a team has other copies of the input.
bool Attempt::can_donate() const {
  return joins_ && is_computed() && !was_accepted_ && !only_helps_ && helpers_.empty() &&
         std::ranges::all_of(windows_, std::logical_not(), &Window::pieces_of_compute);
}

// No commit will ask this machine to compare its input for these windows, so it does that first.
// The first window is passed on unjoined, since the seam that it took was only a prediction.
void Attempt::pack_work() {
  const auto pack = [this](const TaskRunner::Made&) {
    if (!can_donate()) return;
    std::vector<DonatedWindow> all{{false, windows_[0].kept, windows_[0].seam, {}, {}}};
    for (const Window& one : std::span(windows_).subspan(1))
      all.push_back({one.stage == Stage::joined, one.kept, one.seam, one.state, one.value});
    work_ = SlideValue{to_bytes(all)};
  };
  packing_ = runner_.run(task::CheckInput{dealt_.first, dealt_.end}, pack);
}

void Attempt::take_work(const SlideValue& work) {
  const auto all = from_bytes<std::vector<DonatedWindow>>(work.bytes);
  BW_REQUIRE(lacks_work() && all.size() == windows_.size());
  for (const DonatedWindow& one : all) {
    const Stage stage = one.is_joined ? Stage::joined : Stage::computed;
    windows_[begun_++] = {stage, nullptr, one.kept, one.seam, one.state, one.value, {}};
    joined_ += one.is_joined ? 1 : 0;
  }
  computed_ = begun_;
  held_bytes_.reset();
}

void Attempt::join_and_finish() {
  if (only_helps_ || is_spoiled_) return;
  if (is_work_wanted_ && !packing_ && can_donate() && runner_.can_run()) pack_work();
  for (auto index = finished_; joins_ && joined_ < computed_ && index < begun_; ++index) {
    if (windows_[index].stage == Stage::computed && seam_before(index) != nullptr) join(index);
  }
  finish();
}

const SlideValue* Attempt::seam_before(std::int64_t index) const {
  if (index == 0) return seam_in_ ? &*seam_in_ : nullptr;
  return windows_[index - 1].stage >= Stage::computed ? &windows_[index - 1].seam : nullptr;
}

void Attempt::join(std::int64_t index) {
  if (!runner_.can_run()) return;
  Window& window = windows_[index];
  window.stage = Stage::joining;
  window.task = runner_.run(
      task::Join{dealt_.first + index, window.kept, window.seam.bytes, seam_before(index)->bytes},
      [this, index, &window](TaskRunner::Made made) {
        ++joined_;
        window.stage = Stage::joined;
        window.state = made.results.at(0).bytes;
        window.value = made.results.at(1);
        window.value.seam_before = seam_before(index)->digest;
        window.value.seam_after = window.seam.digest;
        if (index > 0) window.kept = {};
        drop_used_seam(index - 1);
        drop_used_seam(index);
        held_bytes_.reset();
      });
}

// The first window may have to be joined again, and the last one's seam is for the next segment.
void Attempt::drop_used_seam(std::int64_t index) {
  if (index > 0 && index + 1 < std::ssize(windows_) && windows_[index].stage == Stage::joined &&
      windows_[index + 1].stage == Stage::joined)
    windows_[index].seam.bytes = {};
}

void Attempt::finish() {
  const auto is_ready = [&] {
    return !finishing_ && !is_finished() && windows_[finished_].stage == Stage::joined;
  };
  // Without a scan, only the job's last window has anything to emit: the result.
  while (!joins_ && is_ready() && !(ends_job_ && finished_ + 1 == std::ssize(windows_)))
    ++finished_;
  if (!is_ready() || runner_.is_store_behind() || !runner_.can_run()) return;
  if (joins_ && (!carry_in_ || carry_in_->seam_after != seam_in_->digest)) return;
  if (joins_ && finished_ == 0) carry_ = *carry_in_;

  Window& window = windows_[finished_];
  finishing_ = runner_.run(
      task::Finish{dealt_.first + finished_, window.state, carry_.bytes, window.value.bytes},
      [this, &window](TaskRunner::Made made) {
        ++finished_;
        finishing_ = nullptr;
        std::ranges::copy(made.pieces, std::back_inserter(window.pieces));
        if (joins_) carry_ = made.results.at(0);
        carry_.seam_after = window.seam.digest;
        held_bytes_.reset();
      });
}

std::optional<std::vector<const SlideValue*>> Attempt::values() const {
  if (joined_ < std::ssize(windows_) || was_accepted_) return std::nullopt;
  std::vector<const SlideValue*> values;
  for (const Window& window : windows_) values.push_back(&window.value);
  return values;
}

const SlideValue* Attempt::find(const ValueName& name) const {
  if (only_helps_ || is_trimmed_ || name.kind == ValueName::Kind::span) return nullptr;
  const SlideValue* value = nullptr;
  if (name.kind == ValueName::Kind::work) {
    if (name == name_of_work() && work_) value = &*work_;
  } else if (name.kind == ValueName::Kind::seam) {
    if (name.end == dealt_.end) value = seam_before(std::ssize(windows_));
  } else if (name.end == dealt_.end && is_finished()) {
    value = &carry_;
  } else if (name.end == dealt_.first && carry_in_) {
    value = &*carry_in_;
  }
  return value != nullptr && name.digest.value_or(value->digest) == value->digest ? value : nullptr;
}

std::vector<OutputPiece> Attempt::accept() {
  BW_REQUIRE(is_finished());
  was_accepted_ = true;
  work_.reset();
  held_bytes_.reset();
  if (seam_in_) seam_in_->bytes = {};
  std::vector<OutputPiece> pieces;
  for (Window& window : windows_) {
    window.kept = window.state = window.value.bytes = {};
    if (&window != &windows_.back()) window.seam.bytes = {};
    std::ranges::copy(window.pieces, std::back_inserter(pieces));
  }
  return pieces;
}

void Attempt::trim() {
  BW_REQUIRE(was_accepted_);
  if (!joins_) return;
  is_trimmed_ = true;
  windows_.back().seam.bytes = carry_.bytes = carry_in_->bytes = {};
  held_bytes_.reset();
}

AttemptReport Attempt::report() const {
  using enum AttemptReport::Stage;
  AttemptReport report{.id = dealt_.id,
                       .first = dealt_.first,
                       .end = dealt_.end,
                       .stage = is_spoiled_     ? spoiled
                                : is_finished() ? finished
                                : is_computed() ? computed
                                : begun_ > 0    ? begun
                                                : queued,
                       .computed = static_cast<std::uint32_t>(computed_),
                       .helpers = helpers_,
                       .is_trimmed = is_trimmed_,
                       .can_donate = can_donate()};
  if (is_finished() && joins_) {
    report.took = {seam_in_->digest, carry_in_->digest};
    report.gives = {windows_.back().seam.digest, carry_.digest};
  }
  return report;
}

std::uint64_t Attempt::held_bytes() const {
  if (held_bytes_) return *held_bytes_;
  std::uint64_t bytes = carry_.bytes.size() + (carry_in_ ? carry_in_->bytes.size() : 0);
  for (const Window& window : windows_) {
    bytes += window.kept.size() + window.seam.bytes.size() + window.state.size() +
             window.value.bytes.size();
    for (const OutputPiece& piece : window.pieces) bytes += was_accepted_ ? 0 : piece.bytes;
  }
  return held_bytes_.emplace(bytes);
}

void Attempt::list_blobs(std::vector<Hash>& blobs) const {
  for (const Window& window : windows_) {
    for (const OutputPiece& piece : window.pieces) blobs.push_back(piece.hash);
  }
}

}  // namespace bw
