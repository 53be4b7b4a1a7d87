#pragma once

#include <stdexcept>

namespace bw::detail {

// For a callback in another language, in place of a JobFailed, std::system_error or std::bad_alloc.
// If one of those ends a job, the same command tries it again.
struct PassingError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

}  // namespace bw::detail
