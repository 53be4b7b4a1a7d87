// A single file in an object store. Its seal is in its metadata, which is given when the upload
// begins. So that happens only once all parts are known.

#include <fcntl.h>
#include <fmt/format.h>

#include <blockwork/detail/piece_lost.hpp>

#include "base/arithmetic.hpp"
#include "base/threads.hpp"
#include "io/output/bucket_draft.hpp"
#include "io/output/bucket_joiner.hpp"
#include "io/output/bucket_late_pieces.hpp"
#include "io/output/files.hpp"
#include "io/output/piece.hpp"
#include "io/output/seal.hpp"

namespace bw::io {
namespace {

constexpr std::int64_t max_buffered_bytes = 128 << 20;
constexpr const char* label_header = "x-amz-meta-blockwork";
constexpr const char* note_header = "x-amz-meta-blockwork-append";
constexpr std::size_t max_note_bytes = 1500;  // S3 allows 2 KB for all of the metadata

// A part of a CSV or a Parquet file is a whole number of its ranges.
std::int64_t part_bytes_for(const Destination& destination, std::int64_t size,
                            std::int64_t max_parts) {
  const std::int64_t least = std::max(Draft::range_bytes, divide_up(size, max_parts));
  if (destination.format() != Format::csv && destination.format() != Format::parquet) return least;
  return divide_up(least, Draft::range_bytes) * Draft::range_bytes;
}

// Calls `visit` with the index and the offset of each part of a file of this size.
void for_each_part(std::int64_t size, std::int64_t step,
                   const std::function<void(std::size_t, std::int64_t)>& visit) {
  in_parallel(std::max<std::int64_t>(1, divide_up(size, step)),
              std::max<std::int64_t>(2, max_buffered_bytes / step),
              [&](std::size_t index) { visit(index, static_cast<std::int64_t>(index) * step); });
}

// S3's ETag for an upload is the MD5 of its parts' MD5s. So the listed ETag mostly confirms a seal.
std::string label_for(const Destination& destination, Hash md5_of_parts) {
  return in_hex(seal_of(destination, {{"", md5_of_parts}}));
}

std::string label_of(const objects::Object& file) {
  return objects::send_one({"HEAD", file.url}, {}).header(label_header);
}

Hash md5_of_parts(const std::map<std::size_t, Hash>& parts) {
  std::string digests;
  for (const auto& [index, md5] : parts) {
    for (const std::uint64_t half : {md5.high, md5.low}) {
      for (int shift = 56; shift >= 0; shift -= 8) digests += static_cast<char>(half >> shift);
    }
  }
  return md5_of(Bytes::copy_of(digests));
}

class FileDraft final : public BucketDraft {
 public:
  FileDraft(const Destination& destination, std::string area, std::string attempt,
            std::int64_t max_parts)
      : BucketDraft(destination, std::move(area), std::move(attempt)), max_parts_(max_parts) {}

  void put_range(std::int64_t index, const Part& part) override {
    Part gathered = gather(part);
    const std::lock_guard lock(mutex_);
    ranges_[index] = std::move(gathered);
  }

  bool join_range(std::int64_t index, std::span<const Slice> slices) override {
    return make_range(index, [&] { return joiner_.join(slices); });
  }

  // The copy's ETag stands for its bytes, which it does if the earlier file's confirms its seal.
  bool keep_range(std::int64_t index) override {
    return make_range(index, [&]() -> std::optional<Part> {
      std::call_once(has_found_kept_, [&] {
        const std::optional<objects::Object> file = client_.head(destination_.path());
        if (file && label_of(*file) == label_for(destination_, md5_in_etag(file->etag)))
          kept_from_ = file;
      });
      return kept_from_ ? joiner_.copy(*kept_from_, index * range_bytes, range_bytes)
                        : std::nullopt;
    });
  }

