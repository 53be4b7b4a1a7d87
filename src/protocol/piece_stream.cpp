#include "protocol/piece_stream.hpp"

#include "base/require.hpp"

namespace bw {
namespace {

// Each piece counts as this much larger, so that the window also bounds the number of pieces.
constexpr std::uint64_t overhead_bytes = 16 << 10;
constexpr std::uint32_t max_doublings = 4;

}  // namespace

void PieceStream::set_holders(const StripeHolders& holders, Time now) {
  for (const auto& [stripe, nodes] : holders) {
    std::vector<Address>& known = holders_[stripe];
    const auto is_gone = [&nodes = nodes](const Address& node) {
      return std::ranges::count(nodes, node) == 0;
    };
    std::erase_if(known, is_gone);
    for (const Address& node : nodes) {
      if (std::ranges::count(known, node) > 0) continue;
      known.push_back(node);
      send_(node, Ping{.reply_to = self_, .lane = Lane::bulk});
    }
  }
  for (const auto& [index, hash] : ahead_) {
    Piece& piece = pieces_.at(hash);
    if (!piece.blob && std::ranges::count(holders_[piece.stripe], piece.holder) == 0)
      ask(hash, piece, now);
  }
  send_requests();
}

std::optional<Bytes> PieceStream::take(std::span<const OutputPiece> log, std::size_t index,
                                       Time now) {
  BW_REQUIRE(log[index].is_in_stripe());
  skip_to(log[index], index);
  read_ahead(log, now);
  BW_REQUIRE(ahead_.front() == std::pair(index, log[index].hash));
  std::optional<Bytes> blob = pieces_.at(log[index].hash).blob;
  if (blob) pop();
  return blob;
}

// After a recovery the same piece may be in another stripe.
void PieceStream::skip_to(const OutputPiece& piece, std::size_t index) {
  while (!ahead_.empty() && ahead_.front().first < index) pop();
  if (!ahead_.empty() && ahead_.front() == std::pair(index, piece.hash)) {
    const Piece& expected = pieces_.at(piece.hash);
    if (expected.blob || expected.stripe == piece.stripe) return;
  }
  while (!ahead_.empty()) pop();
  next_ = index;
}

// Waiting for a quarter of the window makes few large requests.
void PieceStream::read_ahead(std::span<const OutputPiece> log, Time now) {
  if (ahead_bytes_ > window_bytes_ / 4 * 3) return;
  for (; next_ < log.size() && ahead_bytes_ < window_bytes_; ++next_) {
    const OutputPiece& named = log[next_];
    if (!named.is_in_stripe()) continue;
    const auto [entry, is_new] =
        pieces_.try_emplace(named.hash, Piece{named.stripe, named.bytes + overhead_bytes});
    ahead_.emplace_back(next_, named.hash);
    ahead_bytes_ += entry->second.bytes;
    ++entry->second.uses;
    if (is_new) ask(named.hash, entry->second, now);
  }
  send_requests();
}

void PieceStream::pop() {
  const auto entry = pieces_.find(ahead_.front().second);
  ahead_.pop_front();
  ahead_bytes_ -= entry->second.bytes;
  if (--entry->second.uses == 0) pieces_.erase(entry);
}

// A holder that has failed this piece is no longer the first choice for the others either.
void PieceStream::ask(Hash hash, Piece& piece, Time now) {
  std::vector<Address>& holders = holders_[piece.stripe];
  if (holders.empty()) return;
  const auto failed = std::ranges::find(holders, piece.holder);
  if (failed != holders.end()) std::ranges::rotate(holders, failed + 1);
  piece.holder = holders.front();
  piece.asked_at = now;
  requests_[holders.front()].push_back(hash);
}

void PieceStream::send_requests() {
  for (auto& [holder, hashes] : std::exchange(requests_, {}))
    send_(holder, BlobsWanted{self_, std::move(hashes)});
}

// Once all holders have refused, the piece waits for its timeout.
void PieceStream::on_refusal(Hash hash, Piece& piece, Time now) {
  if (++piece.refusals < holders_[piece.stripe].size()) ask(hash, piece, now);
}

void PieceStream::on_blob(const BlobGiven& given, Time now) {
  if (given.blob) heard_at_ = now;
  const auto entry = pieces_.find(given.hash);
  if (entry == pieces_.end() || entry->second.blob) return;
  entry->second.blob = given.blob;
  if (!given.blob) on_refusal(given.hash, entry->second, now);
  send_requests();
}

void PieceStream::on_broken(const Address& node, Time now) {
  for (auto& [hash, piece] : pieces_) {
    if (!piece.blob && piece.holder == node) on_refusal(hash, piece, now);
  }
  send_requests();
}

// While much is on its way and some of it arrives, this machine's own link is what is slow, and
// asking again would only add to its load. If little is on its way, it may be either, so the wait
// is longer than on a link that is idle.
void PieceStream::tick(Time now) {
  std::uint64_t awaited_bytes = 0;
  for (const auto& [hash, piece] : pieces_) awaited_bytes += piece.blob ? 0 : piece.bytes;
  const bool is_idle = now - heard_at_ >= Timeouts::slow_piece;
  if (awaited_bytes > window_bytes_ / 4 && !is_idle) return;
  const Duration at_first = Timeouts::slow_piece * (is_idle ? 1 : 8);
  for (const auto& [index, hash] : ahead_) {
    Piece& piece = pieces_.at(hash);
    const Duration patience = at_first * (1 << std::min(piece.timeouts, max_doublings));
    if (piece.blob || now - piece.asked_at < patience) continue;
    ++piece.timeouts;
    piece.refusals = 0;
    ask(hash, piece, now);
  }
  send_requests();
}

}  // namespace bw
