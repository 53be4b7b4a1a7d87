// Finds the metadata of a store's arrays: consolidated if it is there, as xarray does, and else by
// listing the directory.

#include <fmt/format.h>

#include <filesystem>
#include <set>

#include "base/threads.hpp"
#include "io/formats/formats.hpp"
#include "io/formats/zarr_chunks.hpp"
#include "io/formats/zarr_metadata.hpp"
#include "io/references/references.hpp"
#include "io/remote/patterns.hpp"
#include "io/rereadable.hpp"
#include "objects/url.hpp"

namespace bw::io {
namespace {

namespace fs = std::filesystem;

constexpr const char* stale_reason =
    "has other metadata than the store's consolidated copy says, as after an append; call "
    "zarr.consolidate_metadata on the store";

// Whether the array's own documents say anything else that bears on its cells.
bool is_stale(const FileIndex& store, std::size_t variable, const FileIndex& own) {
  const auto meaning = [](const VariableInfo& info, const Storage& storage) {
    return to_bytes(info.shape, info.dimensions, info.text("units"), info.text("calendar"),
                    storage.encoding, storage.fill, storage.chunk_shape, storage.codecs,
                    storage.chunks);
  };
  return meaning(store.variables[variable], store.storage[variable]).text() !=
         meaning(own.variables[0], own.storage[0]).text();
}

bool is_on_web(const std::string& path) { return objects::is_url(path) && !objects::is_s3(path); }

class StoreReader {
 public:
  explicit StoreReader(const std::string& path) : root_(path) {
    index_.path = path;
    while (root_.size() > 1 && root_.ends_with('/')) root_.pop_back();
  }

  std::optional<FileIndex> inspect() {
    try {
      fetch({""}, {"zarr.json", ".zmetadata", ".zattrs", ".zarray", ".zgroup"});
      if (const std::optional<Json> root = may_be_version3() ? read("zarr.json") : std::nullopt) {
        inspect_version3(*root);
      } else if (const std::optional<Json> consolidated = read(".zmetadata")) {
        if (consolidated->contains("record_size"))
          return inspect_parquet_references(root_, *consolidated, used_.at(document_));
        inspect_consolidated_version2(consolidated->at("metadata"));
      } else if (!inspect_version2()) {
        return std::nullopt;
      }
    } catch (const Json::exception& error) {
      invalid(error.what());
    } catch (const Malformed& error) {
      invalid(error.what());
    }
    for (std::size_t i = 0; i < index_.storage.size(); ++i) note_documents(i);
    return std::move(index_);
  }

  // Of the one array that is the root, by its own documents. It is empty if they are absent.
  FileIndex inspect_array(const std::string& document, const FileIndex& store) try {
    const std::optional<Json> array = read(document);
    if (array && document == "zarr.json") {
      add_zarr3_array(index_, own_name(), root_, *array);
    } else if (array) {
      add_zarr2_array(index_, own_name(), root_, *array, read(".zattrs").value_or(Json()),
                      names_netcdf(store.attributes));
    }
    for (Storage& storage : index_.storage) storage.metadata = documents_in(root_);
    return std::move(index_);
  } catch (const Json::exception& error) {
    invalid(error.what());
  } catch (const Malformed& error) {
    invalid(error.what());
  }

 private:
  // Unescaped, these letters would begin an escape, a fragment or a query.
  std::string path_of(const std::string& key) const {
    std::string path = root_ + "/";
    for (const char letter : key) {
      const bool is_special = is_on_web(root_) && (letter == '%' || letter == '#' || letter == '?');
      path += is_special ? objects::percent_encode({&letter, 1}) : std::string(1, letter);
    }
    return path;
  }

  decltype(Storage::metadata) documents_in(const std::string& folder) const {
    decltype(Storage::metadata) found;
    for (const char* name : {"/zarr.json", "/.zarray", "/.zattrs", "/.zmetadata"}) {
      if (const auto used = used_.find(folder + name); used != used_.end())
        found.emplace_back(*used);
    }
    return found;
  }

  // A local array is watched by its own documents, which do not change when the store gets another
  // array. In a remote store they would cost requests for arrays that nobody uses.
  void note_documents(std::size_t variable) {
    Storage& storage = index_.storage[variable];
    storage.metadata = documents_in(storage.directory);
    if (!storage.metadata.empty()) return;
    storage.is_consolidated = objects::is_url(root_);
    if (storage.is_consolidated) {
      storage.metadata = documents_in(root_);
      return;
    }
    try {
      const FileIndex own = StoreReader(storage.directory).inspect_array(storage.document, index_);
      if (own.storage.empty()) return;  // which shows if the array is listed
      storage.metadata = own.storage[0].metadata;
      if (storage.unreadable.empty() && is_stale(index_, variable, own))
        storage.unreadable = stale_reason;
    } catch (const BadInput&) {  // which is an error only if someone goes on to use it
      if (storage.unreadable.empty()) storage.unreadable = "has damaged metadata; write it again";
    }
  }

  [[noreturn]] void invalid(const char* why) const {
    refuse(document_, fmt::format("is not valid Zarr metadata ({}); write the store again", why));
  }

