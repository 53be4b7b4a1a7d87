#include "io/output/sorted_runs.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <queue>

namespace bw::io {
namespace {

constexpr std::size_t all_buffers_bytes = 8 << 20;
constexpr std::size_t max_buffer_bytes = 128 << 10;

// A checksum that adds up over any division of the file, since that is read in other ranges than it
// was written in.
std::uint64_t sum_of(std::span<const std::byte> bytes, std::uint64_t offset) {
  std::uint64_t sum = 0;
  for (std::size_t at = 0; at < bytes.size(); at += sizeof sum) {
    std::uint64_t word = 0;
    std::memcpy(&word, &bytes[at], sizeof word);
    sum += (word ^ (word >> 32)) * (offset + at + 1);
  }
  return sum;
}

}  // namespace

SortedRuns::SortedRuns(const Destination& destination, const fs::path& path,
                       std::size_t record_words, std::size_t key_word)
    : destination_(destination),
      file_(destination, path, O_RDWR | O_CREAT | O_EXCL),
      record_words_(record_words),
      key_word_(key_word) {
  destination.check(::unlink(path.c_str()) == 0);
}

void SortedRuns::add(const Bytes& sorted_records) {
  const std::size_t record_bytes = record_words_ * sizeof(Word);
  BW_REQUIRE(!sorted_records.empty() && sorted_records.size() % record_bytes == 0);
  const auto key_at = [&](std::size_t offset) {
    Word key = 0;
    std::memcpy(&key, sorted_records.data() + offset + key_word_ * sizeof key, sizeof key);
    return key;
  };
  if (runs_.empty() || key_at(0) < last_key_) {
    const std::uint64_t end = runs_.empty() ? 0 : runs_.back().end;
    runs_.push_back({end, end, key_at(0)});
  }
  last_key_ = key_at(sorted_records.size() - record_bytes);
  // Unlike OpenFile::write, this starts no writeback, so the runs reach the disk only if they must.
  for (std::string_view rest = sorted_records.text(); !rest.empty();) {
    const ssize_t written = ::write(file_.fd(), rest.data(), rest.size());
    destination_.check(written > 0 || errno == EINTR);
    rest.remove_prefix(std::max<ssize_t>(written, 0));
  }
  unread_sum_ += sum_of({sorted_records.data(), sorted_records.size()}, runs_.back().end);
  runs_.back().end += sorted_records.size();
  destination_.count_progress();
}

bool SortedRuns::refill(Run& run) {
  const std::size_t record_bytes = record_words_ * sizeof(Word);
  const std::size_t share = std::min(all_buffers_bytes / runs_.size(), max_buffer_bytes);
  const std::size_t size =
      std::min(run.end - run.offset, std::max(share - share % record_bytes, record_bytes));
  if (size == 0) {
    run.buffer = std::vector<Word>();
    return false;
  }
  run.buffer.resize(size / sizeof(Word));
  run.used_words = 0;
  for (auto rest = std::as_writable_bytes(std::span(run.buffer)); !rest.empty();) {
    const ssize_t got =
        ::pread(file_.fd(), rest.data(), rest.size(), static_cast<off_t>(run.offset));
    if (got == 0) destination_.fail("its temporary file was cut short");
    destination_.check(got > 0 || errno == EINTR);
    rest = rest.subspan(std::max<ssize_t>(got, 0));
    run.offset += std::max<ssize_t>(got, 0);
  }
  unread_sum_ -= sum_of(std::as_bytes(std::span(run.buffer)), run.offset - size);
  destination_.count_progress();
  return true;
}

std::optional<Word> SortedRuns::take(Run& run, Word key, std::vector<Word>& records) {
  while (run.used_words < run.buffer.size() || refill(run)) {
    const std::span<const Word> rest = std::span(run.buffer).subspan(run.used_words);
    std::size_t words = 0;
    while (words < rest.size() && rest[words + key_word_] == key) words += record_words_;
    records.insert(records.end(), rest.data(), rest.data() + words);
    run.used_words += words;
    if (words < rest.size()) return rest[words + key_word_];
  }
  return std::nullopt;
}

void SortedRuns::merge(const std::function<void(std::span<const Word>)>& visit) {
  using Head = std::pair<Word, std::size_t>;  // a run's next key, and its index
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
  for (std::size_t run = 0; run < runs_.size(); ++run) heads.emplace(runs_[run].first_key, run);
  std::vector<Word> records;
  while (!heads.empty()) {
    Head head = heads.top();
    heads.pop();
    // One run often has many keys in a row, which then cost no change to the heap.
    for (;;) {
      if (!records.empty() && records[key_word_] != head.first) {
        visit(records);
        records.clear();
      }
      const std::optional<Word> next = take(runs_[head.second], head.first, records);
      if (!next) break;
      head.first = *next;
      if (heads.empty() || head < heads.top()) continue;
      heads.push(head);
      break;
    }
  }
  if (!records.empty()) visit(records);
  if (unread_sum_ != 0) destination_.fail("its temporary file was damaged");
}

}  // namespace bw::io
