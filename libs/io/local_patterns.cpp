// A command line has no room for the names of 100,000 files, so it may give a pattern or a list.

#include <glob.h>

#include <algorithm>
#include <blockwork/detail/long_record.hpp>
#include <filesystem>
#include <fstream>

#include "io/input_file.hpp"
#include "objects/url.hpp"

namespace bw::io {
namespace {

bool is_there(const std::string& path) {
  std::error_code ignored;
  return exists(std::filesystem::symlink_status(path, ignored));
}

void add_matches(const std::string& word, std::vector<std::string>& paths) {
  if (objects::is_url(word) || word.find_first_of("*?[") == std::string::npos || is_there(word))
    return paths.push_back(word);
  // A folder that cannot be read would leave its files out.
  const auto ends_search = [](const char*, int error) {
    return int{error != ENOENT && error != ENOTDIR};
  };
  glob_t found{};
  const int status = glob(word.c_str(), GLOB_NOSORT | GLOB_NOESCAPE, ends_search, &found);
  std::vector<std::string> matches(found.gl_pathv, found.gl_pathv + found.gl_pathc);
  globfree(&found);
  if (status != 0) refuse_unknown_scheme(word);
  if (status == GLOB_NOMATCH) refuse(word, "cannot be read: No such file or directory matches it");
  if (status != 0) refuse(word, "a folder of this pattern cannot be read; see to its permissions");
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
