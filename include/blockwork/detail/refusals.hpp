#pragma once

#include <blockwork/errors.hpp>

namespace bw::detail {

// A directory or a ledger holds a job with another fingerprint.
struct OtherJob : BadInput {
  using BadInput::BadInput;
};

}  // namespace bw::detail
