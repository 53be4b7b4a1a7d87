#include "launcher/sequence_dir.hpp"

#include <fmt/format.h>

namespace bw {
namespace {

// Opening the directory makes an NFS client forget that the name was absent.
bool is_there(const fs::path& file) {
  std::error_code ignored;
  const fs::directory_iterator opened(file.parent_path(), ignored);
  return fs::exists(file, ignored);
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
  fs::remove(file_of(job, fate), ignored);
}

bool SequenceDir::send_heartbeat(int job, const std::string& machine, std::uint64_t count) const {
  return storage::try_replace_file(of_job(job) / "leader", fmt::format("{} {}", machine, count),
                                   Durable::no);
}

std::string SequenceDir::last_heartbeat(int job) const {
  return read_file(of_job(job) / "leader").value_or("");
}

std::string SequenceDir::leader(int job) const {
  const std::string heartbeat = last_heartbeat(job);
  return heartbeat.substr(0, heartbeat.find(' '));
}

fs::path SequenceDir::takeover_file(int job, int number) const {
  return of_job(job) / fmt::format("takeover-{}", number);
}

int SequenceDir::takeovers(int job) const {
  int count = 0;
  while (is_there(takeover_file(job, count + 1))) ++count;
  return count;
}

// Making a directory is exclusive on every network file system.
bool SequenceDir::claim_takeover(int job, int number) const {
  std::error_code ignored;
  return fs::create_directory(takeover_file(job, number), ignored);
}

void SequenceDir::forget_leaders(int job) const {
  clear(job, Fate::ended);
  fs::remove(of_job(job) / "leader");
  for (int number = takeovers(job); number > 0; --number) fs::remove(takeover_file(job, number));
}

void SequenceDir::forget_results() const {
  for (int job = latest_job(); job >= 1; --job) {
    clear(job, Fate::continued);
    fs::remove(result_of(job));
    forget_leaders(job);
    if (job > 1) fs::remove(of_job(job) / "job.json");  // or status would show that job
  }
}

}  // namespace bw
