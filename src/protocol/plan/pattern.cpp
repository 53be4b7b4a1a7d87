#include "protocol/plan/pattern.hpp"

namespace bw {

void check_envelopes(bool as_expected) {
  if (!as_expected)
    throw Malformed(
        "it received messages that belong to another round; check that the callbacks are "
        "deterministic, with --check");
}

}  // namespace bw
