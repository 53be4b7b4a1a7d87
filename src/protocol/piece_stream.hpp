#pragma once

// Brings the pieces that the stripes keep (output_log.hpp) to the launcher that writes the files.
// It reads a bounded amount ahead, in the order of the log, and keeps nothing that has been taken.
// A piece that one holder refuses, or is slow to send, is asked of the next. It never gives up.

#include <deque>

#include "protocol/messages/node.hpp"

namespace bw {

class PieceStream {
 public:
  using Send = std::function<void(const Address& node, NodeMessage message)>;

  PieceStream(Address self, std::uint64_t window_bytes, Send send)
      : self_(std::move(self)), window_bytes_(window_bytes), send_(std::move(send)) {}

  // Stripes that are left out keep their holders. Connections to new ones are opened at once.
  void set_holders(const StripeHolders& holders, Time now);

  // Returns the bytes of that piece of the log if they have come, and asks for those that follow.
  // The log may differ from call to call, and the index may jump.
  std::optional<Bytes> take(std::span<const OutputPiece> log, std::size_t index, Time now);

  void on_blob(const BlobGiven& given, Time now);  // which the caller has verified
  void on_arrival(Time now) { heard_at_ = now; }   // of a part of a large message
  void on_broken(const Address& node, Time now);
  void tick(Time now);  // Call it every Timeouts::tick.

 private:
  struct Piece {
    LogId stripe;
    std::uint64_t bytes = 0;  // that it counts toward the window
    std::size_t uses = 0;     // how often it is in `ahead_`
    std::optional<Bytes> blob{};
    std::optional<Address> holder{};  // that was asked last
    Time asked_at{};
    std::uint32_t refusals = 0;  // since it last timed out
    std::uint32_t timeouts = 0;
  };

  void skip_to(const OutputPiece& piece, std::size_t index);
  void read_ahead(std::span<const OutputPiece> log, Time now);
  void pop();
  void ask(Hash hash, Piece& piece, Time now);
  void on_refusal(Hash hash, Piece& piece, Time now);
  void send_requests();

  const Address self_;
  const std::uint64_t window_bytes_;
  const Send send_;
  StripeHolders holders_;                           // the first of each is asked first
  std::deque<std::pair<std::size_t, Hash>> ahead_;  // by rising index into the log
  std::size_t next_ = 0;                            // the index at which reading ahead goes on
  std::map<Hash, Piece> pieces_;                    // those of `ahead_`
  std::uint64_t ahead_bytes_ = 0;
  std::map<Address, std::vector<Hash>> requests_;  // that have yet to be sent
  Time heard_at_{};
};

}  // namespace bw
