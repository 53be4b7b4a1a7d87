#include "io/output/bucket_draft.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <mutex>

#include "base/arithmetic.hpp"
#include "base/held_folder.hpp"
#include "base/threads.hpp"
#include "io/output/bucket.hpp"
#include "io/output/files.hpp"
#include "io/output/piece.hpp"
#include "io/output/replacing.hpp"

namespace bw::io {
namespace {

constexpr std::int64_t max_upload_parts = 10'000;

class BucketDraft : public Draft {
 public:
  BucketDraft(const Destination& destination, std::string area, std::string attempt)
      : destination_(destination), area_(std::move(area)), attempt_(std::move(attempt)) {}

  ~BucketDraft() override {
    if (!local_.empty()) {
      remove_tree(local_);
      ::rmdir(local_folder_.c_str());
    }
    try {
      empty_attempt(destination_, attempt_);
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): fencing will try again
    }
  }

  // The output is made on this machine's disk, and sent when it is published.
  const fs::path& path() final {
    if (!local_.empty()) return local_;
    std::error_code error;
    std::string folder = fs::temp_directory_path(error) / "blockwork-output-XXXXXX";
    destination_.check(!error && ::mkdtemp(folder.data()) != nullptr);
    local_folder_ = folder;
    held_ = HeldFolder::temporary(folder,
                                  Ownership::in(local_folder_.parent_path()).value_or(Ownership()));
    return local_ = through_held(local_folder_ / "output.part");
  }

  void publish() final {
    asking_the_store(destination_, [&] {
      if (!local_.empty()) send(local_);
      if (const std::string objection = objection_to_replacing(destination_); !objection.empty()) {
        destination_.fail(objection);
      }
      check_alive();
      destination_.set_stamp(take_name());
    });
  }

 protected:
  virtual void send(const fs::path& local) = 0;
  virtual std::string take_name() = 0;  // returns the stamp

  void check_alive() const {
    if (!client_.head(attempt_ + alive_name)) destination_.fail("another machine has taken over");
  }

  // Has the server copy a staged part, and returns whether the copy is known to be right. If not,
  // the part is damaged, or else the server's ETags are no hashes, as when it encrypts.
  bool copy_checked(const Part& part, const std::function<std::string(const std::string&)>& copy) {
    try {
      return is_etag_of(copy(area_ + part.file), part.hash);
    } catch (const objects::Refused& refusal) {
      if (refusal.code == "NoSuchKey") fail_for_bad_part(destination_, part, 0);
      throw;
    }
  }

  const Destination& destination_;
  const objects::Client client_;
  const std::string area_;
  const std::string attempt_;
  std::mutex mutex_;

 private:
  fs::path local_folder_;
  HeldFolder held_;
  fs::path local_;
};

class FileDraft final : public BucketDraft {
 public:
  using BucketDraft::BucketDraft;

