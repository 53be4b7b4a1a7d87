// A single file in an object store. Its seal is in its metadata, which is given when the upload
// begins. So its ranges are first gathered in the attempt, and the store copies them at the end.
// But a Parquet table has its seal inside, and its ranges go straight into the upload.

#include <fcntl.h>
#include <fmt/format.h>

#include <blockwork/detail/piece_lost.hpp>

#include "base/arithmetic.hpp"
#include "base/threads.hpp"
#include "io/output/bucket_draft.hpp"
#include "io/output/bucket_late_pieces.hpp"
#include "io/output/files.hpp"
#include "io/output/parquet/inner_seal.hpp"
#include "io/output/piece.hpp"
#include "io/output/seal.hpp"
#include "objects/text.hpp"

namespace bw::io {
namespace {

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
  in_parallel(std::max<std::int64_t>(1, divide_up(size, step)), parts_in_memory(step),
              [&](std::size_t index) { visit(index, static_cast<std::int64_t>(index) * step); });
}

// S3's ETag for an upload is the MD5 of its parts' MD5s. So the listed ETag mostly confirms a seal.
std::string label_for(const Destination& destination, Hash md5_of_parts) {
  return in_hex(seal_of(destination, {{"", md5_of_parts}}));
}

std::string label_of(const objects::Object& file) {
  return objects::send_one({"HEAD", file.url}, {}).header(label_header);
}

bool etag_confirms_seal(const Destination& destination, const objects::Object& file) {
  if (destination.format() == Format::parquet)
    return parquet::etag_confirms_inner_seal(destination, file);
  return label_of(file) == label_for(destination, md5_in_etag(file.etag));
}

class FileDraft final : public BucketDraft {
 public:
  FileDraft(const Destination& destination, std::string area, std::string attempt,
            std::int64_t max_parts)
      : BucketDraft(destination, std::move(area), std::move(attempt)), max_parts_(max_parts) {}

  // Nobody knows how long a Parquet file will be. After 46 GB its parts double with every 500, so
  // that they can come to 4 TB, unless the store has refused that.
  std::int64_t bytes_of_range(std::int64_t index) const override {
    constexpr std::int64_t steps = 20;
    constexpr std::int64_t doublings = 9;
    if (!has_footer_) return range_bytes;
    if (index >= max_parts_) destination_.fail("it would be too large for one object");
    if (equal_part_bytes_ > 0) return equal_part_bytes_;
    return range_bytes << std::max<std::int64_t>(
               0, index * steps / max_parts_ + 1 + doublings - steps);
  }

  void put_range(std::int64_t index, const Part& part) override {
    if (has_footer_) {
      const Bytes bytes = read_part(destination_, part);
      put_in_upload(index, [&](int number) { return store_part(upload_, number, bytes); });
    } else {
      note_range(index, gather(part));
    }
  }

  bool join_range(std::int64_t index, std::span<const Slice> slices) override {
    return make_range(index, by_errand(slices));
  }

  // The copy's ETag stands for its bytes, which it does if the earlier file's confirms its seal.
  bool keep_range(std::int64_t index, std::int64_t offset) override {
    asking_the_store(destination_, [&] {
      std::call_once(has_found_kept_, [&] {
        const std::optional<objects::Object> file = client_.head(destination_.path());
        if (file && etag_confirms_seal(destination_, *file)) kept_from_ = file;
      });
    });
    const auto copy = [&](const objects::Upload& upload, int number) -> std::optional<StoredPart> {
      const std::int64_t size = bytes_of_range(index);
      const objects::Part part = client_.copy_part(upload, number, *kept_from_, offset, size);
      if (md5_in_etag(part.etag) == Hash()) return std::nullopt;
      return StoredPart{part, static_cast<std::uint64_t>(size), md5_in_etag(part.etag)};
    };
    return kept_from_ && make_range(index, copy);
  }

  void expect_footer() override {
    constexpr std::int64_t max_part_bytes = std::int64_t{4} << 30;
    has_footer_ = true;
    const auto note = asking_the_store(destination_, [&] { return client_.get(note_of_parts()); });
    if (!note) return;
    equal_part_bytes_ =
        std::clamp(objects::parse_integer(note->bytes), range_bytes, max_part_bytes);
  }

  void put_footer(const Bytes& rest_of_rows, const Bytes& footer) override {
    BW_REQUIRE(std::ranges::count(stored_, 0, &StoredPart::size) == 0);
    const Bytes last = parquet::sealed_last_part(destination_, stored_, rest_of_rows, footer);
    destination_.add_draft(in_hex(parquet::seal_in_last_part(last, footer)));
    const std::uint64_t previous_bytes = stored_.empty() ? 0 : stored_.back().size;
    for (const Bytes& part : parquet::cut_last_part(last, previous_bytes))
      put_range(std::ssize(stored_), {part});
  }