  struct Document {
    std::optional<FileStamp> stamp;  // none if it is absent
    std::string text;
    std::exception_ptr error;
  };

  Document load(const std::string& key) const try {
    const std::shared_ptr<const InputFile> file = InputFile::open_if_present(path_of(key));
    if (!file && !objects::is_url(root_)) refuse_dangling_links(root_, key);
    return file ? Document{file->stamp(), file->read(0, file->size())} : Document();
  } catch (const BadInput&) {
    return {.error = std::current_exception()};
  }

  // Asks a remote store at once for all the documents that may be wanted.
  void fetch(const std::set<std::string>& folders, std::initializer_list<const char*> names) {
    constexpr std::size_t max_threads = 32;
    if (!objects::is_url(root_)) return;
    std::vector<std::pair<const std::string, Document>*> wanted;
    for (const std::string& folder : folders) {
      for (const char* name : names) {
        wanted.push_back(&*fetched_.try_emplace(folder.empty() ? name : folder + "/" + name).first);
      }
    }
    in_parallel(wanted.size(), max_threads,
                [&](std::size_t i) { wanted[i]->second = load(wanted[i]->first); });
  }

  // A bucket that may be read but not listed denies access to whatever is absent.
  bool may_be_version3() {
    return fetched_.empty() || !fetched_["zarr.json"].error || !fetched_[".zmetadata"].stamp;
  }

  std::optional<Json> read(const std::string& key) {
    const Document document = fetched_.contains(key) ? std::move(fetched_[key]) : load(key);
    if (document.error) std::rethrow_exception(document.error);
    if (!document.stamp) return std::nullopt;
    document_ = path_of(key);
    used_[document_] = *document.stamp;
    FileStamp& stamp = index_.version.stamp;
    stamp = {stamp.bytes + document.stamp->bytes,
             std::max(stamp.modified_ns, document.stamp->modified_ns)};
    return parse_zarr_json(document.text);
  }

  // Those that may be arrays, whose documents of these names it also fetches.
  std::set<std::string> children(std::initializer_list<const char*> documents) {
    std::set<std::string> names;
    if (objects::is_url(root_)) {
      for (const std::string& name : names_beneath(root_ + "/")) {
        if (!name.starts_with(".z") && name != "zarr.json") names.insert(as_named(name));
      }
      if (names.empty() && !objects::is_s3(root_)) {
        refuse(root_,
               "a web server cannot tell the arrays of a store; consolidate its metadata, or name "
               "one array");
      }
      fetch(names, documents);
      return names;
    }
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
  std::string as_named(const std::string& part) const {
    return is_on_web(root_) ? unescaped(part) : part;
  }
  std::string own_name() const { return as_named(fs::path(root_).stem()); }

  void inspect_version3(const Json& root) {
    if (root.at("zarr_format") != 3) throw Malformed("its version is not 3");
    if (root.at("node_type") == "array") return add_zarr3_array(index_, own_name(), root_, root);
    index_.attributes = zarr_attributes(root.value("attributes", Json()));
    const auto add = [&](const std::string& name, const Json& node) {
      if (node.at("node_type") == "array") add_zarr3_array(index_, name, path_of(name), node);
    };
    if (const auto found = root.find("consolidated_metadata");
        found != root.end() && !found->is_null()) {
      for (const auto& [name, node] : found->at("metadata").items()) {
        if (is_child(name)) add(name, node);
      }
      return;
    }
    for (const std::string& name : children({"zarr.json"})) {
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
      add_zarr2_array(index_, name, path_of(name), array,
                      documents.value(name + "/.zattrs", Json()), names_netcdf(index_.attributes));
    }
  }

  bool inspect_version2() {
    const Json attributes = read(".zattrs").value_or(Json());
    if (const std::optional<Json> array = read(".zarray")) {
      add_zarr2_array(index_, own_name(), root_, *array, attributes, /*is_in_netcdf_store=*/false);
      return true;
    }
    if (!read(".zgroup")) return false;
    index_.attributes = zarr_attributes(attributes);
    for (const std::string& name : children({".zattrs", ".zarray"})) {
      const Json its_attributes = read(name + "/.zattrs").value_or(Json());
      if (const std::optional<Json> array = read(name + "/.zarray")) {
        add_zarr2_array(index_, name, path_of(name), *array, its_attributes,
                        names_netcdf(index_.attributes));
      }
    }
    return true;
  }

  std::string root_;
  std::string document_;  // the one that was read last, which any error is about
  std::map<std::string, Document> fetched_;
  std::map<std::string, FileStamp> used_;  // the documents that were read, by path
  FileIndex index_;
};

}  // namespace

std::optional<FileIndex> inspect_zarr(const std::string& path) {
  return StoreReader(path).inspect();
}

void check_consolidated(const FileIndex& store, std::size_t variable) {
  const Storage& storage = store.storage[variable];
  const FileIndex own = StoreReader(storage.directory).inspect_array(storage.document, store);
  if (own.storage.empty() || !is_stale(store, variable, own)) return;
  check_metadata_unchanged(storage.metadata);  // which would be the better explanation
  refuse(store.path, fmt::format("'{}' {}", store.variables[variable].name, stale_reason));
}

}  // namespace bw::io
