// The input is a store's metadata, a zero byte, and then its first chunk or shard.

#include <fmt/format.h>

#include <filesystem>
#include <fstream>

#include "input_target.hpp"
#include "io/formats/formats.hpp"

namespace bw::fuzz {
namespace {

namespace fs = std::filesystem;

// It has the directory of an array "v".
struct Store {
  Store() { fs::create_directories(path / "v/c/0"); }
  ~Store() { fs::remove_all(path); }
  fs::path path = fs::temp_directory_path() / ("zarr-" + std::to_string(::getpid()));
};

std::string version3(std::string_view codecs) {
  return fmt::format(
      R"({{"zarr_format":3,"node_type":"group","attributes":{{"a":[1,NaN]}},)"
      R"("consolidated_metadata":{{"metadata":{{"v":{{"node_type":"array","shape":[3,4],)"
      R"("data_type":"float32","fill_value":"0x7fc00000","dimension_names":["y",null],)"
      R"("attributes":{{"_FillValue":"AAAAAAAA+H8=","scale_factor":2}},)"
      R"("chunk_key_encoding":{{"name":"default","configuration":{{"separator":"/"}}}},)"
      R"("chunk_grid":{{"name":"regular","configuration":{{"chunk_shape":[2,4]}}}},)"
      R"("codecs":[{}]}}}}}}}})",
      codecs);
}

}  // namespace

std::vector<Bytes> seeds() {
  const std::string cells(32, 'c');
  const std::string shard =
      cells + little_endian_bytes(16, 8) + little_endian_bytes(16, 8) + std::string(16, '\xff');
  const std::vector<std::pair<std::string, std::string>> stores{
      {R"({"metadata":{"v/.zattrs":{"_ARRAY_DIMENSIONS":["y","x"],"missing_value":[1,2]},)"
       R"("v/.zarray":{"shape":[3,4],"chunks":[2,4],"dtype":">i4","order":"F","fill_value":-1,)"
       R"("dimension_separator":".","compressor":null,"filters":[{"id":"shuffle","elementsize":4}]}}})",
       cells},
      {R"({"metadata":{"v/.zattrs":{"_FillValue":4,"missing_value":"1, 2.5","_Unsigned":"false",)"
       R"("_nczarr_array":{"dimension_references":["/y","/x"]},"_nczarr_attr":{"types":{"_FillValue":"<f4"}}},)"
       R"("v/.zarray":{"shape":[3,4],"chunks":[2,4],"dtype":"<u4","order":"C","fill_value":3,)"
       R"("compressor":null,"filters":[{"id":"shuffle","elementsize":"0"}]}}})",
       cells},
      {R"({"metadata":{"v/.zarray":{"shape":[3,4],"chunks":[2,2],"dtype":">M8[3M]","order":"C",)"
       R"("fill_value":"NaT","compressor":null,"filters":null}}})",
       cells},
      {version3(R"({"name":"transpose","configuration":{"order":[1,0]}},)"
                R"({"name":"bytes","configuration":{"endian":"big"}})"),
       cells},
      {version3(R"({"name":"sharding_indexed","configuration":{"chunk_shape":[1,4],)"
                R"("codecs":["bytes"],"index_codecs":["bytes"],"index_location":"end"}})"),
       shard}};
  std::vector<Bytes> inputs;
  for (const auto& [metadata, chunk] : stores)
    inputs.push_back(Bytes::copy_of(metadata + '\0' + chunk));
  return inputs;
}

bool parse(const Bytes& input) {
  static const Store store;
  static std::int64_t serial = 0;
  const std::string_view metadata = input.text().substr(0, input.text().find('\0'));
  const std::string_view chunk = input.text().substr(std::min(metadata.size() + 1, input.size()));
  const bool is_version3 = metadata.find("node_type") != std::string_view::npos;
  fs::remove(store.path / "zarr.json");
  std::ofstream(store.path / (is_version3 ? "zarr.json" : ".zmetadata")) << metadata;
  std::ofstream(store.path / (is_version3 ? "v/c/0/0" : "v/0.0")) << chunk;
  bool has_array = false;
  const auto read = [&] {
    io::FileIndex index = io::inspect_zarr(store.path).value_or(io::FileIndex());
    has_array = !index.storage.empty() && index.storage[0].unreadable.empty();
    index.version.stamp.modified_ns =
        ++serial;  // or the last input's shard index would be remembered
    for (io::Storage& storage : index.storage) storage.document = ".";  // which it has not
    load_some_chunks(std::move(index));
  };
  return is_taken(read) && has_array;
}

}  // namespace bw::fuzz
