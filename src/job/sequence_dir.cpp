#include "job/sequence_dir.hpp"

#include <fmt/format.h>

#include <blockwork/detail/file_stamps.hpp>

#include "core/hash.hpp"
#include "storage/ledger/registers.hpp"
#include "storage/permissions.hpp"

namespace bw {
namespace {

using session::JobLog;
using session::Sequel;
using Answer = JobLog::Answer;

// Opening the directory makes an NFS client forget that the name was absent.
bool is_there(const fs::path& file) {
  std::error_code ignored;
  const fs::directory_iterator opened(through_held(file.parent_path()), ignored);
  return fs::exists(through_held(file), ignored);
}

template <class List>
List list_in(const fs::path& file) try {
  if (!is_there(file)) return {};
  return from_bytes<List>(Bytes::copy_of(read_file(file).value_or("")));
} catch (const Malformed&) {  // as after a loss of power
  return {};
}

std::string name_of_serial(Hash identity) {
  return fmt::format("serial-{:016x}", digest_of(to_bytes(identity)));
}

std::string name_of_call(const std::string& call) {
  return fmt::format("call-{:016x}", digest_of(to_bytes(call)));
}

constexpr std::string_view written_prefix = "wrote-";

// Nothing if the file is absent.
std::optional<std::string> name_of_written(const std::string& path) {
  const std::optional<FileStamp> stamp = detail::find_stamps({&path, 1}).front();
  if (!stamp) return std::nullopt;
  return fmt::format("{}{:016x}", written_prefix,
                     digest_of(to_bytes(path, stamp->bytes, stamp->modified_ns)));
}

}  // namespace

SequenceDir::SequenceDir(const fs::path& path) : path_(path) {
  while (is_there(folder_of_start(start_ + 1) / "begun")) ++start_;
}

fs::path SequenceDir::of_job(int job) const {
  return job == 1 ? path_ : JobDir(path_).later_job(job);
}

fs::path SequenceDir::folder_of_start(int start) const {
  return own_folder() / fmt::format("start-{}", start);
}

void SequenceDir::make_folder(int job) const {
  for (const fs::path& folder : {own_folder(), folder_of_start(start_), folder_of(job)}) {
    if (is_there(folder)) continue;
    storage::claim_directory(folder);
    storage::sync_directory(folder.parent_path());
  }
}

// A launcher may have died before it had marked the starts that this one passes over.
bool SequenceDir::has_begun() const { return SequenceDir(path_).start() >= start_; }

// Any starts that it passes over are marked last, so that nobody takes one for the latest.
void SequenceDir::begin_start() const {
  make_folder(1);
  replace_file(folder_of_start(start_) / "begun", "", Durable::yes);
  if (const SequenceDir before(path_, start_ - 1); SequenceDir(path_).start() < before.start())
    before.begin_start();
}

void SequenceDir::fail_if_dropped() const {
  const fs::path next = folder_of_start(start_ + 1);
  if (is_there(next) && is_there(next / "begun")) throw JobFailed(std::string(start_is_dropped));
}

void SequenceDir::note_request(const std::string& note) const {
  make_folder(1);
  replace_file(folder_of_start(start_) / "request", note, Durable::yes);
}

std::string SequenceDir::note_of_request() const {
  return read_file(folder_of_start(start_) / "request").value_or("");
}

// The key keeps a late machine of one job from being heard in the next. No --job may end like it.
LedgerPlace SequenceDir::ledger_of(int job, LedgerPlace first) const {
  if (job == 1) return first;
  if (first.endpoints.empty()) first.dir = JobDir(of_job(job)).ledger(start_);
  first.key += start_ == 0 ? fmt::format(".job-{}", job) : fmt::format(".job-{}.{}", job, start_);
  return first;
}

bool SequenceDir::has_result(int job) const { return is_there(result_of(job)); }

fs::path SequenceDir::draft_of(int job, Epoch epoch) const {
  return folder_of(job) / fmt::format("result.draft-{}", epoch.value);
}

bool SequenceDir::has_draft(int job, Epoch epoch) const { return is_there(draft_of(job, epoch)); }

// Both holders of the result do this, so the draft may be gone.
void SequenceDir::confirm_draft(int job, Epoch epoch) const {
  std::error_code ignored;
  if (has_draft(job, epoch))
    fs::rename(through_held(draft_of(job, epoch)), through_held(result_of(job)), ignored);
}

// A disk that is full usually still takes an empty file.
void SequenceDir::note_unsaved(int job) const {
  storage::try_replace_file(folder_of(job) / "unsaved", "", Durable::no);
}

bool SequenceDir::was_unsaved(int job) const { return is_there(folder_of(job) / "unsaved"); }

int SequenceDir::latest_job() const {
  if (!is_there(session())) return 1;
  const std::unique_ptr<Registers> registers = storage::directory_registers(session());
  session::LatestJob latest(*registers, "", 0, /*first_job=*/1);
  latest.catch_up({});
  return latest.log().job();
}

std::optional<int> SequenceDir::serial_of(int job, Hash identity) const {
  const fs::path file = folder_of(job) / name_of_serial(identity);
  const int serial = is_there(file) ? std::atoi(read_file(file).value_or("").c_str()) : 0;
  return serial > 0 ? std::optional(serial) : std::nullopt;
}

void SequenceDir::note_serial(int job, Hash identity, int serial) const {
  make_folder(job);
  if (serial_of(job, identity)) return;
  replace_file(folder_of(job) / name_of_serial(identity), std::to_string(serial), Durable::yes);
}

bool SequenceDir::has_call(int job, const std::string& call) const {
  return is_there(folder_of(job) / name_of_call(call));
}

void SequenceDir::note_call(int job, const std::string& call) const {
  storage::try_replace_file(folder_of(job) / name_of_call(call), "", Durable::yes);
}

// To read a register would make its folder.
auto SequenceDir::look_at(int job, const auto& look) const {
  const std::unique_ptr<Registers> registers = storage::directory_registers(session());
  session::JobLog log(*registers, job, "", 0);
  if (is_there(session())) log.refresh({});
  return look(log, *registers);
}

Sequel SequenceDir::sequel(int job) const {
  return look_at(job, [](const JobLog& log, Registers&) { return log.sequel(); });
}

std::string SequenceDir::leader(int job) const {
  return look_at(job, [](const JobLog& log, Registers&) { return log.last_leader(); });
}

std::vector<std::string> SequenceDir::all_leaders(int job) const {
  return look_at(job, [](const JobLog& log, Registers&) { return log.all_leaders(); });
}

// An ending is known by its place in the history.
bool SequenceDir::has_seen_ending(int job, const std::string& machine) const {
  return look_at(job, [&](const JobLog& log, Registers& registers) {
    return is_ending(log.sequel()) &&
           registers.glance("seen-by-" + machine) == to_bytes(job, log.lease().entries().size());
  });
}

void SequenceDir::note_ending_seen(int job, const std::string& machine) const {
  look_at(job, [&](const JobLog& log, Registers& registers) {
    if (!is_ending(log.sequel())) return;
    registers.overwrite("seen-by-" + machine, to_bytes(job, log.lease().entries().size()));
  });
}

void SequenceDir::change(int job, const std::function<Answer(JobLog&)>& attempt) const {
  const std::unique_ptr<Registers> registers = storage::directory_registers(session());
  JobLog log(*registers, job, "", random_number());
  Answer answer = Answer::no;
  while (answer == Answer::no) answer = log.refresh({}) ? attempt(log) : Answer::unanswered;
  if (answer != Answer::yes) throw JobFailed("cannot write to " + session().string());
}

void SequenceDir::end(int job) const {
  change(job, [](JobLog& log) {
    return log.sequel() == Sequel::open ? log.try_end({}, Sequel::ended) : Answer::yes;
  });
}

void SequenceDir::reopen_if_failed(int job) const {
  change(job, [](JobLog& log) {
    return log.sequel() == Sequel::failed ? log.try_reopen({}) : Answer::yes;
  });
}

void SequenceDir::forget_leaders() const {
  const int latest = latest_job();
  change(latest, [](JobLog& log) {
    return is_ending(log.sequel()) || log.leaders() > 0 ? log.try_vacate({}) : Answer::yes;
  });
  for (int job = 1; job <= latest; ++job) fs::remove_all(through_held(folder_of(job) / "signs"));
}

void SequenceDir::note_written(int job, const std::string& path) const {
  if (const std::optional<std::string> name = name_of_written(path))
    storage::try_replace_file(folder_of(job) / *name, path, Durable::yes);
}

std::set<std::string> SequenceDir::files_written(int job) const {
  std::set<std::string> paths;
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(through_held(folder_of(job)), ignored)) {
    const fs::path name = entry.path().filename();
    if (!name.native().starts_with(written_prefix) || name.has_extension()) continue;
    if (const std::optional<std::string> path = read_file(folder_of(job) / name))
      paths.insert(*path);
  }
  return paths;
}

