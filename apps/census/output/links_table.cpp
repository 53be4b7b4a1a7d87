#include "census/output/links_table.hpp"

#include "census/output/cf_attributes.hpp"

namespace census {

bw::TableOutput<bw::LabelLink> declare_links(const std::string& path) {
  using Link = bw::LabelLink;
  bw::TableOutput<Link> table(path, "link",
                              as_text({{"Conventions", "CF-1.9"},
                                       {"title", "Overlaps of eddy cores with later ones"},
                                       {"source", "blockwork census"}}));
  const auto meaning = [](const char* words) {
    return bw::ColumnOptions{as_text({{"long_name", words}})};
  };
  table.column("id", &Link::id, meaning("id of the earlier eddy"));
  table.column("next", &Link::next, meaning("id of the later eddy"));
  table.column("overlap", &Link::overlap, meaning("number of cells that they share"));
  table.column("gap", &Link::gap, meaning("number of snapshots between them"));
  return table;
}

}  // namespace census
