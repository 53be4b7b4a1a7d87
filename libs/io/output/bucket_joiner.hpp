#pragma once

// Has an object store join small slices of objects, so that no machine fetches them.
//
// Only the last part of an upload may have less than 5 MiB. So the slices are added one at a time
// to 5 MiB of padding, each in an upload of its own, and a last copy leaves the padding out.

#include <mutex>

#include "io/output/destination.hpp"
#include "objects/client.hpp"

namespace bw::io {

class BucketJoiner {
 public:
  // `area` and `attempt` are URLs that end in a slash. All that it makes lies in the attempt.
  BucketJoiner(const Destination& destination, std::string area, std::string attempt)
      : destination_(destination), area_(std::move(area)), attempt_(std::move(attempt)) {}

  // Gives nothing unless the store's ETags confirm every staged part. Threads may call it at once,
  // and each needs one connection.
  std::optional<Part> join(std::span<const Slice> slices);
  // The same for a range of any object.
  std::optional<Part> copy(const objects::Object& object, std::int64_t offset,
                           std::int64_t size) const;

 private:
  // A range of an object, or else some bytes.
  struct Source {
    objects::Object object;
    std::int64_t offset = 0;
    std::int64_t size = 0;
    std::string bytes{};
  };

  std::optional<std::vector<Source>> sources_of(std::span<const Slice> slices) const;
  Source padding();
  // Makes a new object. The hash is that of its last part.
  std::pair<objects::Object, Hash> upload(std::span<const Source> parts) const;

  const Destination& destination_;
  const objects::Client client_;
  const std::string area_;
  const std::string attempt_;
  std::mutex mutex_;
  objects::Object padding_;  // guarded by `mutex_`
};

}  // namespace bw::io
