// A command line has no room for the names of 100,000 files, so it may give a pattern or a list.

#include <fnmatch.h>

#include <algorithm>
#include <blockwork/detail/long_record.hpp>
#include <filesystem>
#include <fstream>
#include <utility>

#include "io/input_file.hpp"
#include "objects/url.hpp"

namespace bw::io {
namespace {

namespace fs = std::filesystem;

bool is_there(const std::string& path) {
  std::error_code ignored;
  return exists(std::filesystem::symlink_status(path, ignored));
}

bool has_wildcard(const std::string& word) {
  return word.find_first_of("*?[") != std::string::npos;
}

// glob(3) passes over most errors, and would so leave files out.
void refuse_unless_absent(const fs::path& path, std::error_code error) {
  if (!error || error == std::errc::no_such_file_or_directory ||
      error == std::errc::not_a_directory)
    return;
  refuse(path, "cannot be read, so the pattern may lack files: " + error.message() +
                   "; see to that, or give a pattern that leaves it out");
}

void add_matches_in(const fs::path& folder, const std::string& part,
                    std::vector<std::string>& matches) {
  std::error_code error;
  if (!has_wildcard(part)) {
    if (exists(fs::symlink_status(folder / part, error))) matches.push_back(folder / part);
    return refuse_unless_absent(folder / part, error);
  }
  const fs::path listed = folder.empty() ? "." : folder;
  for (fs::directory_iterator entry(listed, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    // Only root may read that folder, which lies at the top of many disks.
    if (name != "lost+found" && fnmatch(part.c_str(), name.c_str(), FNM_PERIOD | FNM_NOESCAPE) == 0)
      matches.push_back(folder / name);
  }
  refuse_unless_absent(listed, error);
}

void add_matches(const std::string& word, std::vector<std::string>& paths) {
  if (objects::is_url(word) || !has_wildcard(word) || is_there(word)) return paths.push_back(word);
  std::vector<std::string> matches{""};
  for (const fs::path& part : fs::path(word)) {
    for (const std::string& folder : std::exchange(matches, {}))
      add_matches_in(folder, part, matches);
  }
  if (matches.empty()) {
    refuse_unknown_scheme(word);
    refuse(word, "cannot be read: No such file or directory matches it");
  }
  std::ranges::sort(matches);
  std::ranges::move(matches, std::back_inserter(paths));
}

void add_lines(const std::string& list, std::vector<std::string>& paths) {
  std::ifstream lines(list);
  const std::size_t before = paths.size();
  for (std::string line; std::getline(lines, line);) {
    if (line.find('\0') != std::string::npos)
      refuse(list, "is not a list of names; leave out the @");
    if (line.starts_with("\xef\xbb\xbf")) line.erase(0, 3);
    if (line.ends_with('\r')) line.pop_back();
    if (line.find_first_not_of(" \t") != std::string::npos) add_matches(line, paths);
  }
  if (!lines.eof() || lines.bad()) refuse(list, "cannot be read as a list of names");
  if (paths.size() == before) refuse(list, "names no files; give one on each line");
}

}  // namespace
}  // namespace bw::io

std::vector<std::string> bw::detail::expand_arguments(const std::vector<std::string>& words) {
  std::vector<std::string> paths;
  for (const std::string& word : words) {
    word.starts_with('@') && !io::is_there(word) ? io::add_lines(word.substr(1), paths)
                                                 : io::add_matches(word, paths);
  }
  return paths;
}
