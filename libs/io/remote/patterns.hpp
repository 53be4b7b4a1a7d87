#pragma once

#include <blockwork/detail/named_file.hpp>
#include <blockwork/input.hpp>
#include <string>
#include <vector>

namespace bw::io {

// A path, with its version if a listing has shown that.
struct ListedFile {
  std::string path;
  FileStamp stamp{.bytes = -1};
  std::string etag{};

  bool is_known() const { return stamp.bytes >= 0; }
};

// As expand_urls. Names only lose their signatures.
std::vector<ListedFile> files_at(const std::vector<std::string>& paths, detail::Urls urls);

// The names directly beneath a URL that ends in a slash, without a slash at their own ends. A web
// server tells them only if it has a page of links there.
std::vector<std::string> names_beneath(const std::string& folder, const std::string& start = "");

// The name that a link stands for. Servers differ in which of its letters they escape.
std::string unescaped(const std::string& link);

}  // namespace bw::io
