#pragma once

#include <string>
#include <string_view>

namespace bw::io::parquet {

// Snappy's raw format, which pandas compresses pages with by default. Throws Damaged unless the
// result has this size.
std::string decode_snappy(std::string_view compressed, std::size_t bytes);

}  // namespace bw::io::parquet
