#pragma once

#include "io/input_file.hpp"
#include "objects/client.hpp"

namespace bw::io {

// One version of an object in a store or on a web server. Every reply must show that version, so a
// read gives bytes of that version or throws. See journal/reading-objects.md.
class RemoteFile final : public InputFile {
 public:
  static constexpr std::int64_t max_first_page_bytes = 256 << 10;

  // It fetches the first page too, which by default is all of a small object.
  static std::shared_ptr<const RemoteFile> open_if_present(
      const std::string& url, std::int64_t first_page_bytes = max_first_page_bytes);

  // If the length of the header is known, the first page ends with it. Should more be needed after
  // all, that costs a request.
  RemoteFile(std::string url, FileVersion version, std::optional<std::int64_t> header_bytes = {})
      : InputFile(std::move(url), std::move(version)), header_bytes_(header_bytes) {}

  // The first page of an object of this size, if nothing is known of its header.
  static std::int64_t usual_first_page_bytes(std::int64_t size);

  // While this lives, the object's first page is all of it, unless that page is known already. So
  // whichever thread reads its header fetches the cells too.
  class Whole {
   public:
    explicit Whole(const RemoteFile& file);
    Whole(const Whole&) = delete;
    ~Whole();

   private:
    std::uint64_t id_;
  };

  bool is_on_shared_file_system() const override { return true; }

  // For InputFile::read_all. Makes one request for each step, many at once.
  static void read_steps(std::span<const Range> steps, const objects::Client::OnRead& on_read,
                         const std::function<void()>& on_progress);

 private:
  // Metadata is fetched in pages, of which the process keeps the latest. The page at the start,
  // which most headers fit in, is longer than the others.
  struct Page {
    std::int64_t offset = 0;
    std::int64_t bytes = 0;
  };
  Page page_at(std::int64_t offset) const;

  void read_cells(std::int64_t offset, Buffers outs) const override;
  void read_metadata(std::int64_t offset, std::span<std::byte> out) const override;
  bool copy_from_known_page(const Range& range) const;
  std::exception_ptr error_of_signature() const;
  std::uint64_t id() const;

  std::optional<std::int64_t> header_bytes_;
};

// Throws BadInput if its server gives nothing to know its version by.
FileVersion version_of(const objects::Object& object);

}  // namespace bw::io
