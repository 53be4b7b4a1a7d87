#include "slurm_dir.hpp"

#include <fmt/format.h>

#include "job/sequence_dir.hpp"
#include "objects/signed_urls.hpp"

namespace command {
namespace {

constexpr std::string_view success = "succeeded\n";

bw::fs::path last_call_in(const bw::JobDir& dir) {
  return bw::SequenceDir(dir.path()).own_folder() / "last-call";
}

}  // namespace

LastCall LastCall::in(const bw::JobDir& dir) {
  const std::string text = bw::read_file(last_call_in(dir)).value_or("");
  return {SlurmRun::parse(text), text.ends_with(success)};
}

void LastCall::write(const bw::JobDir& dir) const {
  bw::replace_file(last_call_in(dir), run.text().append(has_succeeded ? success : ""),
                   bw::Durable::yes);
}

bool is_free_for(const bw::JobDir& dir, std::vector<std::string> command) {
  if (!dir.holds_job()) return true;
  for (std::string& word : command) word = bw::objects::without_signatures(word);  // as job.json is
  const SlurmRun run = SlurmRun::current();
  const SlurmRun last = LastCall::in(dir).run;
  const bool is_requeued = last.job_id.empty() ? run.restarts > 0 : run.is_requeue_of(last);
  return is_requeued && dir.read().command == command;
}

std::string default_dir(const std::vector<std::string>& command) {
  const std::string first = "blockwork-" + SlurmRun::current().job_id;
  for (int call = 1;; ++call) {
    std::string name = first + (call == 1 ? "" : fmt::format(".{}", call));
    if (is_free_for(bw::JobDir(name), command)) return name;
  }
}

void check_unused(const bw::JobDir& dir) {
  dir.check_unused();
  dir.check_no_later_jobs();
  for (const bw::fs::path& path :
       {dir.path() / "stores", bw::SequenceDir(dir.path()).own_folder()}) {
    if (!bw::storage::status_of(path)) continue;
    throw bw::BadInput(fmt::format("{} is in the way; use an empty --dir", path.string()));
  }
}

void check_may_continue(const bw::JobDir& dir) {
  const SlurmRun run = SlurmRun::current();
  const LastCall last = LastCall::in(dir);
  if (run.is_requeue_of(last.run) || (run != last.run && !last.has_succeeded)) return;
  dir.check_unused();  // which names the remedies
}

}  // namespace command
