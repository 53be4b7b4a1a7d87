#pragma once

// Whoever can write to a folder can rename what is in it, so a name that was checked a moment ago
// may now lead to a stranger's folder, or by a link to a private one of ours. A folder of ours is
// therefore opened once, judged by its descriptor, and from then on reached only through that.
//
// Code goes on passing the names that the user gave, which are also those of messages and records.
// They are translated at the system call, by through_held(). The calls of storage/file.hpp do that
// themselves.

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace bw {

// How what we make looks. Some file systems give every file the same owner and mode, whoever makes
// it.
struct Ownership {
  uid_t owner = ::geteuid();
  bool has_modes = true;

  // Finds out by making a file. On failure errno says why.
  static std::optional<Ownership> in(const std::filesystem::path& folder);
};

// Copies share the descriptor, and so do all that are made for one name while any of them lives.
class HeldFolder {
 public:
  struct Hold;

  HeldFolder() = default;

  // For a folder that only this account may have written. While there is none at `name`, paths
  // beneath it lead nowhere. If it is deleted, a new one at `name` is judged and held in its place.
  static HeldFolder own(const std::filesystem::path& name);
  // Likewise, for one that we make ourselves beside an output. No link to it is followed.
  static HeldFolder temporary(const std::filesystem::path& name, Ownership ownership);
  // For a folder that is only read, whoever owns it. Holds nothing if it cannot be opened.
  static HeldFolder anyones(const std::filesystem::path& name);

  // Whether it is there, and no other account owns it, can write to it, or made the link to it.
  bool is_own() const;
  bool has_its_name() const;  // whether that still leads to it
  // What is wrong with the folder, and the remedy. Empty if it is our own, or absent.
  std::string objection() const;

 private:
  explicit HeldFolder(std::shared_ptr<const Hold> hold) : hold_(std::move(hold)) {}

  static HeldFolder trusted(Hold wanted);

  std::shared_ptr<const Hold> hold_;
};

// A path for a system call. It is valid only while this object lives, and not after an exec.
class HeldPath {
 public:
  HeldPath(std::filesystem::path path, std::shared_ptr<const HeldFolder::Hold> hold)
      : path_(std::move(path)), hold_(std::move(hold)) {}

  const char* c_str() const { return path_.c_str(); }
  const std::filesystem::path& path() const { return path_; }
  operator const std::filesystem::path&() const { return path_; }

 private:
  std::filesystem::path path_;
  std::shared_ptr<const HeldFolder::Hold> hold_;
};

// Gives /proc/self/fd/N/... if `name` is a held folder or lies beneath one, and otherwise `name`.
// Leaves errno as it was.
HeldPath through_held(const std::filesystem::path& name);

// Spells a held path so that the programs which this process starts can use it too.
std::filesystem::path for_children(const std::filesystem::path& path);

// Puts the names back into a message.
std::string with_held_names(std::string text);

// A child that closes its descriptors must keep these.
std::vector<int> held_descriptors();

// Like HeldFolder::objection(), for any file or folder.
std::string objection_to(const struct stat& found, const std::filesystem::path& name,
                         Ownership ownership = {});

}  // namespace bw
