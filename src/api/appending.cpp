#include <blockwork/detail/appending.hpp>

#include "job/job_dir.hpp"

namespace bw {

bool detail::may_have_been_published() {
  const Handover handover = Handover::from_environment();
  return handover.resumed || handover.node;
}

}  // namespace bw
