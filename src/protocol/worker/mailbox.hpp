#pragma once

#include <array>
#include <memory>

#include "protocol/messages/worker.hpp"

namespace bw {

// The envelopes that have arrived for one block, kept apart by round. In an exchange, one from a
// block of the same worker is only a body, in the place of its link. All others are in lists.
class Mailbox {
 public:
  struct Place {
    Bytes body;
    bool is_filled = false;
  };

  // `now` is the round that the block is in. The envelope must not be for an earlier one.
  void put(Envelope&& envelope, Round now) {
    if (envelope.round > now + 1) return put_aside(std::move(envelope));
    ++counts_[envelope.round.value % 2];
    (envelope.round == now ? current_ : next_).push_back(std::move(envelope));
  }

  // In the next four calls, `round` must be the block's own or the next.

  // The place must be empty. It is not read, since that would wait for a cache miss.
  void place(Round round, std::uint32_t link, Bytes&& body) {
    new (&places(round, link + 1).back()) Place{std::move(body), true};
    ++counts_[round.value % 2];
  }
  // The places of the first `links` links. The caller empties them before turn_to().
  std::span<Place> places(Round round, std::uint32_t links) {
    if (links > width_) [[unlikely]] {
      widen(links);
    }
    return {places_.get() + round.value % 2 * width_, links};
  }
  std::span<const Place> places(Round round) const {
    return {places_.get() + round.value % 2 * width_, width_};
  }
  // How many envelopes have come, in either way.
  std::uint32_t count(Round round) const { return counts_[round.value % 2]; }

  // The list of the block's own round.
  std::vector<Envelope>& current() { return current_; }
  const std::vector<Envelope>& current() const { return current_; }

  // Calls `visit(Bytes&)` with the body of each envelope, and with some empty ones: those of the
  // block's own round, which is `now`; or those of all rounds.
  void for_each_current_body(Round now, const auto& visit) {
    for (Place& place : places(now, width_)) visit(place.body);
    for (Envelope& envelope : current_) visit(envelope.body);
  }
  void for_each_body(const auto& visit) {
    for (Place& place : std::span(places_.get(), std::size_t{2} * width_)) visit(place.body);
    for (std::vector<Envelope>* list : {&current_, &next_, &later_}) {
      for (Envelope& envelope : *list) visit(envelope.body);
    }
  }

  // Drops the current envelopes, because the block has gone on to round `now`.
  void turn_to(Round now) {
    current_.clear();
    if (!next_.empty()) current_.swap(next_);
    counts_[(now.value + 1) % 2] = 0;
    if (!later_.empty()) take_up(now + 1);
  }

 private:
  void put_aside(Envelope&& envelope);
  void take_up(Round next);
  void widen(std::uint32_t links);

  std::array<std::uint32_t, 2> counts_{};  // for an even round, and for an odd one
  // NOLINTNEXTLINE(*-avoid-c-arrays): a vector would not fit into the block's first cache line.
  std::unique_ptr<Place[]> places_;  // `width_` for an even round, and then for an odd one
  std::uint32_t width_ = 0;
  std::vector<Envelope> current_;
  std::vector<Envelope> next_;
  // A heap with the earliest round on top. It grows long only in a replay.
  std::vector<Envelope> later_;
};

}  // namespace bw
