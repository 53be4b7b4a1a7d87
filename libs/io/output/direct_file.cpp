#include "io/output/direct_file.hpp"

#include <fcntl.h>
#include <unistd.h>

namespace bw::io {

std::span<char> align_for_direct(std::span<char> room, std::uint64_t offset, std::size_t size) {
  return room.subspan((offset - reinterpret_cast<std::uintptr_t>(room.data())) % page_bytes, size);
}

// A direct write that fails is repeated in the ordinary way, which reports a lasting error.
void DirectFile::write(std::uint64_t offset, std::string_view data) const {
  const std::size_t head = std::min<std::size_t>(-offset % page_bytes, data.size());
  const std::size_t pages = (data.size() - head) / page_bytes * page_bytes;
  const std::lock_guard lock(mutex_);
  const int fd = file_.fd();
  ssize_t written = 0;
  if (pages > 0 && ::fcntl(fd, F_SETFL, O_DIRECT) == 0) {
    written = ::pwrite(fd, data.data() + head, pages, static_cast<off_t>(offset + head));
    ::fcntl(fd, F_SETFL, 0);
  }
  const std::size_t done = head + std::max<ssize_t>(written, 0);
  file_.write(offset, data.substr(0, head));
  file_.write(offset + done, data.substr(done));
}

}  // namespace bw::io