 private:
  using MakePart = std::function<std::optional<StoredPart>(const objects::Upload&, int number)>;

  MakePart by_errand(std::span<const Slice> slices) const {
    return [this, slices](const objects::Upload& upload, int number) {
      return store_part_by_errand(destination_, upload, number, slices);
    };
  }

  bool make_range(std::int64_t index, const MakePart& make) {
    if (has_footer_) return put_in_upload(index, [&](int number) { return make(upload_, number); });
    const std::optional<Part> made = gather_by_upload(make);
    if (made) note_range(index, *made);
    return made.has_value();
  }

  void note_range(std::int64_t index, Part gathered) {
    const std::lock_guard lock(mutex_);
    ranges_[index] = std::move(gathered);
  }

  // Fencing aborts an attempt's uploads, which is then the cause of a refusal.
  void use_upload(const std::function<void()>& use) const {
    asking_the_store(destination_, [&] {
      try {
        use();
      } catch (const objects::Refused& refusal) {
        check_alive();
        if (refusal.code != "NoSuchUpload") throw;
        destination_.fail(
            "another job, or a rule of the bucket, has aborted its upload; to write it again: "
            "blockwork resume");
      }
    });
  }

  bool put_in_upload(std::size_t index,
                     const std::function<std::optional<StoredPart>(int number)>& make) {
    std::optional<StoredPart> made;
    use_upload([&] {
      if (const std::lock_guard lock(mutex_); !has_upload_) begin_upload({});
      made = make(static_cast<int>(index + 1));
    });
    if (!made) return false;
    const std::lock_guard lock(mutex_);
    stored_.resize(std::max(stored_.size(), index + 1));
    stored_[index] = std::move(*made);
    return true;
  }

  // Unlike a plain object, a part leaves nothing behind if it comes after the job's end.
  std::optional<Part> gather_by_upload(const MakePart& make) const {
    std::optional<Part> gathered;
    use_upload([&] {
      const objects::Upload upload = client_.begin_upload(attempt_ + random_word());
      const std::optional<StoredPart> made = make(upload, 1);
      if (!made) return client_.abort_upload(upload);
      client_.complete_upload(upload, {&made->part, 1});
      gathered = {{}, upload.url.substr(area_.size()), 0, made->size, made->md5};
    });
    return gathered;
  }

  void send(const fs::path& local) override {
    const auto size = static_cast<std::int64_t>(OpenFile(destination_, local, O_RDONLY).size());
    const std::int64_t step = part_bytes_for(destination_, size, max_parts_);
    for_each_part(size, step, [&](std::size_t index, std::int64_t offset) {
      put_range(static_cast<std::int64_t>(index), {read_range(destination_, local, offset, step)});
    });
  }

  // The store cannot make one part of several objects. What no other machine joins, this one does.
  void join_ranges() {
    const auto size = (std::ssize(ranges_) - 1) * range_bytes +
                      static_cast<std::int64_t>(ranges_.rbegin()->second.size);
    const std::int64_t step = part_bytes_for(destination_, size, max_parts_);
    std::vector<std::vector<Slice>> parts(divide_up(size, step));
    std::vector<std::string> urls;
    for (const auto& [index, range] : std::exchange(ranges_, {})) {
      parts[index * range_bytes / step].push_back({range, 0, range.size});
      urls.push_back(area_ + range.file);
    }
    std::vector<char> is_joined(parts.size());
    in_parallel(parts.size(), 2 * requests_at_once, [&](std::int64_t i) {
      is_joined[i] = destination_.runners().are_there() && join_range(i, parts[i]) ? 1 : 0;
    });
    in_parallel(parts.size(), parts_in_memory(step), [&](std::int64_t i) {
      if (is_joined[i] == 0) put_range(i, {read_gathered(parts[i])});
    });
    remove_all(urls);
  }

  // Fencing removes what has been gathered, and then no piece is lost.
  Bytes read_gathered(std::span<const Slice> ranges) const try {
    return read_slices(destination_, ranges);
  } catch (const detail::PieceLost&) {
    check_alive();
    throw;
  }

  void prepare() override {
    if (has_footer_) {
      replacement_.check();
      parts_.clear();
      for (const StoredPart& stored : stored_) parts_.push_back(stored.part);
      return keep_earlier_if_need_be();
    }
    if (ranges_.empty() || ranges_.rbegin()->first != ranges_.size() - 1) {
      destination_.fail("some of its rows are missing");
    }
    if (std::ssize(ranges_) > max_parts_) join_ranges();
    make_upload();
  }

