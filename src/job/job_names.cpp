#include "job/job_names.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <mutex>
#include <set>

namespace bw {
namespace {

std::mutex mutex;
std::set<std::string> names;

}  // namespace

NameInUse::NameInUse(const std::string& name, const RunOptions& options)
    : name_(options.command.empty() ? "" : name) {
  if (name_.empty()) return;
  const std::lock_guard lock(mutex);
  if (names.insert(name_).second) return;
  throw BadInput(
      fmt::format("this program has already run a job that is named '{}', and a resume could not "
                  "tell the two apart: give each a name of its own, such as that of its member",
                  name_));
}

NameInUse::~NameInUse() {
  if (name_.empty()) return;
  const std::lock_guard lock(mutex);
  names.erase(name_);
}

}  // namespace bw
