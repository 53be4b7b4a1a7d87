#include "protocol/node/piece_list.hpp"

namespace bw {

void PieceList::on_generation(const Record& record) {
  record_ = record;
  std::erase_if(entries_, [&](const Entry& entry) { return !is_current(entry); });
  lost_count_ = std::ranges::count(entries_, true, &Entry::lost);
}

void PieceList::on_new_workers() {
  entries_.clear();
  lost_count_ = 0;
}

// Like an envelope, a piece stays valid in a new epoch unless its block has been restored.
bool PieceList::is_current(const Entry& entry) const {
  const View& view = *record_.view;
  if (view.awaits_word()) return false;
  return (context_.plan.slide ? view.epoch : view.placement.find(entry.block).since) <=
             entry.epoch &&
         (!record_.commit || entry.piece.place.round > record_.commit->round);
}

void PieceList::add(Saved saved, std::function<void()> done) {
  const auto [epoch, place, output] = std::get<Saved::Piece>(saved.what);
  const Entry entry{epoch, saved.block, {place, output, saved.blob.hash, saved.blob.bytes.size()}};
  if (!is_current(entry)) return done();
  entries_.push_back(entry);
  replica_manager_.put_until_stored(std::move(saved.blob), std::move(done));
}

void PieceList::serve(const PiecesWanted& request) const {
  if (request.generation != record_.generation || request.first >= entries_.size()) return;
  PiecesGiven given{context_.self.address, request.generation, request.first, {}};
  for (const Entry& entry : std::span(entries_).subspan(request.first)) {
    given.pieces.push_back(entry.piece);
  }
  context_.host.send(request.reply_to, Lane::bulk, std::move(given));
}

void PieceList::on_missing(Hash blob) {
  for (Entry& entry : entries_) {
    if (entry.piece.hash != blob || std::exchange(entry.lost, true)) continue;
    if (lost_count_++ == 0) context_.host.note(Event::piece_lost, "the disk has lost some output");
  }
}

bool PieceList::has_lost_a_piece() const { return lost_count_ > 0; }

void PieceList::list_blobs(std::vector<Hash>& blobs) const {
  for (const Entry& entry : entries_) blobs.push_back(entry.piece.hash);
}

}  // namespace bw
