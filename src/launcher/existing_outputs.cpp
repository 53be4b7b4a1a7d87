#include "launcher/existing_outputs.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <filesystem>
#include <mutex>
#include <set>

#include "objects/client.hpp"

namespace bw {
namespace {

namespace fs = std::filesystem;

// Links are followed only when that is needed, since a job may have read a million files.
struct PathsRead {
  std::mutex mutex;
  std::set<std::string> paths;
  std::set<std::string> places;
};

PathsRead& paths_read() {
  static PathsRead read;
  return read;
}

bool has_read(const std::string& place) {
  PathsRead& read = paths_read();
  const std::lock_guard lock(read.mutex);
  for (const std::string& path : std::exchange(read.paths, {})) read.places.insert(place_of(path));
  const auto inside = read.places.lower_bound(place);
  return inside != read.places.end() && inside->starts_with(place);
}

}  // namespace

bool is_exist_ok(const RunOptions& options) {
  const char* const said = std::getenv(exist_ok_variable);
  return options.exist_ok || (said != nullptr && std::string_view(said) == "1");
}

std::string place_of(const std::string& path) {
  std::error_code unknown;
  const fs::path real =
      objects::is_url(path) ? "" : fs::weakly_canonical("." / fs::path(path), unknown);
  return (real.empty() ? fs::path(path) : real) / "";
}

void note_paths_read(const std::vector<std::string>& paths) {
  PathsRead& read = paths_read();
  const std::lock_guard lock(read.mutex);
  std::error_code unknown;
  for (const std::string& path : paths)
    read.paths.insert(objects::is_url(path) ? path : fs::absolute(path, unknown).string());
}

bool has_read_paths() {
  PathsRead& read = paths_read();
  const std::lock_guard lock(read.mutex);
  return !read.paths.empty() || !read.places.empty();
}

void refuse_if_read(const Output& published, const RunOptions& options) {
  if (is_exist_ok(options) || !has_read(place_of(published.path()))) return;
  throw BadInput(fmt::format(
      "the program has read {} before it came to the job that writes it, but an earlier run or "
      "another machine may have replaced it by then. Put the first one back, and run the program "
      "as "
      "a new one. Or, if that cannot change its answer, give --exist-ok to it or to `blockwork "
      "resume` (in Python, exist_ok=True)",
      published.path()));
}

void refuse_if_read_after_a_skip(const detail::Plan& plan, const RunOptions& options) {
  if (plan.basis) return;
  for (const std::shared_ptr<Output>& output : plan.outputs) refuse_if_read(*output, options);
}

}  // namespace bw
