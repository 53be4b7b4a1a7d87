#include "protocol/node/save_marker.hpp"

#include "base/require.hpp"

namespace bw {
namespace {

constexpr std::size_t max_unnoted_commits = 64;

}  // namespace

bool SaveMarker::is_ahead_of(const Record& record) const {
  return std::ranges::any_of(context_.host.stored_marks(),
                             [&](const SaveMark& mark) { return mark.is_ahead_of(record); });
}

// A new epoch is marked too, since a ledger that had lost one would give out its number again.
void SaveMarker::on_record(const Record& before, const Record& record) {
  const std::optional<SaveMark> mark = SaveMark::of(record);
  if (!mark || (before.view && before.view->epoch == record.view->epoch &&
                before.lineage.saves == record.lineage.saves))
    return;
  BW_REQUIRE(!is_ahead_of(record));
  context_.host.store().set_mark(*mark);
  ++marks_;
  sync();
}

void SaveMarker::note_commit(std::string detail) {
  unnoted_.push_back({marks_, std::move(detail)});
  note_synced_commits();
}

void SaveMarker::sync() {
  if (synced_ == marks_ || std::exchange(is_syncing_, true)) return;
  context_.host.store().sync_mark([this, marks = marks_] {
    is_syncing_ = false;
    synced_ = marks;
    note_synced_commits();
    sync();
  });
}

void SaveMarker::note_synced_commits() {
  while (!unnoted_.empty() &&
         (unnoted_.front().mark <= synced_ || unnoted_.size() > max_unnoted_commits)) {
    context_.host.note(Event::commit, unnoted_.front().detail);
    unnoted_.pop_front();
  }
}

}  // namespace bw
