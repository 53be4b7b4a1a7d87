#include "protocol/worker/mailbox.hpp"

#include <algorithm>

namespace bw {

void Mailbox::leave(Round now) {
  if (tries & 128) {
    const auto all = letters(now);
    for (std::size_t i = all.size(); i-- > 0;) all[i].body = {};
  } else
  for (Letter& letter : letters(now)) letter.body = {};
  counts_[tray_of(now)] = 0;
  while (!later_.empty() && later_.front().round == now + 2) {
    std::ranges::pop_heap(later_, std::greater(), &Letter::round);
    put(std::move(later_.back()), now + 1);
    later_.pop_back();
  }
}

void Mailbox::widen(std::size_t least) {
  const std::size_t wider = std::max(least, width() + width() / 4);
  std::vector<Letter> places(2 * wider);
  for (std::size_t tray = 0; tray < 2; ++tray) {
    std::ranges::move(std::span(places_).subspan(tray * width(), width()), &places[tray * wider]);
  }
  places_ = std::move(places);
}

void Mailbox::put_aside(Letter&& letter) {
  later_.push_back(std::move(letter));
  std::ranges::push_heap(later_, std::greater(), &Letter::round);
}

}  // namespace bw
