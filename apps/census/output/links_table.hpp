#pragma once

#include <blockwork/algorithms/label_links.hpp>
#include <blockwork/io/table.hpp>

namespace census {

// The table of --links, in the format that `path` ends in. Throws bw::BadInput.
bw::TableOutput<bw::LabelLink> declare_links(const std::string& path);

}  // namespace census
