#pragma once

#include <blockwork/io/dataset.hpp>
#include <cstdint>
#include <string>
#include <vector>

namespace bw::detail {

// What a URL with `*`, `?` or `[` stands for. The matches of a pattern are names: if `run[1]/a.nc`
// were expanded again, it would become `run1/a.nc`.
enum class Urls : std::uint8_t { patterns, names };

// As Dataset's constructor, which takes patterns.
Dataset open_paths(const std::vector<std::string>& paths, Urls urls, OutsideValidRange outside);

// The one file or store that has this name, as an output has. It is never taken for a pattern.
DataFile open_named_file(const std::string& path,
                         OutsideValidRange outside = OutsideValidRange::refused);

}  // namespace bw::detail
