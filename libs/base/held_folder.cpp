#include "base/held_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <pthread.h>

#include <algorithm>
#include <array>
#include <climits>
#include <map>
#include <mutex>

#include "base/fd.hpp"

namespace bw {

using Path = std::filesystem::path;

struct HeldFolder::Hold {
  Path name;
  Fd fd;  // its number never changes, though the folder behind it may be replaced
  std::string objection_to_link;
};

namespace {

using Hold = std::shared_ptr<const HeldFolder::Hold>;

struct Table {
  std::mutex mutex;
  std::map<std::string, std::weak_ptr<const HeldFolder::Hold>, std::less<>> by_name;
};

// It is never destroyed, since threads that wait for a disk may outlive main().
Table& table() {
  static auto* const table = new Table;
  return *table;
}

[[maybe_unused]] const int is_safe_to_fork = pthread_atfork(
    [] { table().mutex.lock(); }, [] { table().mutex.unlock(); }, [] { table().mutex.unlock(); });

// A ".." stays, since what it means depends on the links before it.
Path spelled_out(const Path& name) {
  std::error_code no_working_directory;
  const Path whole = std::filesystem::absolute(name, no_working_directory);
  Path plain;
  for (const Path& part : no_working_directory ? name : whole) {
    if (!part.empty() && part != ".") plain /= part;
  }
  return plain;
}

// The hold of `name`, or else of the nearest folder above it.
Hold nearest_hold(std::string_view name) {
  const std::scoped_lock lock(table().mutex);
  for (; name.starts_with('/'); name = name.substr(0, name.rfind('/'))) {
    const auto found = table().by_name.find(name);
    if (found == table().by_name.end()) continue;
    if (Hold hold = found->second.lock()) return hold;
  }
  return nullptr;
}

// Returns the hold that another thread has entered meanwhile, if there is one.
Hold enter(HeldFolder::Hold opened) {
  Hold hold = std::make_shared<const HeldFolder::Hold>(std::move(opened));
  const std::scoped_lock lock(table().mutex);
  std::erase_if(table().by_name, [](const auto& entry) { return entry.second.expired(); });
  auto& entry = table().by_name[hold->name];
  if (Hold earlier = entry.lock()) return earlier;
  entry = hold;
  return hold;
}

bool is_there(const HeldFolder::Hold& hold) {
  struct stat found {};
  return ::fstat(hold.fd.get(), &found) == 0 && S_ISDIR(found.st_mode) && found.st_nlink > 0;
}

std::string judge(const HeldFolder::Hold& hold) {
  struct stat found {};
  if (!hold.objection_to_link.empty() || ::fstat(hold.fd.get(), &found) != 0) {
    return hold.objection_to_link;
  }
  return objection_to(found, hold.name);
}

// Follows the links at the end of `name` itself, to see who made each.
HeldFolder::Hold open_folder(const Path& name) {
  constexpr int max_links = 40;  // as in Linux
  constexpr int flags = O_PATH | O_NOFOLLOW | O_CLOEXEC;
  HeldFolder::Hold opened{.name = name, .fd = Fd()};
  Path next = name;
  for (int links = 0; links <= max_links && !next.empty(); ++links) {
    const HeldPath above = through_held(next.parent_path());
    const HeldPath path =
        next == name ? HeldPath(above.path() / next.filename(), nullptr) : through_held(next);
    opened.fd = Fd(::open(path.c_str(), flags | O_DIRECTORY));
    if (opened.fd || errno != ENOTDIR) break;
    const Fd link(::open(path.c_str(), flags));
    std::array<char, PATH_MAX> target{};
    struct stat found {};
    if (::fstat(link.get(), &found) != 0 ||
        ::readlinkat(link.get(), "", target.data(), target.size() - 1) <= 0) {
      break;
    }
    if (found.st_uid != ::geteuid() && found.st_uid != 0) {
      opened.objection_to_link =
          fmt::format("{} is a link that another account made (uid {}); use a path of your own",
                      next.native(), found.st_uid);
    }
    next = spelled_out(next.parent_path() / target.data());
  }
  return opened;
}

// A machine whose store or ledger was deleted, or whose disk was mounted anew, goes on in the new.
void renew(const HeldFolder::Hold& hold) {
  thread_local std::vector<const HeldFolder::Hold*> renewing;  // links may lead in a circle
  if (is_there(hold) || std::ranges::count(renewing, &hold) > 0) return;
  renewing.push_back(&hold);
  const HeldFolder::Hold next = open_folder(hold.name);
  renewing.pop_back();
  if (next.fd && judge(next).empty()) ::dup3(next.fd.get(), hold.fd.get(), O_CLOEXEC);
}

Hold hold_of(const Path& name) {
  const Hold nearest = nearest_hold(name.native());
  return nearest && nearest->name == name ? nearest : nullptr;
}

}  // namespace

HeldFolder HeldFolder::own(const Path& name) {
  const Path whole = spelled_out(name);
  if (auto hold = hold_of(whole)) return HeldFolder(std::move(hold));
  Hold opened = open_folder(whole);
  if (!opened.fd || !judge(opened).empty()) {
    opened = {.name = whole, .fd = Fd(::open("/dev/null", O_PATH | O_CLOEXEC))};
  }
  return HeldFolder(enter(std::move(opened)));
}

HeldFolder HeldFolder::anyones(const Path& name) {
  const Path whole = spelled_out(name);
  if (auto hold = hold_of(whole)) return HeldFolder(std::move(hold));
  Hold opened = open_folder(whole);
  return opened.fd ? HeldFolder(enter(std::move(opened))) : HeldFolder();
}

bool HeldFolder::is_own() const {
  if (!hold_) return false;
  renew(*hold_);
  return is_there(*hold_) && judge(*hold_).empty();
}

std::string HeldFolder::objection() const {
  if (!hold_) return "";
  return is_there(*hold_) ? judge(*hold_) : judge(open_folder(hold_->name));
}

HeldPath through_held(const Path& name) {
  const int reason = errno;
  const std::string whole = spelled_out(name);
  Hold hold = nearest_hold(whole);
  if (hold) renew(*hold);
  errno = reason;
  if (!hold) return {name, nullptr};
  const std::string rest = whole.substr(hold->name.native().size());
  // The dot keeps lstat and O_NOFOLLOW from seeing the descriptor's own link.
  Path path = fmt::format("/proc/self/fd/{}{}", hold->fd.get(), rest.empty() ? "/." : rest);
  return {std::move(path), std::move(hold)};
}

std::vector<int> held_descriptors() {
  std::vector<int> descriptors;
  const std::scoped_lock lock(table().mutex);
  for (const auto& [name, entry] : table().by_name) {
    if (const Hold hold = entry.lock()) descriptors.push_back(hold->fd.get());
  }
  return descriptors;
}

std::string objection_to(const struct stat& found, const Path& name) {
  if (found.st_uid != ::geteuid()) {
    return fmt::format("{} belongs to another account (uid {}); use one of your own", name.native(),
                       found.st_uid);
  }
  if ((found.st_mode & (S_IWGRP | S_IWOTH)) == 0) return "";
  return fmt::format(
      "other accounts can write to {0}; use a new directory, or if nobody has changed it, run: "
      "chmod go-w {0}",
      name.native());
}

}  // namespace bw
