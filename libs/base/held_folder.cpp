#include "base/held_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <pthread.h>

#include <array>
#include <climits>
#include <map>
#include <mutex>
#include <random>

#include "base/fd.hpp"

namespace bw {

using Path = std::filesystem::path;

struct HeldFolder::Hold {
  Path name;
  Ownership ownership{};
  bool follows_links = true;
  Fd fd = Fd();  // its number never changes, though the folder behind it may be replaced
  std::string objection_to_link{};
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
  return objection_to(found, hold.name, hold.ownership);
}

// Opens what has the name of `like` now. It follows the links at the end itself, to see who made
// each.
HeldFolder::Hold open_folder(const HeldFolder::Hold& like) {
  const Path& name = like.name;
  constexpr int max_links = 40;  // as in Linux
  constexpr int flags = O_PATH | O_NOFOLLOW | O_CLOEXEC;
  HeldFolder::Hold opened{name, like.ownership, like.follows_links};
  Path next = name;
  for (int links = 0; links <= max_links && !next.empty(); ++links) {
    const HeldPath above = through_held(next.parent_path());
    const HeldPath path =
        next == name ? HeldPath(above.path() / next.filename(), nullptr) : through_held(next);
    opened.fd = Fd(::open(path.c_str(), flags | O_DIRECTORY));
    if (opened.fd || errno != ENOTDIR) break;
    if (!like.follows_links) {
      opened.objection_to_link = name.native() + " is not a folder";
      break;
    }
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

// The holds that this thread is renewing, since links may lead in a circle. The list lies on the
// stack: exit() destroys a thread's variables before it calls the handlers, which renew too.
class Renewal {
 public:
  explicit Renewal(const HeldFolder::Hold& hold) : hold_(&hold) { innermost = this; }
  ~Renewal() { innermost = outer_; }
  Renewal(const Renewal&) = delete;
  Renewal& operator=(const Renewal&) = delete;

  static bool is_under_way(const HeldFolder::Hold& hold) {
    const Renewal* one = innermost;
    while (one != nullptr && one->hold_ != &hold) one = one->outer_;
    return one != nullptr;
  }

 private:
  static inline thread_local const Renewal* innermost = nullptr;
  const HeldFolder::Hold* hold_;
  const Renewal* outer_ = innermost;
};

// A machine whose store or ledger was deleted, or whose disk was mounted anew, goes on in the new.
// Returns whether there is a folder.
bool renew(const HeldFolder::Hold& hold) {
  if (is_there(hold)) return true;
  if (Renewal::is_under_way(hold)) return false;
  const Renewal renewal(hold);
  const HeldFolder::Hold next = open_folder(hold);
  return next.fd && judge(next).empty() && ::dup3(next.fd.get(), hold.fd.get(), O_CLOEXEC) >= 0;
}

Hold hold_of(const Path& name) {
  const Hold nearest = nearest_hold(name.native());
  return nearest && nearest->name == name ? nearest : nullptr;
}

}  // namespace

std::optional<Ownership> Ownership::in(const Path& folder) {
  std::random_device random;
  const HeldPath trial =
      through_held(folder / fmt::format(".blockwork-{:08x}{:08x}", random(), random()));
  struct stat found {};
  {
    const Fd file(::open(trial.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (!file) return std::nullopt;
    found.st_uid = ::geteuid();
    ::fstat(file.get(), &found);
  }
  ::unlink(trial.c_str());  // after it is closed, or NFS would keep it under another name
  return Ownership{found.st_uid, (found.st_mode & (S_IRWXG | S_IRWXO)) == 0};
}

HeldFolder HeldFolder::trusted(Hold wanted) {
  if (auto hold = hold_of(wanted.name)) return HeldFolder(std::move(hold));
  if (Hold opened = open_folder(wanted); opened.fd && judge(opened).empty()) {
    return HeldFolder(enter(std::move(opened)));
  }
  wanted.fd = Fd(::open("/dev/null", O_PATH | O_CLOEXEC));  // keeps a number for it
  return HeldFolder(enter(std::move(wanted)));
}

HeldFolder HeldFolder::own(const Path& name) { return trusted({spelled_out(name)}); }

HeldFolder HeldFolder::temporary(const Path& name, Ownership ownership) {
  return trusted({spelled_out(name), ownership, /*follows_links=*/false});
}

HeldFolder HeldFolder::anyones(const Path& name) {
  const Path whole = spelled_out(name);
  if (auto hold = hold_of(whole)) return HeldFolder(std::move(hold));
  Hold opened = open_folder({whole});
  return opened.fd ? HeldFolder(enter(std::move(opened))) : HeldFolder();
}

// It leaves errno alone, which may say why the folder could not be made.
bool HeldFolder::is_own() const {
  const int reason = errno;
  const bool is_ours = hold_ && renew(*hold_) && judge(*hold_).empty();
  errno = reason;
  return is_ours;
}

bool HeldFolder::has_its_name() const {
  std::error_code absent;
  return hold_ && equivalent(hold_->name, through_held(hold_->name), absent);
}

std::string HeldFolder::objection() const {
  if (!hold_) return "";
  return is_there(*hold_) ? judge(*hold_) : judge(open_folder(*hold_));
}

HeldPath through_held(const Path& name) {
  const int reason = errno;
  const std::string whole = spelled_out(name);
  Hold hold = nearest_hold(whole);
  const bool leads_nowhere = hold && !renew(*hold);
  errno = reason;
  if (!hold) return {name, nullptr};
  const std::string rest = whole.substr(hold->name.native().size());
  // The dot keeps lstat and O_NOFOLLOW from seeing the descriptor's own link.
  Path path = fmt::format("/proc/self/fd/{}{}", leads_nowhere ? -1 : hold->fd.get(),
                          rest.empty() ? "/." : rest);
  return {std::move(path), std::move(hold)};
}

Path for_children(const Path& path) {
  const Path self = "/proc/self";
  if (!path.native().starts_with(self.native() + '/')) return path;
  return "/proc" / read_symlink(self) / path.lexically_relative(self);
}

std::string with_held_names(std::string text) {
  const std::scoped_lock lock(table().mutex);
  for (const auto& [name, entry] : table().by_name) {
    const Hold hold = entry.lock();
    if (!hold) continue;
    const std::string path = fmt::format("/proc/self/fd/{}/", hold->fd.get());
    if (const std::size_t at = text.find(path); at != std::string::npos) {
      text.replace(at, path.size() + (text.compare(at + path.size(), 2, "./") == 0 ? 2 : 0),
                   name + '/');
    }
  }
  return text;
}

std::vector<int> held_descriptors() {
  std::vector<int> descriptors;
  const std::scoped_lock lock(table().mutex);
  for (const auto& [name, entry] : table().by_name) {
    if (const Hold hold = entry.lock()) descriptors.push_back(hold->fd.get());
  }
  return descriptors;
}

std::string objection_to(const struct stat& found, const Path& name, Ownership ownership) {
  if (found.st_uid != ownership.owner) {
    return fmt::format("{} belongs to another account (uid {}); use one of your own", name.native(),
                       found.st_uid);
  }
  if (!ownership.has_modes || (found.st_mode & (S_IWGRP | S_IWOTH)) == 0) return "";
  return fmt::format(
      "other accounts can write to {0}; use a new directory, or if nobody has changed it, run: "
      "chmod go-w {0}",
      name.native());
}

}  // namespace bw