 private:
  bool make_range(std::int64_t index, const std::function<std::optional<Part>()>& make) {
    std::optional<Part> made = asking_the_store(destination_, [&] {
      try {
        return make();
      } catch (const objects::Refused&) {
        check_alive();  // since fencing aborts the joiner's uploads
        throw;
      }
    });
    const std::lock_guard lock(mutex_);
    if (made) ranges_[index] = *made;
    return made.has_value();
  }

  void send(const fs::path& local) override {
    const auto size = static_cast<std::int64_t>(OpenFile(destination_, local, O_RDONLY).size());
    const std::int64_t step = part_bytes_for(destination_, size, max_parts_);
    for_each_part(size, step, [&](std::size_t index, std::int64_t offset) {
      put_range(static_cast<std::int64_t>(index), {read_range(destination_, local, offset, step)});
    });
  }

  // The store cannot make one part of several objects, so these bytes pass through this machine.
  void join_ranges() {
    const auto size = (std::ssize(ranges_) - 1) * range_bytes +
                      static_cast<std::int64_t>(ranges_.rbegin()->second.size);
    const std::int64_t step = part_bytes_for(destination_, size, max_parts_);
    std::map<std::size_t, Part> joined;
    for_each_part(size, step, [&](std::size_t index, std::int64_t offset) {
      std::vector<Bytes> ranges;
      for (std::int64_t at = offset; at < std::min(offset + step, size); at += range_bytes)
        ranges.push_back(read_gathered(ranges_.at(at / range_bytes)));
      Part gathered = gather({Bytes::joined(std::exchange(ranges, {}))});
      const std::lock_guard lock(mutex_);
      joined[index] = std::move(gathered);
    });
    std::vector<std::string> urls;
    for (const auto& [index, range] : std::exchange(ranges_, std::move(joined)))
      urls.push_back(area_ + range.file);
    remove_all(urls);
  }

  // Fencing removes what has been gathered, and then no piece is lost.
  Bytes read_gathered(const Part& range) const try {
    return read_part(destination_, range);
  } catch (const detail::PieceLost&) {
    check_alive();
    throw;
  }

  void prepare() override {
    if (ranges_.empty() || ranges_.rbegin()->first != ranges_.size() - 1) {
      destination_.fail("some of its rows are missing");
    }
    if (std::ssize(ranges_) > max_parts_) join_ranges();
    make_upload();
  }

  void make_upload() {
    std::map<std::size_t, Hash> hashes;
    for (const auto& [index, range] : ranges_) hashes[index] = range.hash;
    objects::Headers headers{{label_header, label_for(destination_, md5_of_parts(hashes))},
                             header_of_area(destination_)};
    const std::string& note = destination_.succession().note;
    if (destination_.format() == Format::csv && !note.empty() && note.size() <= max_note_bytes) {
      headers.insert(headers.end(), {note_header, note});
    }
    // The other uploads to this key are of jobs that were abandoned, or of requests whose replies
    // were lost. They are listed before the attempt is found alive, to spare those of a later job.
    upload_ = client_.begin_upload(destination_.path(), headers);
    client_.put(fmt::format("{}{}{}", attempt_, upload_prefix, random_word()), upload_.id);
    earlier_ = client_.list_uploads(destination_.path());
    check_alive();
    parts_.resize(ranges_.size());
    in_parallel(parts_.size(), requests_at_once, [&](std::size_t i) { add_to_upload(i); });
    keep_earlier_if_need_be();
    check_alive();
  }

  void keep_earlier_if_need_be() {
    if (!replacement_.must_keep()) return;
    if (const auto earlier = client_.head(destination_.path())) kept_.update({*earlier});
  }

  void add_to_upload(std::size_t index) {
    const Part& range = ranges_.at(index);
    const int number = static_cast<int>(index + 1);
    const auto bytes = static_cast<std::int64_t>(range.size);
    const auto copy = [&](const std::string& from) {
      return (parts_[index] = client_.copy_part(upload_, number, {from, bytes}, 0, bytes)).etag;
    };
    if (bytes == 0 || md5_in_etag(copy_of(range, copy)) != range.hash) {
      const Bytes checked = read_gathered(range);
      parts_[index] = client_.put_part(upload_, number, checked.text());
    }
    destination_.count_progress();
  }

