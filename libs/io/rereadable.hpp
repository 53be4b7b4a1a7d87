#pragma once

#include <blockwork/input.hpp>

#include "io/formats/chunk_listing.hpp"
#include "io/stretch.hpp"

namespace bw::io {

// Throws BadInput, naming it, if one of these files has changed, come or gone.
void check_metadata_unchanged(const decltype(Storage::metadata)& files);

// Collects the files on which some variables depend.
class InputList {
 public:
  void add(const FileIndex& file, std::size_t variable);
  Rereadable rereadable() const;

 private:
  void add_referenced(const ChunkListing::Array& array);

  std::map<std::string, FileStamp> files_;
  std::set<const Stretch*> stretches_;                             // whose files are among those
  std::set<std::pair<const FileIndex*, std::size_t>> referenced_;  // likewise
  std::map<std::string, FileStamp> kept_;  // references in memory, which cannot change
  // By directory and opening. No inspection has looked at their chunks.
  std::map<std::pair<std::string, std::uint64_t>, ChunkListing::Array> arrays_;
};

}  // namespace bw::io
