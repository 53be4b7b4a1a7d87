#pragma once

// How a worker asks for its memory. See journal/worker-speed.md.

#include <blockwork/ids.hpp>

#include "runtime/system.hpp"

namespace bw {

class Heap {
 public:
  // Has malloc keep what is freed: the next round wants it again, and fresh pages are dear.
  Heap();

  // A small heap that is gone through round after round moves to huge pages, and grows in them.
  // They take too long to get for a short job or a large heap.
  void on_round(Round finished);

  // Gives the free pages back to the system. The heap stays in small pages from then on, since a
  // huge one takes up all its memory however little of it is in use.
  void shrink();

 private:
  enum class Pages : std::uint8_t { undecided, small, huge };

  char* begin_;
  char* advised_;  // up to here, new pages will be huge
  Clock::time_point began_at_ = Clock::now();
  Pages pages_ = Pages::undecided;
};

}  // namespace bw
