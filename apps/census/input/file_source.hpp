#pragma once

#include <blockwork/io/dataset.hpp>
#include <memory>

#include "census/input/source.hpp"

namespace census {

// The variables `names` of the dataset's files, joined along time. Checks every file's grid, and
// throws bw::BadInput for the first that is at fault.
std::unique_ptr<Source> open_files(const bw::Dataset& dataset,
                                   const Components<std::string>& names);

}  // namespace census
