#pragma once

#include <csignal>

#include "io/input_file.hpp"

namespace bw::io {

// A whole object as a range of memory, whose pages are fetched when they are first touched. This
// lets the NetCDF and HDF5 libraries read a header without a driver for each of their versions.
//
// It takes over SIGSEGV, so it is only for the child that inspects files, and only one may exist at
// a time. An exception cannot pass through those libraries, so the file must be one whose reads
// do not throw, as in confined_inspection.hpp.
class RemoteImage {
 public:
  explicit RemoteImage(const InputFile& file);
  RemoteImage(const RemoteImage&) = delete;
  ~RemoteImage();

  void* data() const { return pages_.data(); }

 private:
  static void on_fault(int signal, siginfo_t* info, void* context);

  const InputFile& file_;
  std::span<std::byte> pages_;
  struct sigaction earlier_action_ {};
};

}  // namespace bw::io
