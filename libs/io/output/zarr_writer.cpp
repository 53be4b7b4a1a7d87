// A reader must never see a partial store, since Zarr reads a missing chunk as fill values without
// any error. So a store gets its metadata last, and the attempt publishes it only then.

#include "io/output/zarr_writer.hpp"

#include <fmt/format.h>

#include "base/task_pool.hpp"
#include "io/output/compression.hpp"
#include "io/output/zarr_metadata.hpp"

namespace bw::io {
namespace {

using nlohmann::json;

class ZarrWriter final : public ArrayWriter {
 public:
  ZarrWriter(const Destination& destination, const std::string& attempt,
             DatasetDescription description)
      : description_(std::move(description)),
        threads_(destination.area().threads()),
        draft_(destination.area().open(attempt)) {}

  void write_chunk(std::size_t array, const Shape& position, const Part& encoded) override {
    draft_->put(key_of(array, position), encoded);
  }

  void keep_chunks(std::span<const std::pair<std::size_t, Shape>> chunks) override {
    std::vector<std::string> keys;
    for (const auto& [array, position] : chunks) keys.push_back(key_of(array, position));
    draft_->keep(keys);
  }

  Draft& complete(std::int64_t rows) override {
    json arrays = json::object();
    TaskPool pool(threads_);
    for (std::size_t index = 0; index < description_.arrays.size(); ++index) {
      ArrayDescription array = description_.arrays[index];
      if (description_.is_table) array.shape = {rows};
      if (array.chunk.empty()) {
        array.chunk = array.shape;
        pool.add([this, index] { write_whole(index); });
      }
      const Part text = as_text(arrays[array.name] = array_metadata(array));
      pool.add([this, text, name = array.name] { draft_->put(name + "/zarr.json", text); });
    }
    pool.wait_for_all();
    draft_->put("zarr.json", as_text(group_metadata(description_.attributes, arrays)));
    return *draft_;
  }

 private:
  // The key has no slashes, since with those most chunks would need a directory of their own to be
  // made and synced.
  std::string key_of(std::size_t array, const Shape& position) const {
    std::string key = description_.arrays[array].name + "/c";
    for (const std::int64_t index : position) key += fmt::format(".{}", index);
    return key;
  }

  static Part as_text(const json& metadata) {
    return {Bytes::copy_of(metadata.dump(1, ' ', false, json::error_handler_t::replace))};
  }

  void write_whole(std::size_t index) {
    const ArrayDescription& array = description_.arrays[index];
    const bool is_text = array.type.kind == ElementType::Kind::text;
    const Bytes values = is_text ? text_chunk(array) : array.values;
    const std::size_t value_bytes = array.type.is_string() ? 1 : array.type.bytes;
    write_chunk(index, Shape(array.shape.size()),
                {blosc_encode({values.data(), values.size()}, value_bytes)});
  }

  const DatasetDescription description_;
  const std::size_t threads_;
  const std::unique_ptr<Draft> draft_;
};

}  // namespace

std::unique_ptr<ArrayWriter> open_zarr_writer(const Destination& destination,
                                              const std::string& attempt,
                                              DatasetDescription description) {
  return std::make_unique<ZarrWriter>(destination, attempt, std::move(description));
}

}  // namespace bw::io
