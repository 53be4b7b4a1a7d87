#pragma once

namespace bw {

// Sets up a worker's malloc for memory that is freed and wanted again in every round: it is kept
// rather than given back, and lies on huge pages. See journal/worker-speed.md.
class Heap {
 public:
  Heap();

  // Asks for huge pages where the heap has grown. Cheap enough to call between slices of work.
  void advise();

 private:
  char* advised_end_;
};

}  // namespace bw
