#pragma once

// How an output takes its name in an object store, which has no rename.
//
// A writer first gathers all of the output's parts in its attempt. Whatever it then puts under the
// output's name is a copy of one of those, which the server makes. Fencing removes them, and so a
// request that arrives late finds nothing to copy.
//
// A single file is a multipart upload, and appears when that is completed. For a Zarr store, see
// store_draft.cpp.

#include <mutex>

#include "base/held_folder.hpp"
#include "io/output/bucket.hpp"
#include "io/output/bucket_loan.hpp"
#include "io/output/replacing.hpp"

namespace bw::io {

inline constexpr std::int64_t max_upload_parts = 10'000;  // that S3 takes

// `area` and `attempt` are URLs that end in a slash.
std::unique_ptr<Draft> make_file_draft(const Destination& destination, std::string area,
                                       std::string attempt,
                                       std::int64_t max_parts = max_upload_parts);
std::unique_ptr<Draft> make_store_draft(const Destination& destination, std::string area,
                                        std::string attempt);

// Whether a single file is still what a job wrote.
bool is_intact(const Destination& destination, const objects::Object& file, Scrutiny scrutiny);

std::string sealed_as(const Destination& destination, const objects::Object& file);  // see Occupant

// What the two kinds of draft have in common.
class BucketDraft : public Draft {
 public:
  BucketDraft(const Destination& destination, std::string area, std::string attempt)
      : destination_(destination), area_(std::move(area)), attempt_(std::move(attempt)) {}
  ~BucketDraft() override;

  const fs::path& path() final;  // on this machine's disk. It is sent when it is sealed.
  void seal() final;
  void publish() final;

 protected:
  virtual void send(const fs::path& local) = 0;
  // Does all that leaves the earlier output as it is. It checks the replacement once it has given
  // the destination the draft's edition.
  virtual void prepare() = 0;
  virtual std::string take_name() = 0;  // returns the stamp

  // Puts a part into the attempt, and checks it. Threads may call it at once. A part that
  // is not staged gets the metadata in `headers`.
  Part gather(const Part& part, const objects::Headers& headers = {}) const;
  // Call it after the last gather(), and before any copy of those parts. Whoever fences the attempt
  // later then finds them all.
  void check_alive() const;
  // Throws unless the object with this URL and ETag is a true copy of the part.
  void check_copy(const std::string& url, const std::string& etag, const Part& part) const;
  // The server's ETag for the copy that `copy` asks it to make of the part's URL.
  std::string copy_of(const Part& part,
                      const std::function<std::string(const std::string&)>& copy) const;

  const Destination& destination_;
  const objects::Client client_;
  const std::string area_;
  const std::string attempt_;
  Replacement replacement_{destination_};
  KeptCopy kept_{destination_};  // if the replacement must keep the earlier output
  std::mutex mutex_;

 private:
  fs::path local_folder_;
  HeldFolder held_;
  fs::path local_;
  bool is_sealed_ = false;
};
std::string note_of(const objects::Object& file);  // of a CSV; see succession.hpp

}  // namespace bw::io
