#pragma once

// What a file of tracks holds. docs/spec/tracks.md lists the variables of each format.

#include "tracks/catalog.hpp"

namespace tracks {

// The records of one track, in the order of time.
class Track {
 public:
  Track(std::span<const Word> records, const Catalog& catalog)
      : records_(records), width_(catalog.columns().size()), length_(records.size() / width_) {}

  std::size_t length() const { return length_; }
  std::span<const Word> operator[](std::size_t i) const {
    return records_.subspan(i * width_, width_);
  }

 private:
  std::span<const Word> records_;
  std::size_t width_;
  std::size_t length_;
};

// Leaves out the attributes that are empty.
inline bw::Column variable(std::string name, bw::DataType type,
                           const std::map<std::string, std::string>& attributes) {
  bw::Column column{std::move(name), type};
  for (const auto& [attribute, text] : attributes) {
    if (!text.empty()) column.options.attributes[attribute] = bw::text_attribute(text);
  }
  return column;
}

// These set the attributes, the two tables and `finish`. The second throws bw::BadInput if the
// catalog lacks something that py-eddy-tracker needs.
bw::RaggedLayout cf_layout(const Catalog& catalog);
bw::RaggedLayout py_eddy_tracker_layout(const Catalog& catalog, const Options& options);

}  // namespace tracks