  std::string take_name() override {
    std::string etag = replace_what_is_checked();
    for (const objects::Upload& one : earlier_) {
      if (one.url == upload_.url && one.id != upload_.id) client_.abort_upload(one);
    }
    return etag;
  }

  std::string etag_there() const {
    return client_.head(destination_.path()).value_or(objects::Object()).etag;
  }

  // Somebody may upload to the key just after the check. A server that refuses the condition
  // although it holds has no such conditions, and is asked without.
  std::string replace_what_is_checked() {
    constexpr int max_tries = 10;
    std::optional<std::string> refused;
    for (int tries = 0; tries < max_tries; ++tries) {
      const std::string found = etag_there();
      replacement_.check();
      keep_earlier_if_need_be();
      if (found == refused) return join_parts(false, "").value_or("");
      try {
        if (auto etag = join_parts(found.empty(), found)) return *etag;
      } catch (const objects::Refused& refusal) {
        if (refusal.status >= 500 && refusal.status != 501) throw;
        if (refusal.code == "ConditionalRequestConflict") {  // S3 then wants a new upload.
          make_upload();
          continue;
        }
      }
      refused = found;
    }
    destination_.fail("other jobs keep replacing it; to write it again: blockwork resume");
  }

  // A store may copy all the bytes again before it replies. A successor would wait as long, so for
  // a second with each part the wait counts as progress, and the writer keeps its role.
  std::optional<std::string> join_parts(bool if_absent, const std::string& if_etag) const {
    using Clock = std::chrono::steady_clock;
    const auto wait = [this, until = Clock::now() + std::chrono::seconds(parts_.size())] {
      if (Clock::now() < until) destination_.count_progress();
    };
    return objects::Client({.while_waiting = wait})
        .complete_upload(upload_, parts_, if_absent, if_etag);
  }

  const std::int64_t max_parts_;
  BucketJoiner joiner_{destination_, area_, attempt_};
  std::map<std::size_t, Part> ranges_;  // in the attempt; guarded by `mutex_`
  std::once_flag has_found_kept_;
  std::optional<objects::Object> kept_from_;
  objects::Upload upload_;
  std::vector<objects::Part> parts_;
  std::vector<objects::Upload> earlier_;
};

}  // namespace

std::unique_ptr<Draft> make_file_draft(const Destination& destination, std::string area,
                                       std::string attempt, std::int64_t max_parts) {
  return std::make_unique<FileDraft>(destination, std::move(area), std::move(attempt), max_parts);
}

std::string note_of(const objects::Object& file) {
  return objects::send_one({"HEAD", file.url}, {}).header(note_header);
}

bool is_intact(const Destination& destination, const objects::Object& file, Scrutiny scrutiny) {
  const std::string label = label_of(file);
  if (label.empty()) return false;
  if (label == label_for(destination, md5_in_etag(file.etag))) return true;
  // It has been sent again with its metadata, or else the server's ETags are no hashes.
  if (may_go_by_times(scrutiny, file.bytes, 1)) return true;
  std::mutex mutex;
  std::map<std::size_t, Hash> hashes;
  const std::int64_t step = part_bytes_for(destination, file.bytes, max_upload_parts);
  for_each_part(file.bytes, step, [&](std::size_t index, std::int64_t offset) {
    const auto part = read_excerpt(file.url, offset, step);
    const Hash hash = md5_of(part.value_or(Excerpt()).bytes);
    destination.count_progress();
    const std::lock_guard lock(mutex);
    hashes[index] = hash;
  });
  return label == label_for(destination, md5_of_parts(hashes));
}

}  // namespace bw::io
