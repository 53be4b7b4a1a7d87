#include <blockwork/detail/command_job.hpp>
#include <cstring>

#include "job/program_dir.hpp"
#include "job/stop_signals.hpp"
#include "storage/permissions.hpp"

namespace bw {
namespace {

// `dir` is the program's, or the machine's store.
std::string how_to_go_on(const fs::path& dir, bool from_start) {
  if (dir.empty() || !JobDir(dir).holds_job())
    return "stopped by a signal before it had begun; give the same command again";
  return "stopped by a signal; continue with: " +
         command_on(from_start ? "resume --from-start" : "resume", dir);
}

std::string how_to_go_on(const Handover& handover) {
  if (handover.node) {
    const NodeOptions& node = handover.first_node ? *handover.first_node : *handover.node;
    return how_to_go_on(node.is_slurms ? fs::path(node.jobs_dir) : jobs_in(JobDir(node.dir)).back(),
                        handover.from_start);
  }
  const JobPlace& place = *handover.place;
  const fs::path dir = place.dir;
  const std::string& program = place.position.program_dir;
  // Once one job has started again, the others are marked.
  return how_to_go_on(program.empty()   ? dir
                      : program == ".." ? dir.parent_path()
                                        : fs::path(program),
                      place.from_start && !place.may_differ);
}

}  // namespace

void detail::run_command_job(const RunOptions& options, const std::string& identity,
                             const std::function<void(const CommandJob&)>& run) {
  Handover handover = Handover::from_environment();
  if (options.command.empty()) {
    StopSignals::forget();
  } else {
    handover.program = program_of(options);
  }
  const auto advice = [&] { return how_to_go_on(handover); };
  if (handover.node) return run({handover.text(), "", {}, advice});

  Turn turn;
  JobPlace& place = handover.place.emplace(
      turn.begin(options, hash_of(Bytes::copy_of(identity)), static_cast<int>(next_serial())));
  HeldFolder held;
  const auto held_dir = [&] {
    held = storage::claim_directory(place.dir, options.share_with);
    if (!held.is_own()) throw BadInput("cannot use " + place.dir + ": " + std::strerror(errno));
    return through_held(place.dir).path().string();
  };
  run({handover.text(), place.dir, held_dir, advice});
  turn.finish();
}

void detail::note_stop_request() { StopSignals::note_request(); }

void detail::set_start_directory(const std::string& dir) { bw::set_start_directory(dir); }

}  // namespace bw
