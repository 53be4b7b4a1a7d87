// Finds the metadata of a store's arrays: consolidated if it is there, as xarray does, and else by
// listing the directory.

#include <fmt/format.h>

#include <filesystem>
#include <set>

#include "io/formats/formats.hpp"
#include "io/formats/zarr_metadata.hpp"

namespace bw::io {
namespace {

namespace fs = std::filesystem;

class StoreReader {
 public:
  explicit StoreReader(const std::string& path) : root_(path) {
    index_.path = path;
    while (root_.size() > 1 && root_.ends_with('/')) root_.pop_back();
  }

  FileIndex inspect() {
    try {
      if (const std::optional<Json> root = read("zarr.json")) {
        inspect_version3(*root);
      } else if (const std::optional<Json> consolidated = read(".zmetadata")) {
        inspect_consolidated_version2(consolidated->at("metadata"));
      } else {
        inspect_version2();
      }
    } catch (const Json::exception& error) {
      invalid(error.what());
    } catch (const Malformed& error) {
      invalid(error.what());
    }
    return std::move(index_);
  }

 private:
  [[noreturn]] void invalid(const char* why) const {
    refuse(document_, fmt::format("is not valid Zarr metadata ({}); write the store again", why));
  }

  std::optional<Json> read(const std::string& key) {
    const std::shared_ptr<const InputFile> file = InputFile::open_if_present(root_ + "/" + key);
    if (!file) return std::nullopt;
    document_ = file->path();
    index_.stamp.bytes += file->size();
    index_.stamp.modified_ns = std::max(index_.stamp.modified_ns, file->stamp().modified_ns);
    return parse_zarr_json(file->read(0, file->size()));
  }

  std::set<std::string> children() const {
    std::set<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(root_, error), end; !error && entry != end;
         entry.increment(error)) {
      names.insert(entry->path().filename());
    }
    if (error) refuse(root_, fmt::format("cannot be read: {}", error.message()));
    return names;
  }

  static bool is_child(const std::string& name) {
    return !name.empty() && name != "." && name != ".." && name.find('/') == std::string::npos;
  }
  std::string own_name() const { return fs::path(root_).stem(); }

  void inspect_version3(const Json& root) {
    if (root.at("zarr_format") != 3) throw Malformed("its version is not 3");
    if (root.at("node_type") == "array") return add_zarr3_array(index_, own_name(), root_, root);
    index_.attributes = zarr_attributes(root.value("attributes", Json()));
    const auto add = [&](const std::string& name, const Json& node) {
      if (node.at("node_type") == "array") add_zarr3_array(index_, name, root_ + "/" + name, node);
    };
    if (const auto found = root.find("consolidated_metadata");
        found != root.end() && !found->is_null()) {
      for (const auto& [name, node] : found->at("metadata").items()) {
        if (is_child(name)) add(name, node);
      }
      return;
    }
    for (const std::string& name : children()) {
      if (const std::optional<Json> node = read(name + "/zarr.json")) add(name, *node);
    }
  }

  void inspect_consolidated_version2(const Json& documents) {
    index_.attributes = zarr_attributes(documents.value(".zattrs", Json()));
    constexpr std::string_view suffix = "/.zarray";
    for (const auto& [key, array] : documents.items()) {
      if (!key.ends_with(suffix)) continue;
      const std::string name = key.substr(0, key.size() - suffix.size());
      if (!is_child(name)) continue;
      add_zarr2_array(index_, name, root_ + "/" + name, array,
                      documents.value(name + "/.zattrs", Json()));
    }
  }

  void inspect_version2() {
    const Json attributes = read(".zattrs").value_or(Json());
    if (const std::optional<Json> array = read(".zarray")) {
      return add_zarr2_array(index_, own_name(), root_, *array, attributes);
    }
    if (!read(".zgroup")) {
      refuse(index_.path, "is a directory, but not a Zarr store; name the files in it");
    }
    index_.attributes = zarr_attributes(attributes);
    for (const std::string& name : children()) {
      const Json its_attributes = read(name + "/.zattrs").value_or(Json());
      if (const std::optional<Json> array = read(name + "/.zarray")) {
        add_zarr2_array(index_, name, root_ + "/" + name, *array, its_attributes);
      }
    }
  }

  std::string root_;
  std::string document_;  // the one that was read last, which any error is about
  FileIndex index_;
};

}  // namespace

FileIndex inspect_zarr(const std::string& path) { return StoreReader(path).inspect(); }

}  // namespace bw::io
