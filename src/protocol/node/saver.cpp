#include "protocol/node/saver.hpp"

#include "core/require.hpp"

namespace bw {
namespace {

// Each part's second copy goes to another machine. More parts make recovery quicker, and more
// pairs of failures fatal, so only a large job has several.
constexpr std::size_t machines_for_each_part = 8;
constexpr std::size_t most_parts = 3;

// Well below what a worker may have unwritten.
constexpr std::uint64_t least_acknowledged_bytes = 1 << 20;

}  // namespace

void Saver::begin(const Record& record, const Crew& crew) {
  if (crew.life != life_) unacknowledged_bytes_.assign(crew.ports.size(), 0);
  generation_ = record.generation;
  life_ = crew.life;
  const std::size_t machines = record.view ? record.view->count_alive() : 1;
  part_count_ = std::clamp<std::size_t>(machines / machines_for_each_part, 1, most_parts);
  workers_left_ = crew.ports.size();
  entries_.clear();
  saved_bytes_ = 0;
  costs_.clear();
  parts_.reset();
  result_.reset();
  piece_entries_.clear();
  pieces_.reset();
}

void Saver::on_saved(std::uint16_t slot, Saved saved) {
  const ManifestEntry entry{saved.block, saved.hash, saved.state.size()};
  if (saved.generation != generation_) return acknowledge(life_, slot, entry.bytes);
  keeper_.put(saved.hash, std::move(saved.state),
              [this, life = life_, slot, bytes = entry.bytes] { acknowledge(life, slot, bytes); });
  switch (saved.kind) {
    case Saved::Kind::state:
      entries_.push_back(entry);
      saved_bytes_ += entry.bytes + overhead_bytes_per_block;
      break;
    case Saved::Kind::result:
      result_ = hold({&entry, 1});
      break;
    case Saved::Kind::piece:
      BW_REQUIRE(!pieces_);
      piece_entries_.push_back(entry);
      break;
  }
}

// A worker saves all of its pieces before it says that it has finished.
void Saver::on_progress(std::span<const Progress> workers) {
  const auto has_finished = [&](const Progress& worker) {
    return worker.generation == generation_ && worker.finished;
  };
  if (pieces_ || piece_entries_.empty() || !std::ranges::all_of(workers, has_finished)) return;
  std::ranges::sort(piece_entries_, {}, &ManifestEntry::block);
  pieces_ = Pieces{keeper_.hold_own(piece_entries_)};
  for (const ManifestEntry& entry : piece_entries_) pieces_->bytes += entry.bytes;
}

void Saver::on_all_saved(const AllSaved& all) {
  if (all.generation != generation_) return;
  costs_.insert(costs_.end(), all.costs.begin(), all.costs.end());
  if (--workers_left_ > 0) return;
  std::ranges::sort(entries_, {}, &ManifestEntry::block);
  const std::size_t count = std::min(part_count_, entries_.size());
  parts_.emplace();
  for (std::size_t i = 0; i < count; ++i) {
    const std::size_t first = entries_.size() * i / count;
    const std::size_t end = entries_.size() * (i + 1) / count;
    parts_->push_back(hold(std::span(entries_).subspan(first, end - first)));
  }
}

Part Saver::hold(std::span<const ManifestEntry> entries) {
  std::vector<BlockRange> blocks;
  for (const ManifestEntry& entry : entries) blocks.push_back({entry.block, entry.block + 1});
  return {keeper_.hold_own({entries.begin(), entries.end()}), normalized(std::move(blocks)), {}};
}

void Saver::acknowledge(Life life, std::uint16_t slot, std::uint64_t bytes) {
  if (life != life_) return;
  std::uint64_t& owed = unacknowledged_bytes_[slot];
  owed += bytes;
  if (owed >= least_acknowledged_bytes) {
    context_.host.tell_worker(slot, Written{std::exchange(owed, 0)});
  }
}

}  // namespace bw
