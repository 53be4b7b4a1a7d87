#pragma once

// Tunes how a worker's heap gets memory from the system. See journal/worker-speed.md.

#include <blockwork/ids.hpp>

#include "runtime/system.hpp"

namespace bw {

class Heap {
 public:
  // Makes malloc keep what is freed, since the next round needs it again and page faults are slow.
  Heap();

  // Moves a small heap to huge pages once the job has run for many rounds, and lets it grow in
  // them. For a short job or a large heap, getting huge pages takes longer than they save.
  void on_round(Round finished);

  // Now and then, gives the large spare buffers back to malloc. Their sizes vary, so over a long
  // job ever more of them would lie unused, and keep the free memory around them from being joined.
  void on_turn(Clock::time_point now);

  // Gives the free pages back to the system. The heap stays in small pages from then on, since a
  // huge one takes up all its memory however little of it is in use.
  void shrink();

 private:
  enum class Pages : std::uint8_t { undecided, small, huge };

  char* begin_;
  char* advised_;  // Pages below this address have been advised to be huge.
  Clock::time_point began_at_ = Clock::now();
  Clock::time_point spares_freed_at_ = began_at_;
  Pages pages_ = Pages::undecided;
};

// For a node, through whose heap every replica passes. It makes malloc keep a part of the machine's
// memory once that is freed, and not fault in new pages for each blob.
void keep_freed_blobs(std::uint64_t machine_memory_bytes);

}  // namespace bw
