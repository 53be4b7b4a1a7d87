#include "session/stand_ins.hpp"

namespace bw {

void note_call(const ProgramNode& node, int job, const detail::Plan& plan) {
  if (plan.call.empty() || plan.stands_in || node.dir.has_result(job)) return;
  if (!node.dir.has_call(job, plan.call)) node.dir.note_call(job, plan.call);
}

void note_place_of_stand_in(const ProgramNode& node, int last, Hash identity, int serial,
                            const detail::Plan& plan) {
  for (int job = last + 1; plan.stands_in && node.dir.has_result(job); ++job) {
    if (node.dir.serial_of(job, identity) >= serial) return;
    if (!node.dir.has_call(job, plan.call)) continue;
    const int theirs = node.dir.serial_of(job, node.result_of(job).identity).value_or(0);
    if (theirs >= serial) return node.dir.note_serial(job, identity, theirs);
  }
}

}  // namespace bw
