#pragma once

#include <unordered_map>

#include "io/file_index.hpp"

namespace bw::io {

// Finds the present version of each file that references name, once for all their arrays.
class Pinner {
 public:
  explicit Pinner(const std::vector<std::string>& urls) : urls_(urls) {}

  // The entries of `chunks` count their files among those URLs, and afterwards among its own.
  // Throws BadInput if a file is absent, or too short for a reference to it.
  void pin(ReferencedChunks& chunks);

 private:
  void find_versions(const std::vector<std::int64_t>& numbers);

  const std::vector<std::string>& urls_;
  std::unordered_map<std::int64_t, ReferencedChunks::File> known_;  // by the number of the URL
};

}  // namespace bw::io
