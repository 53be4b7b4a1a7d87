#pragma once

#include <optional>

#include "io/file_index.hpp"

namespace bw::io {

// The files or objects of a Zarr array, as they were before the job began. Only a chunk that is
// absent from here has the fill value, and any other must be the very one that was listed.
class ChunkListing {
 public:
  struct Array {
    const FileIndex* file;
    std::size_t variable;

    const Storage& storage() const { return file->storage[variable]; }
  };

  // Lists them, and keeps the listings for this process and those that it forks. What all machines
  // see is listed once for all. Throws BadInput if a listing lacks the array's own metadata, or has
  // other metadata than was inspected.
  static std::vector<std::shared_ptr<const ChunkListing>> make(std::span<const Array> arrays);

  // Null if the array has not been listed since that opening.
  static std::shared_ptr<const ChunkListing> of(const std::string& directory,
                                                std::uint64_t opening);

  FileStamp stamp() const { return stamp_; }
  bool has(std::string_view key) const { return find(key) != nullptr; }
  // The ETag of an object that it has.
  const std::string& etag_of(std::string_view key) const { return find(key)->version; }

  // Null if the listing lacks it. An object needs no request. Throws BadInput if a local file is
  // not as it was listed.
  std::shared_ptr<const InputFile> open(const std::string& key) const;

  // Lists the array again, and throws BadInput if that gives anything else.
  void check_unchanged() const;

  struct Entry {
    std::string key;  // beneath the array's directory
    std::int64_t bytes = 0;
    std::string version;  // an object's ETag, or some bytes of a hash of a file's stamp
    friend auto operator<=>(const Entry&, const Entry&) = default;
  };

  // What one task lists in a store: the keys after one and up to another. A web server cannot list,
  // so there it names the keys to ask about.
  struct Span {
    std::string directory;
    std::string after{};
    std::string last{};
    std::vector<std::string> keys{};
  };

 private:
  using Listings = std::vector<std::shared_ptr<ChunkListing>>;

  static void list_remote(const Listings& listings, std::uint64_t serial);
  static void list_local(const Listings& listings, std::uint64_t serial);
  const Entry* find(std::string_view key) const;
  bool matches(const Entry* entry, const std::optional<FileStamp>& stamp) const;
  void check_is_of(const Storage& storage) const;

  std::string directory_;
  std::uint64_t opening_ = 0;
  FileStamp stamp_;
  std::vector<Span> spans_;     // of a remote array
  std::vector<Entry> entries_;  // by rising key
};

}  // namespace bw::io
