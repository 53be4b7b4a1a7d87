#include "io/output/bucket_joiner.hpp"

#include "io/output/bucket.hpp"

namespace bw::io {
namespace {

constexpr std::int64_t min_part_bytes = 5 << 20;

}  // namespace

std::optional<Part> BucketJoiner::join(std::span<const Slice> slices) try {
  const std::optional<std::vector<Source>> sources = sources_of(slices);
  if (!sources) return std::nullopt;
  std::vector<Source> parts;  // they end with the `joined` bytes so far
  std::int64_t joined = 0;
  std::vector<std::string> scratch;
  const auto keep_last = [&](std::int64_t bytes) {
    const objects::Object made = upload(parts).first;
    scratch.push_back(made.url);
    parts = {{made, made.bytes - bytes, bytes}};
  };
  if (sources->front().size < min_part_bytes) parts.push_back(padding());
  for (const Source& source : *sources) {
    if (!parts.empty() && parts.back().size < min_part_bytes)
      keep_last(std::max(joined, min_part_bytes));
    parts.push_back(source);
    joined += source.size;
  }
  if (parts.size() > 1) keep_last(joined);
  const auto [whole, md5] = upload(parts);
  for (const std::string& url : scratch) client_.remove(url);
  if (md5 == Hash()) return std::nullopt;
  return Part{{}, whole.url.substr(area_.size()), 0, static_cast<std::uint64_t>(joined), md5};
} catch (const objects::Changed&) {
  return std::nullopt;
}

std::optional<Part> BucketJoiner::copy(const objects::Object& object, std::int64_t offset,
                                       std::int64_t size) const {
  const auto [made, md5] = upload(std::array{Source{object, offset, size}});
  if (md5 == Hash()) return std::nullopt;
  return Part{{}, made.url.substr(area_.size()), 0, static_cast<std::uint64_t>(size), md5};
}

std::optional<std::vector<BucketJoiner::Source>> BucketJoiner::sources_of(
    std::span<const Slice> slices) const {
  std::vector<Source> sources;
  for (const auto& [part, offset, size] : slices) {
    if (part.file.empty()) {
      if (sources.empty() || sources.back().bytes.empty()) sources.emplace_back();
      sources.back().size =
          std::ssize(sources.back().bytes += part.bytes.text().substr(offset, size));
      continue;
    }
    const std::optional<objects::Object> object = client_.head(area_ + part.file);
    if (!object || md5_in_etag(object->etag) != part.hash ||
        std::cmp_not_equal(object->bytes, part.size))
      return std::nullopt;
    sources.push_back(
        {*object, static_cast<std::int64_t>(offset), static_cast<std::int64_t>(size)});
  }
  return sources;
}

BucketJoiner::Source BucketJoiner::padding() {
  const std::lock_guard lock(mutex_);
  if (padding_.url.empty()) {
    const std::string url = attempt_ + random_word();
    const std::string etag = client_.put(url, std::string(min_part_bytes, '\0'));
    padding_ = {url, min_part_bytes, etag};
  }
  return {padding_, 0, min_part_bytes};
}

std::pair<objects::Object, Hash> BucketJoiner::upload(std::span<const Source> parts) const {
  objects::Object made{attempt_ + random_word(), 0, ""};
  const objects::Upload upload = client_.begin_upload(made.url);
  std::vector<objects::Part> stored;
  for (const Source& part : parts) {
    const int number = static_cast<int>(stored.size() + 1);
    stored.push_back(part.bytes.empty()
                         ? client_.copy_part(upload, number, part.object, part.offset, part.size)
                         : client_.put_part(upload, number, part.bytes));
    made.bytes += part.size;
    destination_.count_progress();
  }
  made.etag = client_.complete_upload(upload, stored).value_or("");
  destination_.count_progress();
  return {made, md5_in_etag(stored.back().etag)};
}

}  // namespace bw::io
