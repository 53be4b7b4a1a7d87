#include "io/remote/remote_file.hpp"

#include <xxhash.h>

#include <algorithm>
#include <blockwork/detail/worker_context.hpp>
#include <blockwork/errors.hpp>
#include <cstring>
#include <set>

#include "io/index_cache.hpp"
#include "objects/shared.hpp"
#include "objects/signed_urls.hpp"

namespace bw::io {
namespace {

constexpr std::int64_t max_page_bytes = 64 << 10;
constexpr std::int64_t min_page_bytes = 16 << 10;
constexpr std::int64_t max_whole_object_bytes = 64 << 10;

IndexCache<std::string>& pages() {
  static auto& cache = *new IndexCache<std::string>(128);
  return cache;
}

struct WholeObjects {
  std::multiset<std::uint64_t> ids;
};

bool is_wanted_whole(std::uint64_t id) {
  return objects::Shared<WholeObjects>::with([&](auto& all) { return all.ids.contains(id); });
}

// The cells in a page are mostly fetched again, so a small object has small pages.
std::int64_t page_bytes(std::int64_t size, std::int64_t most) {
  if (size <= max_whole_object_bytes) return max_whole_object_bytes;
  return std::clamp(size / 128, min_page_bytes, most);
}

std::int64_t bytes_in(InputFile::Buffers buffers) {
  std::int64_t bytes = 0;
  for (const std::span<std::byte> buffer : buffers) bytes += std::ssize(buffer);
  return bytes;
}

}  // namespace

FileVersion version_of(const objects::Object& object) {
  if (object.etag.empty() || object.bytes < 0) {
    refuse(object.url,
           "its server gives no strong ETag, nor ranges and a Last-Modified in the past, so a "
           "change would go unnoticed; download it");
  }
  return {FileStamp::of_object(object.bytes, object.etag), object.etag};
}

std::shared_ptr<const RemoteFile> RemoteFile::open_if_present(const std::string& url,
                                                              std::int64_t first_page_bytes) {
  ++detail::input_counters().opens;
  std::optional<objects::Contents> start =
      objects::Client().get_start(url, std::min(first_page_bytes, max_first_page_bytes));
  if (!start) return nullptr;
  detail::input_counters().bytes_read += std::ssize(start->bytes);
  FileVersion version = version_of(start->object);
  version.signature = objects::unknown_signature_of(url);
  auto file = std::make_shared<const RemoteFile>(url, std::move(version));
  pages().get(file->id(), 0, [&] { return std::move(start->bytes); });
  return file;
}

RemoteFile::Whole::Whole(const RemoteFile& file) : id_(file.id()) {
  objects::Shared<WholeObjects>::with([&](auto& all) { all.ids.insert(id_); });
}

RemoteFile::Whole::~Whole() {
  objects::Shared<WholeObjects>::with([&](auto& all) { all.ids.erase(all.ids.find(id_)); });
  pages().forget(id_, 0);
}

std::uint64_t RemoteFile::id() const {
  const std::string name = path() + version().signature;
  return XXH3_64bits_withSeed(name.data(), name.size(), stamp().modified_ns);
}

// Requests have the latest signature, for which the server may give another file with this ETag.
std::exception_ptr RemoteFile::error_of_signature() const {
  const std::string& own = version().signature;
  if (own.empty() || own == objects::unknown_signature_of(path())) return nullptr;
  return std::make_exception_ptr(
      BadInput(path() + ": has since been opened with another signature; open it again, or if they "
                        "are two files, download them"));
}

std::int64_t RemoteFile::usual_first_page_bytes(std::int64_t size) {
  return page_bytes(size, max_first_page_bytes);
}

RemoteFile::Page RemoteFile::page_at(std::int64_t offset) const {
  const auto first = pages().find(id(), 0);
  if (!first && is_wanted_whole(id())) return {0, size()};
  const std::int64_t usual = usual_first_page_bytes(size());
  const bool takes_hint = header_bytes_ && size() > max_whole_object_bytes;
  const std::int64_t expected = takes_hint ? std::min(*header_bytes_, max_first_page_bytes) : usual;
  std::int64_t first_bytes = first ? std::ssize(*first) : expected;
  if (offset >= first_bytes) first_bytes = usual;
  const std::int64_t step = page_bytes(size(), max_page_bytes);
  const Page page = offset < first_bytes ? Page{0, first_bytes} : Page{offset / step * step, step};
  return {page.offset, std::min(page.bytes, size() - page.offset)};
}

// A small chunk or a coordinate often lies in the page that came when the object was opened.
bool RemoteFile::copy_from_known_page(const Range& range) const {
  const std::int64_t first = page_at(range.offset).offset;
  const auto bytes = pages().find(id(), first);
  if (!bytes || range.offset + bytes_in(range.outs) > first + std::ssize(*bytes)) return false;
  std::size_t at = range.offset - first;
  for (const std::span<std::byte> out : range.outs)
    at += bytes->copy(reinterpret_cast<char*>(out.data()), out.size(), at);
  return true;
}

void RemoteFile::read_metadata(std::int64_t offset, std::span<std::byte> out) const {
  if (std::ssize(out) > max_page_bytes) return read_cells(offset, {&out, 1});
  while (!out.empty()) {
    const Page place = page_at(offset);
    const auto page = pages().get(id(), place.offset, [&] {
      std::string bytes(place.bytes, '\0');
      read_cells(place.offset, std::array{std::as_writable_bytes(std::span(bytes))});
      return bytes;
    });
    if (offset - place.offset >= std::ssize(*page)) {  // The first page has proved too short.
      pages().forget(id(), place.offset);
      continue;
    }
    const std::size_t count =
        page->copy(reinterpret_cast<char*>(out.data()), out.size(), offset - place.offset);
    offset += static_cast<std::int64_t>(count);
    out = out.subspan(count);
  }
}

void RemoteFile::read_cells(std::int64_t offset, Buffers outs) const {
  const Range range{this, offset, {outs.begin(), outs.end()}};
  read_all({&range, 1});
}

void RemoteFile::read_steps(std::span<const Range> steps, const objects::Client::OnRead& on_read,
                            const std::function<void()>& on_progress) {
  std::vector<objects::Read> reads;
  std::vector<std::size_t> step_of_read;
  for (std::size_t i = 0; i < steps.size(); ++i) {
    const auto& file = dynamic_cast<const RemoteFile&>(*steps[i].file);
    if (file.copy_from_known_page(steps[i])) {
      on_read(i, nullptr);
    } else if (const std::exception_ptr error = file.error_of_signature()) {
      on_read(i, error);
    } else {
      reads.push_back({file.path(), file.version().etag, steps[i].offset, steps[i].outs});
      step_of_read.push_back(i);
    }
  }
  objects::Client({.on_bytes = on_progress})
      .read_all(reads, [&](std::size_t i, const std::exception_ptr& error) {
        ++detail::input_counters().reads;
        if (!error) detail::input_counters().bytes_read += bytes_in(reads[i].outs);
        on_read(step_of_read[i], error);
      });
}

}  // namespace bw::io
