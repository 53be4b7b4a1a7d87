#include "protocol/worker/mailbox.hpp"

#include <algorithm>

namespace bw {

void Mailbox::put_aside(Envelope&& envelope) {
  later_.push_back(std::move(envelope));
  std::ranges::push_heap(later_, std::greater(), &Envelope::round);
}

void Mailbox::take_up(Round next) {
  for (; !later_.empty() && later_.front().round == next; later_.pop_back()) {
    std::ranges::pop_heap(later_, std::greater(), &Envelope::round);
    next_.push_back(std::move(later_.back()));
    ++counts_[next.value % 2];
  }
}

void Mailbox::widen(std::uint32_t links) {
  const std::size_t width = std::max(links, width_ + width_ / 4);
  auto wider = std::make_unique<Place[]>(2 * width);  // NOLINT(*-avoid-c-arrays)
  for (const std::size_t half : {0, 1}) {
    Place* first = places_.get() + half * width_;
    std::move(first, first + width_, wider.get() + half * width);
  }
  places_ = std::move(wider);
  width_ = width;
}

}  // namespace bw
