#include "job/store_hashes.hpp"

#include <blockwork/errors.hpp>
#include <blockwork/serialize.hpp>
#include <nlohmann/json.hpp>

#include "base/deadline.hpp"
#include "core/hash.hpp"
#include "runtime/system.hpp"

namespace bw {
namespace {

using Json = nlohmann::json;

// Moves those that do not decode the cells out of a node's document, and out of its copies of its
// members' documents.
void take_attributes(Json& document, const std::string& node, detail::OutputHashes& hashes) {
  const bool is_array = document.value("node_type", "") == "array";
  const Json all = std::exchange(document["attributes"], Json::object());
  for (const auto& [name, value] : all.items()) {
    if (is_array && detail::gives_cells_their_meaning(name)) {
      document["attributes"][name] = value;
    } else {
      std::uint64_t& hash = hashes.attributes[node + ":" + name];
      hash = digest_of(to_bytes(hash, value.dump()));
    }
  }
  if (Json& copies = document["consolidated_metadata"]; copies.is_object()) {
    for (const auto& [name, copy] : copies["metadata"].items())
      take_attributes(copy, fs::path(node) / name, hashes);
  }
}

}  // namespace

detail::OutputHashes hash_zarr(const std::string& path, const detail::Listing& hashed) try {
  detail::OutputHashes hashes;
  for (const auto& [name, stamp] : hashed) {
    std::uint64_t hash = stamp.version;
    if (fs::path(name).filename() == "zarr.json") {
      const auto text = std::make_shared<std::string>();
      wait_for_storage<BadInput>(path, [file = fs::path(path) / name, text] {
        *text = read_anyones_file(file).value_or("");
      });
      Json document = Json::parse(*text);
      take_attributes(document, fs::path(name).parent_path(), hashes);
      hash = digest_of(to_bytes(document.dump()));
    }
    hashes.cells = digest_of(to_bytes(hashes.cells, name, hash));
  }
  return hashes;
} catch (const Json::exception& error) {
  throw BadInput(path + ": " + error.what());
}

}  // namespace bw
