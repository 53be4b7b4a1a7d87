#pragma once

// Python acts on Ctrl-C only between its own instructions, so a wait for a store must end first.

namespace bw {

// While it lives, SIGINT is noted here on its way to the handler that was there before. Use it only
// if that handler will end the work, and only on one thread.
class InterruptWatch {
 public:
  InterruptWatch();
  InterruptWatch(const InterruptWatch&) = delete;
  ~InterruptWatch();

 private:
  bool is_outermost_ = false;
};

// Whether the present watch has seen SIGINT. It is never so in a forked child, which may be saving.
bool is_interrupted();

}  // namespace bw
