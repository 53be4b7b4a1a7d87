// Kerchunk's references as JSON. The input must name no file of this machine, so one that parses is
// opened only if all its chunks are inlined.

#include "input_target.hpp"
#include "io/references/reference_set.hpp"
#include "io/references/references.hpp"

namespace bw::fuzz {

std::vector<Bytes> seeds() {
  const std::string array = R"(".zgroup": "{\"zarr_format\": 2}",
    "u/.zarray": {"shape": [2, 2], "chunks": [1, 2], "dtype": "<i2", "fill_value": 7,
                  "order": "C", "compressor": null, "filters": null, "zarr_format": 2},
    "u/.zattrs": "{\"_ARRAY_DIMENSIONS\": [\"y\", \"x\"]}",
    ".zattrs": {"least": -Infinity}, "u/0.0": "base64:AQACAA==", "u/1.0": "abcd",
    "v/zarr.json": {"node_type": "array", "shape": [3], "data_type": "int8", "fill_value": 0,
                    "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": [2]}},
                    "chunk_key_encoding": "default", "codecs": ["bytes"]},
    "v/c/1": "ab")";
  const std::string generated = R"({"version": 1, "templates": {"a": "folder", "f": "{{c}}.nc"},
    "gen": [{"key": "w/{{i // 2}}.{{i % 2}}", "url": "{{a}}/{{f(c=j)}}", "offset": "{{(i + 1) * 8}}",
             "length": "8", "dimensions": {"i": {"start": 1, "stop": 5, "step": 2}, "j": ["x", 3]}}],
    "refs": {"u/2.0": ["{{f(c='one')}}", 4, 4], "u/3.0": ["whole"], )";
  return {Bytes::copy_of("{" + array + "}"), Bytes::copy_of(generated + array + "}}")};
}

bool parse(const Bytes& input) {
  try {
    if (!io::parse_references(std::string(input.text()), 1000).urls.empty()) return true;
  } catch (const Malformed&) {
    return false;
  } catch (const io::Json::exception&) {
    return false;
  }
  return is_taken([&] {
    const auto file = io::InputFile::open(file_with(input.text()));
    if (auto index = io::inspect_json_references(*file)) load_some_chunks(std::move(*index));
  });
}

}  // namespace bw::fuzz
