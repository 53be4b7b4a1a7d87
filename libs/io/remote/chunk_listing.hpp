#pragma once

#include <optional>

#include "io/file_index.hpp"

namespace bw::io {

// The objects of a remote Zarr array, as they were before the job began. With their sizes and ETags
// a chunk needs only one request, and only a chunk that is absent from here has the fill value.
class ChunkListing {
 public:
  struct Array {
    const FileIndex* file;
    const Storage* storage;
  };

  // Lists them, once for all the machines of a job and once for each opening, and keeps the
  // listings for this process and those that it forks. The job lists them again before its output.
  static Rereadable watch(std::span<const Array> arrays);

  // Null if the array has not been listed since that opening.
  static std::shared_ptr<const ChunkListing> of(const std::string& directory,
                                                std::uint64_t opening);

  std::optional<FileVersion> find(std::string_view key) const;

  struct Entry {
    std::string key;  // beneath the array's directory
    std::int64_t bytes = 0;
    std::string etag;
    friend auto operator<=>(const Entry&, const Entry&) = default;
  };

  // What one task lists: the keys after one and up to another. A web server cannot list, so there
  // it names the keys to ask about.
  struct Span {
    std::string directory;
    std::string after{};
    std::string last{};
    std::vector<std::string> keys{};
  };

 private:
  void check_unchanged() const;

  std::uint64_t opening_ = 0;
  std::vector<Span> spans_;
  std::vector<Entry> entries_;  // by rising key
};

}  // namespace bw::io
