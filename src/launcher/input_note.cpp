#include "launcher/input_note.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <blockwork/detail/file_stamps.hpp>
#include <numeric>
#include <set>

#include "base/deadline.hpp"
#include "job/program_dir.hpp"
#include "job/stop_signals.hpp"
#include "launcher/gate.hpp"
#include "objects/client.hpp"
#include "storage/ledger/checked_value.hpp"

namespace bw {
namespace {

// A job that is stopped has little time, and its input may be terabytes.
constexpr std::int64_t max_hashed_bytes = 64 << 20;
constexpr std::size_t max_hashed_files = 4096;
constexpr std::chrono::seconds time_after_a_signal(5);

std::optional<std::uint64_t> hash_of_contents(const std::string& path, FileStamp stamp) {
  if (fs::is_regular_file(path)) return detail::stamp_of_contents(path, stamp).version;
  if (!fs::is_directory(path)) return std::nullopt;
  detail::Listing listing = detail::list_files(path);
  if (listing.size() > max_hashed_files) return std::nullopt;
  for (auto& [name, of_file] : listing) {
    if (of_file.bytes > 0) of_file = detail::stamp_of_contents(path + "/" + name, of_file);
    if (of_file.bytes == 0) of_file.version = 0;  // it may be a pipe or a device
    of_file.modified_ns = 0;
  }
  return detail::stamp_of_listing(listing).version;
}

const std::optional<OutputContents>& known_contents(const EarlierOutput& output) {
  return output.contents ? output.contents : output.contents_at_start;
}

}  // namespace

bool is_versioned_by_contents(const std::string& path) {
  if (objects::is_url(path)) return true;
  const Fd file(open(path.c_str(), O_PATH | O_CLOEXEC));
  struct stat status {};
  return !file || fstat(file.get(), &status) != 0 ||
         detail::may_be_a_copy(path, detail::file_system_of(file.get(), status));
}

InputNote::InputNote(Rereadable input, const std::vector<FileStamp>& present)
    : input_(std::move(input)) {
  std::error_code ignored;
  for (const FileStamp& stamp : present) {
    const std::string& path = path_of(entries_.size());
    entries_.push_back(
        {stamp, stamp, objects::is_url(path) ? "" : fs::absolute(path, ignored).string()});
  }
}

const std::string& InputNote::path_of(std::size_t index) const {
  const std::size_t files = input_.files.size();
  return index < files ? input_.files[index] : input_.inspected.at(index - files).first;
}

std::vector<FileStamp> InputNote::first_stamps() const {
  std::vector<FileStamp> stamps;
  for (const Entry& entry : entries_) stamps.push_back(entry.first);
  return stamps;
}

std::optional<std::uint64_t> InputNote::hash_if_unchanged(
    std::size_t index, std::optional<Clock::time_point> deadline) const try {
  const std::string& path = path_of(index);
  Rereadable one{.inspected = {{path, entries_[index].last}}};
  if (index >= input_.files.size() && input_.checks.contains(path)) {
    one.checks.emplace(path, input_.checks.at(path));
  }
  const auto hash = std::make_shared<std::optional<std::uint64_t>>();
  const auto read = [one, hash] {
    *hash = hash_of_contents(one.inspected[0].first, one.inspected[0].second);
    if (*hash) detail::check_unchanged(one);
  };
  if (!deadline) wait_for_storage<JobFailed>(path, read);
  if (deadline && !call_within(*deadline - Clock::now(), read)) return std::nullopt;
  return *hash;
} catch (const BadInput&) {
  return std::nullopt;
}

InputNote::Saved InputNote::read(const JobDir& dir) try {
  const Bytes checked = Bytes::copy_of(read_file(dir.input_note()).value_or(""));
  return from_bytes<Saved>(storage::unwrap_checked(0, checked).value_or(Bytes()));
} catch (const Malformed&) {
  return {};
}

void InputNote::note_earlier_outputs(const JobDir& dir) {
  const auto outputs = find_earlier_outputs(input_, first_stamps());
  for (std::size_t i = 0; i < entries_.size(); ++i) entries_[i].output = outputs[i];
  for (const Entry& then : read(dir).entries) {
    if (!then.output || !known_contents(*then.output)) continue;
    (hashed_[then.output->path] = *then.output).contents = known_contents(*then.output);
  }
}

std::optional<OutputContents> InputNote::hash_of_output(const EarlierOutput& output) {
  const auto [known, is_new] = hashed_.try_emplace(output.path, output);
  if (is_new || known->second.stamp != output.stamp) {
    known->second = output;
    known->second.contents = output.hash_if_unchanged();
  }
  return known->second.contents;
}

std::optional<std::string> InputNote::compare_outputs(const Entry& then, const Entry& now) {
  if (!then.output || !now.output || !known_contents(*then.output) ||
      then.output->array != now.output->array)
    return std::nullopt;
  const OutputContents& old = *known_contents(*then.output);
  const bool has_its_size = then.output->stamp.bytes == now.output->stamp.bytes;
  if (!has_its_size && !old.parts) return std::nullopt;
  const std::optional<OutputContents> present = hash_of_output(*now.output);
  if (!present) return std::nullopt;
  if (has_its_size && old.bytes == present->bytes) return "";
  if (!old.parts || !present->parts || old.parts->cells != present->parts->cells)
    return std::nullopt;
  return describe_rewriting(now.output->path, *old.parts, *present->parts);
}

std::string InputNote::recall(const JobDir& dir, bool may_have_rewritten) {
  std::vector<Entry> earlier = read(dir).entries;
  if (earlier.size() != entries_.size()) return "";
  std::set<std::string> differences;
  std::string unconfirmed;
  for (std::size_t i = 0; i < entries_.size(); ++i) {
    // An output that may have been changed under the job is compared only if it has been replaced.
    const bool is_unconfirmed = earlier[i].output && !earlier[i].output->contents;
    const bool is_compared =
        !is_unconfirmed || earlier[i].last.modified_ns != entries_[i].last.modified_ns;
    if (const auto difference =
            is_compared ? compare_outputs(earlier[i], entries_[i]) : std::nullopt) {
      if (is_unconfirmed) unconfirmed = entries_[i].output->path;
      earlier[i].last = entries_[i].last;
      if (!difference->empty()) differences.insert(*difference);
    }
    const FileStamp then = earlier[i].last;
    const FileStamp now = entries_[i].last;
    // The time of an inspected array of Zarr also stands for metadata that its hash does not cover.
    const bool is_time_free =
        may_have_rewritten && earlier[i].contents && !input_.checks.contains(path_of(i));
    if (then.bytes != now.bytes || (then.modified_ns != now.modified_ns && !is_time_free))
      return "";
  }
  std::string in_doubt;
  for (std::size_t i = 0; i < entries_.size(); ++i) {
    if (entries_[i].last == earlier[i].last) continue;
    if (is_versioned_by_contents(path_of(i))) return "";
    // It cannot have been restored to another place if it is still in the first. Members of an
    // ensemble may well have files of one name, size and time.
    const bool is_another =
        earlier[i].path != entries_[i].path && storage::status_of(earlier[i].path);
    if (!earlier[i].contents && is_another) return "";
    if (!earlier[i].contents) in_doubt = path_of(i);
    if (earlier[i].contents && earlier[i].contents != hash_if_unchanged(i)) return "";
  }
  std::string question;
  if (!differences.empty())
    question = fmt::format("{}. If that does not bear on the answer", fmt::join(differences, "; "));
  if (!unconfirmed.empty()) {
    question += question.empty() ? "" : ", and also: ";
    question +=
        unconfirmed + " has been written again. If the old one was not changed while this job ran";
  }
  if (!in_doubt.empty()) {
    question += question.empty() ? "" : ", and also: ";
    question += in_doubt +
                " has its old size and time, but has been copied or touched. If it has had the "
                "same contents ever since the job began";
  }
  if (!question.empty() && !is_said_to_be_unchanged()) return question;
  for (std::size_t i = 0; i < entries_.size(); ++i) entries_[i].first = earlier[i].first;
  return "";
}

void InputNote::write(const JobDir& dir, Durable durable) const {
  if (entries_.empty() && !loose_fingerprint_) return;
  replace_file(dir.input_note(),
               storage::wrap_checked(0, to_bytes(Saved{entries_, loose_fingerprint_})).text(),
               durable);
}

void InputNote::hash_outputs_at_start(const JobDir& dir) try {
  bool has_any = false;
  for (Entry& entry : entries_) {
    if (!entry.output) continue;
    entry.output->contents_at_start = hash_of_output(*entry.output);
    has_any = true;
  }
  if (has_any) write(dir, Durable::yes);
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): a resume may then be refused
}

