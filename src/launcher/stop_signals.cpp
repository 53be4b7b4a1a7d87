#include "launcher/stop_signals.hpp"

#include <atomic>

namespace bw {
namespace {

constexpr std::array stop_signals = {SIGINT, SIGTERM};
std::atomic<int> stop_count = 0;

}  // namespace

StopSignals::StopSignals(Sigint sigint) {
  stop_count = 0;
  struct sigaction action {};
  action.sa_handler = [](int signal) {
    if (signal == SIGINT || stop_count == 0) ++stop_count;
  };
  action.sa_flags = SA_RESTART;
  for (std::size_t i = 0; i < before_.size(); ++i) {
    const bool is_left = stop_signals[i] == SIGINT && sigint == Sigint::leave;
    sigaction(stop_signals[i], is_left ? nullptr : &action, &before_[i]);
  }
}

StopSignals::~StopSignals() {
  for (std::size_t i = 0; i < before_.size(); ++i) sigaction(stop_signals[i], &before_[i], nullptr);
}

int StopSignals::count() { return stop_count; }

}  // namespace bw
