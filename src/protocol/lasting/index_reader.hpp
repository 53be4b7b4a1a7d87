#pragma once

#include <deque>

#include "protocol/context.hpp"

namespace bw {

// Reads indexes from the lasting place, along with all that they lead to. It keeps them until the
// next call, which then reads only those that are new.
class IndexReader {
 public:
  enum class Result : std::uint8_t { whole, unanswered, damaged };  // from the best to the worst
  using Done = std::function<void(Result)>;

  // With `keeps_blobs` off, it keeps of each index only the last blob in each object.
  IndexReader(LastingPlace& place, bool keeps_blobs) : place_(place), keeps_blobs_(keeps_blobs) {}

  // `done` may be called at once, and must not destroy the reader.
  void read(const std::vector<BlobLocation>& roots, Done done);
  bool is_reading() const { return done_ != nullptr; }
  const std::map<BlobLocation, LastingIndex>& indexes() const { return indexes_; }

 private:
  void advance();
  void on_read(const BlobLocation& location, const std::optional<std::vector<Blob>>& blobs);

  LastingPlace& place_;
  const bool keeps_blobs_;
  std::map<BlobLocation, LastingIndex> indexes_;
  std::set<BlobLocation> reached_;
  std::deque<BlobLocation> to_visit_;
  std::size_t reads_ = 0;
  Result result_ = Result::whole;
  Done done_;
  CallbackGuard guard_;
};

}  // namespace bw
