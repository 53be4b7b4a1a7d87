#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>

namespace census {

// Tells whether a file is still the one that was inspected. The library checks only during `load`,
// and the census reads its mappings after that.
struct FileStamp {
  std::int64_t bytes = 0;
  std::int64_t modified_ns = 0;

  static FileStamp of(const std::string& path);  // throws bw::BadInput
  friend bool operator==(const FileStamp&, const FileStamp&) = default;
};

// Stretches of files, seen in the system's page cache without a copy. Blocks that lie side by side
// want the same stretches, so the latest stay mapped.
class Mappings {
 public:
  // Reads the stretch in. `used_bytes` is how much of it the caller wants. Throws bw::BadInput.
  std::shared_ptr<const std::byte> map(const std::string& path, std::int64_t offset,
                                       std::int64_t bytes, std::int64_t used_bytes);

 private:
  struct Stretch {
    std::int64_t offset;
    std::int64_t bytes;
    std::string path;
    auto operator<=>(const Stretch&) const = default;
  };

  std::map<Stretch, std::shared_ptr<const std::byte>> mapped_;
  std::deque<Stretch> oldest_first_;
  std::int64_t mapped_bytes_ = 0;
  std::int64_t used_bytes_ = 0;
};

}  // namespace census
