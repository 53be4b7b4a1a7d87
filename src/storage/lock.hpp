#pragma once

// Keeps two processes from using one directory. Some shared file systems have no locks, such as
// Lustre when it is mounted without `flock`, or have some that hold only within one machine. There
// a lease takes the lock's place.

#include <memory>
#include <thread>

#include "protocol/timeouts.hpp"
#include "storage/file.hpp"

namespace bw::storage {

// A lock made of plain files, PATH-00000001 and so on, of which the newest names the holder. Making
// the next one takes it over, and only one process can make it.
//
// A holder on this machine is looked up in /proc. One elsewhere has to keep renewing its file, so a
// pause can cost it the lease: it must ask is_held() before it deletes anything.
class Lease {
 public:
  // Null if it cannot be had, and errno says why: EBUSY if another holds it. Blocks for up to
  // `expiry` if the last holder was on another machine and did not give it up.
  static std::unique_ptr<Lease> acquire(const Path& path, Duration expiry = Timeouts::lease_expiry);
  // Whether a live process on this machine holds it.
  static bool is_held_here(const Path& path);
  // Whether one on another machine renews it. Blocks for three renewals if that one has died.
  static bool is_held_elsewhere(const Path& path);

  Lease(const Lease&) = delete;
  ~Lease();

  bool is_held() const;

 private:
  Lease(Path path, std::uint64_t number, File file, Duration renewal_interval);

  Path path_;
  std::uint64_t number_;
  File file_;
  std::jthread renewer_;
};

// A lock against other processes. Forked children do not inherit it, so it ends with its holder.
class Lock {
 public:
  Lock() = default;
  // False if it stays taken for longer than a killed holder needs to exit, and errno is then EBUSY.
  explicit Lock(const Path& path);

  explicit operator bool() const { return static_cast<bool>(file_); }
  // False once its file has been deleted or replaced, or its lease taken over.
  bool is_held() const;

 private:
  Path path_;
  File file_;
  std::unique_ptr<Lease> lease_;
};

}  // namespace bw::storage
