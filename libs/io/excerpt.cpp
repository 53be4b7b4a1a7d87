#include <fcntl.h>
#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <blockwork/io/excerpt.hpp>

#include "io/output/files.hpp"
#include "objects/client.hpp"
#include "objects/text.hpp"

namespace bw {
namespace {

std::optional<Excerpt> read_object(const std::string& url, std::uint64_t offset,
                                   std::uint64_t max_bytes) {
  const std::string range = fmt::format("bytes={}-{}", offset, offset + max_bytes - 1);
  const objects::Reply reply = objects::send_one({"GET", url, {}, {{"range", range}}}, {});
  if (reply.status == 206) {
    const objects::Object object = objects::object_in(reply, url);
    return Excerpt{Bytes::copy_of(reply.body), object.bytes, object.etag};
  }
  if (reply.status != 404 && reply.status != 416) objects::refuse(url, reply);
  const std::optional<objects::Object> object = objects::Client().head(url);
  return object ? std::optional(Excerpt{{}, object->bytes, object->etag}) : std::nullopt;
}

}  // namespace

std::optional<Excerpt> read_excerpt(const std::string& path, std::uint64_t offset,
                                    std::uint64_t max_bytes) {
  if (objects::is_url(path)) return read_object(path, offset, max_bytes);
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return std::nullopt;
  const off_t size = file ? ::lseek(file.get(), 0, SEEK_END) : 0;
  if (auto bytes = io::read_from(file, offset, std::min<std::uint64_t>(max_bytes, size))) {
    return Excerpt{std::move(*bytes), size};
  }
  throw BadInput(fmt::format("{}: cannot be read: {}", path, std::strerror(errno)));
}

std::optional<std::int64_t> least_age_seconds(const std::vector<std::string>& urls) {
  const std::vector<objects::Object> found = objects::Client().head_all(urls);
  if (found.empty()) return std::nullopt;
  const auto [oldest, newest] = std::ranges::minmax(found, {}, &objects::Object::modified_s);
  const std::int64_t now_s =
      objects::parse_time(objects::send_one({"HEAD", newest.url}, {}).header("date"));
  if (oldest.modified_s <= 0 || now_s <= 0) return std::nullopt;
  return now_s - newest.modified_s - 1;  // Both are rounded down.
}

}  // namespace bw
