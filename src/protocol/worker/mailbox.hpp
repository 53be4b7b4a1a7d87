#pragma once

// Letters for one block, kept apart by round. Each is put straight into its place among those of
// its round, so that a round's letters are in order as soon as they are all there.

#include <array>

#include "core/require.hpp"
#include "protocol/messages.hpp"

namespace bw {

inline const int tries = getenv("BW_TRY") ? atoi(getenv("BW_TRY")) : 0;

// In every call, `now` is the round that the block is in.
class Mailbox {
 public:
  void put(Letter&& letter, Round now) {
    BW_REQUIRE(letter.round >= now);
    if (letter.round > now + 1) return put_aside(std::move(letter));
    const std::size_t tray = tray_of(letter.round);
    const std::uint32_t place = letter.place == Letter::anywhere ? counts_[tray] : letter.place;
    if (place >= width()) widen(place + 1);
    places_[tray * width() + place] = std::move(letter);
    ++counts_[tray];
  }

  void expect(Round round, std::size_t place) {
    char* at = reinterpret_cast<char*>(places_.data() + tray_of(round) * width() + place);
    __builtin_prefetch(at);
    __builtin_prefetch(at + 47);
  }

  std::uint32_t count(Round now) const { return counts_[tray_of(now)]; }

  // As many places as letters have come. Until all have, some of them may be of an earlier round.
  std::span<Letter> letters(Round now) {
    return std::span(places_).subspan(tray_of(now) * width(),
                                      std::min<std::size_t>(count(now), width()));
  }

  // Drops the letters of `now`, from which the block goes on.
  void leave(Round now);

 private:
  static std::size_t tray_of(Round round) { return round.value % 2; }
  std::size_t width() const { return places_.size() / 2; }
  void widen(std::size_t least);
  void put_aside(Letter&& letter);

  std::array<std::uint32_t, 2> counts_{};
  std::vector<Letter> places_;  // two trays: for this round and the next
  std::vector<Letter> later_;   // a heap, the earliest first. Long only in a replay
};

}  // namespace bw
