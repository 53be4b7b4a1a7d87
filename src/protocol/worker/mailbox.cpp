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
  }
}

}  // namespace bw
