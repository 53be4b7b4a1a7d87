#include "io/output/direct_file.hpp"

#include <fcntl.h>
#include <unistd.h>

namespace bw::io {

std::span<char> align_for_direct(std::span<char> room, std::uint64_t offset, std::size_t size) {
  return room.subspan((offset - reinterpret_cast<std::uintptr_t>(room.data())) % page_bytes, size);
}

DirectFile::DirectFile(const OpenFile& file, const fs::path& path)
    : file_(file), fd_(::open(path.c_str(), O_WRONLY | O_DIRECT | O_CLOEXEC)) {}

// A direct write that fails is repeated in the ordinary way, which reports a lasting error.
void DirectFile::write(std::uint64_t offset, std::string_view data) const {
  const std::size_t head = std::min<std::size_t>(-offset % page_bytes, data.size());
  const std::size_t pages = (data.size() - head) / page_bytes * page_bytes;
  const std::lock_guard lock(mutex_);
  const ssize_t written =
      !fd_ ? 0 : ::pwrite(fd_.get(), data.data() + head, pages, static_cast<off_t>(offset + head));
  const std::size_t done = head + std::max<ssize_t>(written, 0);
  file_.write(offset, data.substr(0, head));
  file_.write(offset + done, data.substr(done));
}

}  // namespace bw::io