  void put_range(std::int64_t index, const Part& part) override {
    if (index >= max_upload_parts) {
      destination_.fail(fmt::format("a CSV in an object store can have {} GB at most; write Zarr",
                                    max_upload_parts * range_bytes / 1'000'000'000));
    }
    asking_the_store(destination_, [&] {
      objects::Part sent{static_cast<int>(index + 1), ""};
      const auto copy = [&](const std::string& from) {
        const auto bytes = static_cast<std::int64_t>(part.size);
        return (sent = client_.copy_part(upload(), sent.number, {from, bytes}, 0, bytes)).etag;
      };
      if (part.file.empty() || !copy_checked(part, copy)) {
        sent = client_.put_part(upload(), sent.number, read_part(destination_, part).text());
      }
      const std::lock_guard lock(mutex_);
      parts_.push_back(std::move(sent));
    });
  }

 private:
  objects::Upload upload() {
    const std::lock_guard lock(mutex_);
    if (upload_) return *upload_;
    const objects::Upload begun = client_.begin_upload(destination_.path(), {{label_header, "1"}});
    client_.put(fmt::format("{}{}{}", attempt_, upload_prefix, random_word()), begun.id);
    return upload_.emplace(begun);
  }

  void send(const fs::path& local) override {
    const auto size = static_cast<std::int64_t>(OpenFile(destination_, local, O_RDONLY).size());
    const std::int64_t step = std::max(range_bytes, divide_up(size, max_upload_parts));
    constexpr std::int64_t max_buffered_bytes = 128 << 20;
    in_parallel(std::max<std::int64_t>(1, divide_up(size, step)),
                std::max<std::int64_t>(2, max_buffered_bytes / step), [&](std::size_t index) {
                  put_range(static_cast<std::int64_t>(index),
                            {read_range(destination_, local, index * step, step)});
                });
  }

  // The other uploads to this key are of jobs that were abandoned, or of requests whose replies
  // were lost. They are listed first, so that those of a later job are spared.
  std::string take_name() override {
    const std::vector<objects::Upload> earlier = client_.list_uploads(destination_.path());
    const objects::Upload own = upload();
    std::ranges::sort(parts_, {}, &objects::Part::number);
    std::string etag = join_parts(own);
    for (const objects::Upload& one : earlier) {
      if (one.url == own.url && one.id != own.id) client_.abort_upload(one);
    }
    return etag;
  }

  // A store may copy all the bytes again before it replies. A successor would wait as long, so for
  // a second with each part the wait counts as progress, and the writer keeps its role.
  std::string join_parts(const objects::Upload& own) const {
    using Clock = std::chrono::steady_clock;
    const auto wait = [this, until = Clock::now() + std::chrono::seconds(parts_.size())] {
      if (Clock::now() < until) destination_.count_progress();
    };
    return objects::Client({.while_waiting = wait}).complete_upload(own, parts_).value_or("");
  }

  std::optional<objects::Upload> upload_;  // guarded by `mutex_`, as is the next
  std::vector<objects::Part> parts_;
};

class StoreDraft final : public BucketDraft {
 public:
  using BucketDraft::BucketDraft;

  void put(const std::string& key, const Part& part) override {
    Part staged = part.file.empty() ? stage(part.bytes) : part;
    const std::lock_guard lock(mutex_);
    files_.emplace(destination_.path() + "/" + key, std::move(staged));
  }

 private:
  using File = std::pair<std::string, Part>;

  Part stage(const Bytes& contents) const {
    const std::string url = attempt_ + random_word();
    asking_the_store(destination_, [&] { client_.put(url, contents.text()); });
    return {{}, url.substr(area_.size()), 0, contents.size(), md5_of(contents)};
  }

  void send(const fs::path& local) override {
    for (const auto& entry : fs::recursive_directory_iterator(local)) {
      if (entry.is_directory()) continue;
      put(entry.path().lexically_relative(local),
          {read_range(destination_, entry, 0, entry.file_size())});
    }
  }

  std::string take_name() override {
    check_staged_files();
    const std::string claim = claim_url(destination_);
    if (!client_.put_if_absent(claim, claim_text(destination_))) {
      const std::optional<objects::Contents> there = client_.get(claim);
      if (!there || there->bytes != claim_text(destination_)) destination_.fail(claimed_by_another);
    }
    close_earlier_store();
    const std::string root = destination_.path() + "/zarr.json";
    std::vector<File> chunks;
    std::vector<File> arrays;
    for (const auto& file : files_) {
      if (file.first != root) (is_metadata(file.first) ? arrays : chunks).emplace_back(file);
    }
    copy_all(chunks);
    copy_all(arrays);
    copy_all({{root, files_.at(root)}});
    std::string stamp = stamp_of_store(destination_);
    check_alive();
    client_.remove(claim);
    return stamp;
  }

  static bool is_metadata(const std::string& url) { return url.ends_with("/zarr.json"); }

  // One listing shows a missing or damaged piece, while an earlier store is still whole.
  void check_staged_files() const {
    std::map<std::string, std::string> etags;
    for (auto& object : client_.list(area_).objects) etags[object.url] = std::move(object.etag);
    std::vector<const Part*> in_doubt;
    for (const auto& [url, part] : files_) {
      if (!is_etag_of(etags[area_ + part.file], part.hash)) in_doubt.push_back(&part);
    }
    in_parallel(in_doubt.size(), requests_at_once,
                [&](std::size_t i) { read_part(destination_, *in_doubt[i]); });
  }

  // A delete cannot be fenced, so nothing that this store needs is ever deleted. The earlier
  // store's metadata is overwritten with a text that no reader takes for any.
  void close_earlier_store() {
    std::vector<std::string> earlier = urls_under(destination_.path() + "/");
    std::erase(earlier, claim_url(destination_));
    if (earlier.empty()) return;
    const Part note = stage(Bytes::copy_of(claim_text(destination_)));
    check_alive();
    std::vector<File> metadata;
    for (const std::string& url : earlier) {
      if (is_metadata(url)) metadata.emplace_back(url, note);
    }
    copy_all(metadata);
    std::erase_if(earlier, [&](const std::string& url) { return files_.contains(url); });
    for (std::size_t first = 0; first < earlier.size(); first += requests_at_once) {
      check_alive();
      const std::size_t count = std::min(requests_at_once, earlier.size() - first);
      remove_all(std::span(earlier).subspan(first, count));
    }
  }

  void copy_all(const std::vector<File>& files) {
    in_parallel(files.size(), requests_at_once, [&](std::size_t i) {
      const std::string& url = files[i].first;
      const auto copy = [&](const std::string& from) { return client_.copy(from, url); };
      if (!copy_checked(files[i].second, copy) &&
          md5_of(read_excerpt(url, 0, files[i].second.size + 1).value_or(Excerpt()).bytes) !=
              files[i].second.hash) {
        fail_for_bad_part(destination_, files[i].second, 1);
      }
      destination_.count_progress();
    });
  }

  std::map<std::string, Part> files_;  // by their URLs in the store; guarded by `mutex_`
};

}  // namespace

std::unique_ptr<Draft> make_bucket_draft(const Destination& destination, std::string area,
                                         std::string attempt) {
  if (destination.format() == Format::zarr) {
    return std::make_unique<StoreDraft>(destination, std::move(area), std::move(attempt));
  }
  return std::make_unique<FileDraft>(destination, std::move(area), std::move(attempt));
}

}  // namespace bw::io
