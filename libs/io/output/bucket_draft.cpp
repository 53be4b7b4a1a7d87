#include "io/output/bucket_draft.hpp"

#include <unistd.h>

#include "io/output/files.hpp"
#include "io/output/piece.hpp"

namespace bw::io {

BucketDraft::~BucketDraft() {
  if (!local_.empty()) {
    remove_tree(destination_, local_);
    ::rmdir(local_folder_.c_str());
  }
  try {
    empty_attempt(destination_, attempt_);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): fencing will try again
  }
}

const fs::path& BucketDraft::path() {
  if (!local_.empty()) return local_;
  std::error_code error;
  std::string folder = fs::temp_directory_path(error) / "blockwork-output-XXXXXX";
  destination_.check(!error && ::mkdtemp(folder.data()) != nullptr);
  local_folder_ = folder;
  held_ = HeldFolder::temporary(folder,
                                Ownership::in(local_folder_.parent_path()).value_or(Ownership()));
  return local_ = through_held(local_folder_ / "output.part");
}

void BucketDraft::seal() {
  asking_the_store(destination_, [&] {
    check_alive();
    if (is_sealed_) return replacement_.check();
    replacement_.check_contents();
    if (!local_.empty()) send(local_);
    prepare();
    is_sealed_ = true;
  });
}

void BucketDraft::publish() {
  seal();
  asking_the_store(destination_, [&] { destination_.set_stamp(take_name()); });
  if (replacement_.is_lent()) end_loan_in_bucket(destination_);
}

Part BucketDraft::gather(const Part& part, const objects::Headers& headers) const {
  const std::string url = attempt_ + random_word();
  Part gathered{{}, url.substr(area_.size()), 0, part.size, part.hash};
  asking_the_store(destination_, [&] {
    if (part.file.empty()) {
      gathered.size = part.bytes.size();
      gathered.hash = md5_of(part.bytes);
      client_.put(url, part.bytes.text(), headers);
    } else {
      check_copy(url, copy_of(part, [&](auto& from) { return client_.copy(from, url); }), part);
    }
  });
  return gathered;
}

void BucketDraft::check_alive() const {
  if (!client_.head(attempt_ + alive_name)) destination_.fail("another machine has taken over");
}

// If the ETag is another, the part is damaged, or else the server's ETags are no hashes.
void BucketDraft::check_copy(const std::string& url, const std::string& etag,
                             const Part& part) const {
  destination_.count_progress();
  if (md5_in_etag(etag) == part.hash || md5_in_etag(etag) == md5_of_parts({&part.hash, 1})) return;
  const Bytes found = read_excerpt(url, 0, part.size + 1).value_or(Excerpt()).bytes;
  if (md5_of(found) != part.hash) fail_for_bad_part(destination_, part, 1);
}

std::string BucketDraft::copy_of(const Part& part,
                                 const std::function<std::string(const std::string&)>& copy) const {
  try {
    return copy(area_ + part.file);
  } catch (const objects::Refused& refusal) {
    if (refusal.code != "NoSuchKey") throw;
    check_alive();
    fail_for_bad_part(destination_, part, 0);
  }
}

}  // namespace bw::io