std::optional<bool> SequenceDir::is_as_written(int job, const std::string& path) const {
  const std::optional<std::string> name = name_of_written(path);
  return name ? std::optional(is_there(folder_of(job) / *name)) : std::nullopt;
}

std::optional<bool> SequenceDir::saw_outputs(int job, const std::string& machine) const {
  const std::string note = read_file(folder_of(job) / ("outputs-on-" + machine)).value_or("");
  return note.empty() ? std::nullopt : std::optional(note == "seen");
}

void SequenceDir::note_saw_outputs(int job, const std::string& machine, bool saw) const {
  storage::try_replace_file(folder_of(job) / ("outputs-on-" + machine), saw ? "seen" : "unseen",
                            Durable::no);
}

void SequenceDir::note_inodes(int job, OutputInodes seen) const {
  if (std::ranges::none_of(seen, [](const auto& inode) { return inode.has_value(); })) return;
  const OutputInodes earlier = inodes(job);  // a leader before this one may have renamed some
  for (std::size_t i = 0; i < std::min(seen.size(), earlier.size()); ++i) {
    if (!seen[i]) seen[i] = earlier[i];
  }
  storage::try_replace_file(folder_of(job) / "inodes", to_bytes(seen).text(), Durable::no);
}

OutputInodes SequenceDir::inodes(int job) const {
  return list_in<OutputInodes>(folder_of(job) / "inodes");
}