  void make_upload() {
    std::vector<Hash> hashes;
    for (const auto& [index, range] : ranges_) hashes.push_back(range.hash);
    const std::string label = label_for(destination_, md5_of_parts(hashes));
    objects::Headers headers{{label_header, label}};
    std::string note = destination_.succession().note;
    if (destination_.format() != Format::csv || note.size() > max_note_bytes) note.clear();
    if (!note.empty()) headers.insert(headers.end(), {note_header, note});
    destination_.add_draft(edition_id(destination_, label, note));
    replacement_.check();
    begin_upload(std::move(headers));
    parts_.resize(ranges_.size());
    in_parallel(parts_.size(), requests_at_once, [&](std::size_t i) { add_to_upload(i); });
    keep_earlier_if_need_be();
    check_alive();
  }

  // The other uploads to this key are of jobs that were abandoned, or of requests whose replies
  // were lost. They are listed before the attempt is found alive, to spare those of a later job.
  void begin_upload(objects::Headers headers) {
    headers.insert(header_of_area(destination_));
    upload_ = client_.begin_upload(destination_.path(), headers);
    client_.put(fmt::format("{}{}{}", attempt_, upload_prefix, random_word()), upload_.id);
    earlier_ = client_.list_uploads(destination_.path());
    check_alive();
    has_upload_ = true;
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
      const Bytes checked = read_gathered(std::array{Slice{range, 0, range.size}});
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
      if (found == refused) return join_parts_without_condition();
      try {
        if (auto etag = join_parts(found.empty(), found)) return *etag;
      } catch (const objects::Refused& refusal) {
        if (refusal.status >= 500 && refusal.status != 501) throw;
        if (refusal.code == "ConditionalRequestConflict") {  // S3 then wants a new upload.
          if (has_footer_) break;
          make_upload();
          continue;
        }
      }
      refused = found;
    }
    destination_.fail("other jobs keep replacing it; to write it again: blockwork resume");
  }

  // Some stores, such as R2, say only now that all parts must have one size. The file's length is
  // known by then, so a note tells the job's next writer which size will do.
  std::string join_parts_without_condition() const try {
    return join_parts(false, "").value_or("");
  } catch (const objects::Refused& refusal) {
    const auto has_grown = [&](const StoredPart& part) { return part.size > stored_[0].size; };
    if (refusal.status != 400 || std::ranges::none_of(stored_, has_grown)) throw;
    std::int64_t size = 0;
    for (const StoredPart& part : stored_) size += static_cast<std::int64_t>(part.size);
    // Another writer may join the rows into other groups, which changes the length a little.
    const std::int64_t bytes = part_bytes_for(destination_, size + size / 8, max_parts_);
    client_.put(note_of_parts(), std::to_string(bytes));
    destination_.fail(
        "the store refuses parts of several sizes; to write it again in parts of one size: "
        "blockwork resume");
  }

  std::string note_of_parts() const { return area_ + "markers/size-of-parts"; }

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
  bool has_footer_ = false;
  std::int64_t equal_part_bytes_ = 0;   // if an earlier writer has left a note
  bool has_upload_ = false;             // guarded by `mutex_`
  std::vector<StoredPart> stored_;      // if it has a footer; guarded by `mutex_`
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

std::string sealed_as(const Destination& destination, const objects::Object& file) {
  const objects::Reply reply = objects::send_one({"HEAD", file.url}, {});
  const std::string label = reply.header(label_header);
  if (!label.empty() || destination.format() != Format::parquet)
    return edition_id(destination, label, reply.header(note_header));
  const std::optional<Hash> seal = parquet::inner_seal_of(file);
  return seal ? in_hex(*seal) : "";
}

bool is_intact(const Destination& destination, const objects::Object& file, Scrutiny scrutiny) {
  const std::string label = label_of(file);
  if (label.empty()) {
    return destination.format() == Format::parquet &&
           parquet::matches_inner_seal(destination, file, scrutiny);
  }
  if (label == label_for(destination, md5_in_etag(file.etag))) return true;
  // It has been sent again with its metadata, or else the server's ETags are no hashes.
  if (may_go_by_times(scrutiny, file.bytes, 1)) return true;
  const std::int64_t step = part_bytes_for(destination, file.bytes, max_upload_parts);
  std::vector<Hash> hashes(std::max<std::int64_t>(1, divide_up(file.bytes, step)));
  for_each_part(file.bytes, step, [&](std::size_t index, std::int64_t offset) {
    hashes[index] = md5_of(read_excerpt(file.url, offset, step).value_or(Excerpt()).bytes);
    destination.count_progress();
  });
  return label == label_for(destination, md5_of_parts(hashes));
}

}  // namespace bw::io
