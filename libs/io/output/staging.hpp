#pragma once

// Where every machine sees the output's directory, workers write Zarr chunks there themselves, and
// a piece only names the file. Each file has a name that is never used again and is complete before
// it is named, so a worker that has been evicted and returns can add only files that nobody wants.
//
// That the directory is shared is not assumed. Each launcher leaves a marker in it, and a worker
// stages chunks only if it sees the markers of all. Otherwise the chunks travel in the pieces.

#include <chrono>
#include <optional>
#include <vector>

#include "io/output/files.hpp"

namespace bw::io {

class Staging {
 public:
  explicit Staging(const Destination& destination) : destination_(destination) {}

  // In a launcher. If the marker cannot be made, nothing is staged.
  void leave_marker();
  void remove_marker() const noexcept;  // and the directory, if that leaves it empty

  // In a worker: writes and syncs the chunks, and returns their names. Nothing if they must travel
  // instead, as they also do if the directory turns out to be full.
  std::optional<std::vector<std::string>> stage(std::span<const Bytes> chunks);

  fs::path path_of(const std::string& name) const { return root_ / name; }

 private:
  bool is_shared();
  std::vector<std::string> write(std::span<const Bytes> chunks);

  const Destination& destination_;
  fs::path root_;  // empty until there is a marker
  bool is_shared_ = false;
  std::chrono::steady_clock::time_point next_look_{};
  std::string own_dir_;  // of this worker
  std::uint64_t files_ = 0;
};

}  // namespace bw::io