void SequenceDir::note_reused_paths(int job, const std::vector<ReusedPath>& paths) const {
  const fs::path file = folder_of(job) / "reused-paths";
  if (reused_paths(job).empty())
    storage::try_replace_file(file, to_bytes(paths).text(), Durable::no);
}

std::vector<ReusedPath> SequenceDir::reused_paths(int job) const {
  return list_in<std::vector<ReusedPath>>(folder_of(job) / "reused-paths");
}

std::unique_ptr<Registers> SequenceDir::signs_of(int job) const {
  storage::make_private_directory(folder_of(job) / "signs");  // which no overwrite would do
  return storage::directory_registers(folder_of(job) / "signs");
}

bool SequenceDir::has_fingerprints() const {
  return is_there(folder_of_start(start_) / "fingerprints");
}

std::unique_ptr<Registers> SequenceDir::fingerprints() const {
  return storage::directory_registers(folder_of_start(start_) / "fingerprints");
}

// The store may have been given to another program since, whose starts are not ours to count.
void remove_void_stores(const JobDir& store, const LedgerPlace& first_ledger, int start) {
  for (const int number : store.later_jobs()) {
    try {
      const JobFile file = JobDir(store.later_job(number)).read();
      const bool is_ours = file.first_node && file.first_node->ledger.key == first_ledger.key;
      if (is_ours && file.start < start) fs::remove_all(through_held(store.later_job(number)));
    } catch (const BadInput&) {  // NOLINT(bugprone-empty-catch): it holds no job
    }
  }
}

}  // namespace bw
