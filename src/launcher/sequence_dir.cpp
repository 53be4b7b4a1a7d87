#include "launcher/sequence_dir.hpp"

#include <fmt/format.h>

#include "storage/ledger/registers.hpp"

namespace bw {
namespace {

// Opening the directory makes an NFS client forget that the name was absent.
bool is_there(const fs::path& file) {
  std::error_code ignored;
  const fs::directory_iterator opened(through_held(file.parent_path()), ignored);
  return fs::exists(through_held(file), ignored);
}

}  // namespace

SequenceDir SequenceDir::around(const fs::path& dir) {
  const fs::path whole = (fs::absolute(dir) / "").lexically_normal().parent_path();
  const SequenceDir parent(whole.parent_path());
  const bool is_later_job =
      whole.filename().string().starts_with("job-") && parent.has(1, Fate::continued);
  return is_later_job ? parent : SequenceDir(whole);
}

fs::path SequenceDir::of_job(int job) const {
  return job == 1 ? path_ : path_ / fmt::format("job-{}", job);
}

bool SequenceDir::has_result(int job) const { return is_there(result_of(job)); }

bool SequenceDir::has_draft(int job) const { return is_there(draft_of(job)); }

// Both holders of the result do this, so the draft may be gone.
void SequenceDir::confirm_draft(int job) const {
  std::error_code ignored;
  if (has_draft(job))
    fs::rename(through_held(draft_of(job)), through_held(result_of(job)), ignored);
}

int SequenceDir::latest_job() const {
  int job = 1;
  while (has(job, Fate::continued)) ++job;
  return job;
}

fs::path SequenceDir::file_of(int job, Fate fate) const {
  return of_job(job) / (fate == Fate::continued ? "continued" : "ended");
}

bool SequenceDir::has(int job, Fate fate) const { return is_there(file_of(job, fate)); }

void SequenceDir::set(int job, Fate fate) const {
  replace_file(file_of(job, fate), "", fate == Fate::continued ? Durable::yes : Durable::no);
}

void SequenceDir::clear(int job, Fate fate) const {
  std::error_code ignored;
  fs::remove(through_held(file_of(job, fate)), ignored);
}

std::unique_ptr<Registers> SequenceDir::registers_of(int job) const {
  return storage::directory_registers(of_job(job) / "leader");
}

std::string SequenceDir::leader(int job) const {
  const std::unique_ptr<Registers> registers = registers_of(job);
  RoleLease lease(*registers, leader_role(), "", 0);
  lease.refresh({});
  return lease.entries().empty() ? "" : lease.entries().back().machine;
}

void SequenceDir::forget_leaders(int job) const {
  clear(job, Fate::ended);
  fs::remove_all(through_held(of_job(job) / "leader"));
}

void SequenceDir::forget_results() const {
  for (int job = latest_job(); job >= 1; --job) {
    clear(job, Fate::continued);
    fs::remove(through_held(result_of(job)));
    fs::remove(through_held(draft_of(job)));
    forget_leaders(job);
    if (job > 1)
      fs::remove(through_held(of_job(job) / "job.json"));  // or status would show that job
  }
}

}  // namespace bw
