#pragma once

#include <blockwork/io/dataset.hpp>
#include <string>

namespace bw::detail {

// The one file or store that has this name, as an output has. It is never taken for a pattern.
DataFile open_named_file(const std::string& path,
                         OutsideValidRange outside = OutsideValidRange::refused);

}  // namespace bw::detail
