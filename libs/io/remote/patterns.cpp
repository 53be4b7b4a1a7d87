// A shell cannot expand a pattern in a URL, so we do.

#include "io/remote/patterns.hpp"

#include <fnmatch.h>

#include <blockwork/io/dataset.hpp>
#include <cctype>
#include <map>
#include <set>

#include "base/threads.hpp"
#include "io/input_file.hpp"
#include "io/slow_start.hpp"
#include "objects/client.hpp"
#include "objects/signed_urls.hpp"

namespace bw::io {
namespace {

constexpr std::size_t none = std::string::npos;

// In a URL of the web, a question mark begins the query, and brackets may hold the host's address.
std::size_t first_wildcard(const std::string& url, std::size_t from) {
  from = std::max(from, url.find('/', url.find("://") + 3));
  if (objects::is_s3(url)) return url.find_first_of("*?[", from);
  return url.substr(0, url.find('?')).find_first_of("*[", from);
}

struct Names {
  std::set<std::string> all;
  std::set<std::string> linked_as_folders;
  std::vector<objects::Object> objects;  // of S3, by rising URL

  ListedFile file_at(const std::string& url) const {
    const auto found = std::ranges::lower_bound(objects, url, {}, &objects::Object::url);
    if (found == objects.end() || found->url != url || found->etag.empty()) return {url};
    return {url, FileStamp::of_object(found->bytes, found->etag), found->etag};
  }
};

bool matches(const std::string& pattern, const std::string& name) {
  return fnmatch(pattern.c_str(), name.c_str(), FNM_PERIOD | FNM_NOESCAPE) == 0;
}

// A folder to which its parent's page links must have a page too, or its files would be left out.
Names links_of(const std::string& folder, bool is_linked) {
  const std::optional<objects::Contents> found = objects::Client().get(folder);
  if (!found && is_linked)
    refuse(folder, "the server links to this folder, but has no page for it; name its files");
  const std::string page = found ? found->bytes : "";
  Names names;
  const std::string path = folder.substr(folder.find('/', folder.find("://") + 3));
  constexpr std::string_view mark = "href=\"";
  for (std::size_t at = page.find(mark); at != none; at = page.find(mark, at)) {
    at += mark.size();
    std::string link = page.substr(at, page.find('"', at) - at);
    for (const std::string& start : {folder, path, std::string("./")}) {
      if (link.starts_with(start)) link.erase(0, start.size());
    }
    const bool is_folder = link.ends_with('/');
    if (is_folder) link.pop_back();
    if (link.empty() || link == ".." || link.find_first_of("/?#") != none) continue;
    // Other colons are in names, as of files that are named by their time.
    if (link.starts_with("mailto:") || link.starts_with("javascript:")) continue;
    names.all.insert(link);
    if (is_folder) names.linked_as_folders.insert(link);
  }
  return names;
}

Names names_in(const std::string& folder, const std::string& start, bool is_linked) {
  if (!objects::is_s3(folder)) return links_of(folder, is_linked);
  Names names;
  const auto after_page = [&, progress = SlowStart(), pages = 0]() mutable {
    if (++pages > 1) progress.show("listed about {},000 names in {}", pages, folder);
  };
  objects::Listing listing =
      objects::Client().list(folder + start, {.is_shallow = true, .after_page = after_page});
  for (const objects::Object& object : listing.objects)
    names.all.insert(object.url.substr(folder.size()));
  for (const std::string& url : listing.folders) {
    names.all.insert(url.substr(folder.size(), url.size() - folder.size() - 1));
  }
  names.all.erase("");  // Some tools mark a folder with an empty object.
  names.objects = std::move(listing.objects);
  return names;
}

// `from` is where the part of the URL that is still a pattern begins. `is_linked` says that a page
// has named the part before it as a folder.
std::vector<ListedFile> matches_of(const std::string& url, std::size_t from, bool is_linked) {
  constexpr std::size_t max_threads = 16;
  const std::size_t wildcard = first_wildcard(url, from);
  const std::size_t begin = url.rfind('/', wildcard) + 1;
  const std::size_t end = std::min(url.find('/', begin), url.size());
  const std::string folder = url.substr(0, begin);
  const std::string pattern = url.substr(begin, end - begin);
  const Names listed =
      names_in(folder, pattern.substr(0, wildcard - begin), is_linked && begin == from + 1);
  std::vector<std::string> names(listed.all.begin(), listed.all.end());
  std::erase_if(names, [&](const std::string& name) {
    return !matches(pattern, name) && (objects::is_s3(url) || !matches(pattern, unescaped(name)));
  });
  const auto matches_at = [&](const std::string& name) {
    const std::string known = folder + name;
    return end == url.size() ? std::vector{listed.file_at(known)}
                             : matches_of(known + url.substr(end), known.size(),
                                          listed.linked_as_folders.contains(name));
  };
  std::vector<std::vector<ListedFile>> found(names.size());
  in_parallel(names.size(), end == url.size() ? 1 : max_threads,
              [&](std::size_t i) { found[i] = matches_at(names[i]); });
  std::vector<ListedFile> all;
  for (std::vector<ListedFile>& some : found) std::ranges::move(some, std::back_inserter(all));
  // The pattern `run[1]` matches `run1`, and not the name `run[1]`, which may be what was meant.
  const auto is_passed_over = [&](const std::string& name) {
    return (objects::is_s3(url) ? name : unescaped(name)) == pattern &&
           !std::ranges::binary_search(names, name) && !matches_at(name).empty();
  };
  if (!all.empty() && std::ranges::any_of(listed.all, is_passed_over)) {
    refuse(url, pattern + " is a name there, but as a pattern it leads to " + all.front().path +
                    "; for the name, write each [ as [[], or else give the matches");
  }
  return all;
}

}  // namespace

std::string unescaped(const std::string& link) {
  const auto is_digit = [&](std::size_t at) {
    return at < link.size() && std::isxdigit(static_cast<unsigned char>(link[at])) != 0;
  };
  std::string name;
  for (std::size_t at = 0; at < link.size(); ++at) {
    const bool is_escape = link[at] == '%' && is_digit(at + 1) && is_digit(at + 2);
    name +=
        is_escape ? static_cast<char>(std::stoi(link.substr(at + 1, 2), nullptr, 16)) : link[at];
    if (is_escape) at += 2;
  }
  return name;
}

std::vector<std::string> names_beneath(const std::string& folder, const std::string& start) {
  const std::set<std::string> names = names_in(folder, start, false).all;
  return {names.begin(), names.end()};
}

std::vector<ListedFile> files_at(const std::vector<std::string>& paths, detail::Urls urls) {
  std::vector<ListedFile> all;
  std::map<std::string, std::string> signed_by_name;
  for (const std::string& given : paths) {
    const std::string path = objects::keep_signature(given);
    if (path != given && signed_by_name.emplace(path, given).first->second != given) {
      refuse(path, "is given with two signatures; if they are two files, download them");
    }
    if (urls == detail::Urls::names || !objects::is_url(path) || first_wildcard(path, 0) == none) {
      all.push_back({path});
      continue;
    }
    const std::vector<ListedFile> found =
        matches_of(path.substr(0, path.find_last_not_of('/') + 1), 0, false);
    all.insert(all.end(), found.begin(), found.end());
    if (!found.empty()) continue;
    // A key may itself have such a letter, and so may the name of a store.
    if (!objects::Client().head(path) &&
        !(path.ends_with(".zarr") && objects::Client().head(path + "/zarr.json")))
      refuse(path, "nothing matches this pattern");
    all.push_back({path});
  }
  return all;
}

}  // namespace bw::io

std::vector<std::string> bw::expand_urls(const std::vector<std::string>& paths) {
  std::vector<std::string> all;
  for (io::ListedFile& file : io::files_at(paths, detail::Urls::patterns))
    all.push_back(std::move(file.path));
  return all;
}
