#include "launcher/input_note.hpp"

#include <fcntl.h>

#include <blockwork/detail/file_stamps.hpp>
#include <numeric>

#include "base/deadline.hpp"
#include "launcher/dependencies.hpp"
#include "launcher/program_dir.hpp"
#include "launcher/stop_signals.hpp"
#include "objects/client.hpp"
#include "storage/ledger/checked_value.hpp"

namespace bw {
namespace {

// A job that is stopped has little time, and its input may be terabytes.
constexpr std::int64_t max_hashed_bytes = 64 << 20;
constexpr std::size_t max_hashed_files = 4096;
constexpr std::chrono::seconds time_after_a_signal(5);

// Then another version means other contents.
bool is_versioned_by_contents(const std::string& path) {
  if (objects::is_url(path)) return true;
  const Fd file(open(path.c_str(), O_PATH | O_CLOEXEC));
  struct stat status {};
  return !file || fstat(file.get(), &status) != 0 ||
         detail::may_be_a_copy(path, detail::file_system_of(file.get(), status));
}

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

}  // namespace

InputNote::InputNote(const detail::Plan& plan, const std::vector<FileStamp>& present)
    : input_(plan.rereadable.value_or(Rereadable())) {
  for (const FileStamp& stamp : present) entries_.push_back({stamp, stamp});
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

std::vector<InputNote::Entry> InputNote::read(const JobDir& dir) try {
  const Bytes checked = Bytes::copy_of(read_file(dir.input_note()).value_or(""));
  return from_bytes<std::vector<Entry>>(storage::unwrap_checked(0, checked).value_or(Bytes()));
} catch (const Malformed&) {
  return {};
}

void InputNote::note_earlier_outputs(const JobDir& dir) {
  const auto outputs = find_earlier_outputs(input_, first_stamps());
  for (std::size_t i = 0; i < entries_.size(); ++i) entries_[i].output = outputs[i];
  for (const Entry& then : read(dir)) {
    if (then.output && then.output->contents) hashed_[then.output->path] = *then.output;
  }
}

std::optional<std::uint64_t> InputNote::hash_of_output(const EarlierOutput& output) {
  const auto [known, is_new] = hashed_.try_emplace(output.path, output);
  if (is_new || known->second.stamp != output.stamp) {
    known->second = {output.path, "", output.stamp, output.hash_if_unchanged()};
  }
  return known->second.contents;
}

bool InputNote::is_same_output(const Entry& then, const Entry& now) {
  return then.output && now.output && then.output->contents &&
         then.output->array == now.output->array &&
         then.output->stamp.bytes == now.output->stamp.bytes &&
         then.output->contents == hash_of_output(*now.output);
}

std::string InputNote::recall(const JobDir& dir, bool may_have_rewritten) {
  std::vector<Entry> earlier = read(dir);
  if (earlier.size() != entries_.size()) return "";
  for (std::size_t i = 0; i < entries_.size(); ++i) {
    if (is_same_output(earlier[i], entries_[i])) earlier[i].last = entries_[i].last;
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
    if (!earlier[i].contents) in_doubt = path_of(i);
    if (earlier[i].contents && earlier[i].contents != hash_if_unchanged(i)) return "";
  }
  if (!in_doubt.empty() && std::getenv(unchanged_variable) == nullptr) return in_doubt;
  for (std::size_t i = 0; i < entries_.size(); ++i) entries_[i].first = earlier[i].first;
  return "";
}

void InputNote::write(const JobDir& dir, Durable durable) const {
  if (entries_.empty()) return;
  replace_file(dir.input_note(), storage::wrap_checked(0, to_bytes(entries_)).text(), durable);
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
      if (later.path() == dir.path() || read(later).empty()) continue;
      later.lock("");  // so none of its machines is running
      note.entries_ = read(later);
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
