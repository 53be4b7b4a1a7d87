#include "io/references/pinning.hpp"

#include <fmt/format.h>

#include <blockwork/detail/file_stamps.hpp>
#include <filesystem>

#include "base/threads.hpp"
#include "io/remote/remote_file.hpp"
#include "objects/signed_urls.hpp"

namespace bw::io {
namespace {

constexpr std::size_t max_threads = 32;
constexpr const char* missing_reason =
    "is missing, but the references name it; restore it, or make the references again";

// As in fsspec, a relative path begins at the working directory.
std::string path_of(std::string url) {
  if (const std::string name = objects::without_signatures(url); name != url)
    refuse(name, "has a signature in the references; open them with xarray, and give that Dataset");
  if (objects::is_url(url)) return url;
  if (url.starts_with("file://")) url.erase(0, std::strlen("file://"));
  refuse_unknown_scheme(url);
  if (url.empty() || url.find('\0') != std::string::npos) refuse("'" + url + "'", missing_reason);
  std::error_code error;
  if (std::filesystem::is_directory(url, error))
    refuse(url, "is a directory, but the references name it as a file; make them again");
  return std::filesystem::absolute(url, error);
}

std::vector<FileVersion> versions_of_files(const std::vector<std::string>& paths) {
  std::vector<FileVersion> versions;
  for (const std::optional<FileStamp>& stamp : detail::find_stamps(paths)) {
    if (!stamp) refuse(paths[versions.size()], missing_reason);
    versions.push_back({*stamp});
  }
  return versions;
}

std::vector<FileVersion> versions_of_objects(const std::vector<std::string>& urls) {
  std::vector<FileVersion> versions(urls.size());
  const std::vector<std::optional<objects::Object>> listed = objects::Client().find_listed(urls);
  in_parallel(urls.size(), max_threads, [&](std::size_t i) {
    const auto object = listed[i] ? listed[i] : objects::Client().head(urls[i]);
    if (!object) refuse(urls[i], missing_reason);
    versions[i] = version_of(*object);
  });
  return versions;
}

}  // namespace

void Pinner::find_versions(const std::vector<std::int64_t>& numbers) {
  for (const bool are_remote : {false, true}) {
    std::vector<std::int64_t> wanted;
    std::ranges::copy_if(numbers, std::back_inserter(wanted), [&](std::int64_t number) {
      return !known_.contains(number) && objects::is_url(urls_[number]) == are_remote;
    });
    if (wanted.empty()) continue;
    std::vector<std::string> paths(wanted.size());
    on_threads_as_needed(wanted.size(), max_threads,
                         [&](std::size_t i) { paths[i] = path_of(urls_[wanted[i]]); });
    const auto versions = are_remote ? versions_of_objects(paths) : versions_of_files(paths);
    for (std::size_t i = 0; i < wanted.size(); ++i) known_[wanted[i]] = {paths[i], versions[i]};
  }
}

void Pinner::pin(ReferencedChunks& chunks) {
  using Place = ReferencedChunks::Place;
  std::vector<std::int64_t> numbers;
  std::unordered_map<std::int64_t, std::int64_t> own_numbers;
  for (auto& [chunk, place] : chunks.entries) {
    if (place.file == Place::no_file) continue;
    const auto [own, is_new] = own_numbers.try_emplace(place.file, numbers.size());
    if (is_new) numbers.push_back(place.file);
    place.file = own->second;
  }
  find_versions(numbers);
  for (const std::int64_t number : numbers) {
    chunks.files.push_back(known_.at(number));
    chunks.is_remote |= objects::is_url(urls_[number]);
  }
  for (auto& [chunk, place] : chunks.entries) {
    if (place.file == Place::no_file) continue;
    const ReferencedChunks::File& file = chunks.files[place.file];
    const std::int64_t size = file.version.stamp.bytes;
    if (place.bytes == Place::whole_file) place.bytes = size;
    if (place.offset <= size && place.bytes <= size - place.offset) continue;
    refuse(file.path, fmt::format("has {} bytes, but a reference is to {} at {}; restore the file, "
                                  "or make the references again",
                                  size, place.bytes, place.offset));
  }
}

}  // namespace bw::io