void InputNote::confirm_outputs(Clock::time_point deadline) {
  std::map<std::string, bool> has_its_stamp;
  for (Entry& entry : entries_) {
    if (!entry.output || !entry.output->contents_at_start) continue;
    const auto [known, is_new] = has_its_stamp.try_emplace(entry.output->path);
    if (is_new) {
      const auto found = std::make_shared<bool>();
      const auto look = [found, output = *entry.output] { *found = output.has_its_stamp(); };
      if (!call_within(deadline - Clock::now(), look)) return;
      known->second = *found;
    }
    if (known->second) entry.output->contents = entry.output->contents_at_start;
  }
}

void InputNote::hash_earlier_outputs(const JobDir& dir) try {
  bool has_more = false;
  for (Entry& entry : entries_) {
    if (!entry.output || entry.output->contents) continue;
    if (!entry.output->has_its_stamp()) continue;  // its hash may be known from before the job ran
    entry.output->contents = hash_of_output(*entry.output);
    has_more = has_more || entry.output->contents;
  }
  if (has_more) write(dir, Durable::yes);
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): a resume may then be refused
}

void InputNote::hash_for_later_jobs(const JobDir& dir, const JobFile& file) {
  const JobDir program(program_dir_of(dir, file));
  InputNote note;
  for (const int number : program.later_jobs()) {
    try {
      JobDir later(program.later_job(number));
      if (later.path() == dir.path() || read(later).entries.empty()) continue;
      later.lock("");  // so none of its machines is running
      const Saved saved = read(later);
      note.entries_ = saved.entries;
      note.loose_fingerprint_ = saved.loose_fingerprint;
      note.hash_earlier_outputs(later);
    } catch (const BadInput&) {  // NOLINT(bugprone-empty-catch): that job says so itself
    }
  }
}

void InputNote::add_hashes(const JobDir& dir) try {
  std::vector<std::size_t> by_size(entries_.size());
  std::iota(by_size.begin(), by_size.end(), 0);
  std::ranges::stable_sort(by_size, {}, [&](std::size_t i) { return entries_[i].last.bytes; });
  by_size.resize(std::min(by_size.size(), max_hashed_files));
  std::optional<Clock::time_point> deadline;
  if (StopSignals::count() > 0) deadline = Clock::now() + time_after_a_signal;
  if (deadline) confirm_outputs(*deadline);
  std::int64_t bytes = 0;
  for (const std::size_t i : by_size) {
    if (objects::is_url(path_of(i))) continue;
    bytes += entries_[i].last.bytes;
    if (bytes > max_hashed_bytes || (deadline && Clock::now() >= *deadline)) break;
    entries_[i].contents = hash_if_unchanged(i, deadline);
  }
  write(dir, Durable::no);
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): a resume then needs --unchanged
}

}  // namespace bw
