#include <blockwork/detail/command_job.hpp>
#include <cstring>

#include "launcher/program_dir.hpp"
#include "launcher/stop_signals.hpp"
#include "storage/permissions.hpp"

namespace bw {

void detail::run_command_job(const RunOptions& options, const std::string& identity,
                             const std::function<void(const CommandJob&)>& run) {
  Handover handover = Handover::from_environment();
  if (options.command.empty()) {
    StopSignals::forget();
  } else {
    handover.program = program_of(options);
  }
  if (handover.node) return run({handover.text(), ""});

  Turn turn;
  JobPlace& place = handover.place.emplace(
      turn.begin(options, hash_of(Bytes::copy_of(identity)), static_cast<int>(next_serial())));
  HeldFolder held;
  const auto held_dir = [&] {
    held = storage::claim_directory(place.dir, options.share_with);
    if (!held.is_own()) throw BadInput("cannot use " + place.dir + ": " + std::strerror(errno));
    return through_held(place.dir).path().string();
  };
  run({handover.text(), place.dir, held_dir});
  turn.finish();
}

void detail::note_stop_request() { StopSignals::note_request(); }

void detail::set_start_directory(const std::string& dir) { bw::set_start_directory(dir); }

}  // namespace bw
