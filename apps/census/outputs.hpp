#pragma once

#include <blockwork/algorithms/label_links.hpp>
#include <blockwork/detail/appending.hpp>
#include <blockwork/detail/tail_file.hpp>
#include <blockwork/io/table.hpp>

#include "census/append/sequel.hpp"
#include "census/catalog_in_memory.hpp"

namespace census {

using CatalogFile = bw::TableOutput<Row>;

// What a census writes for one of its thresholds. All thresholds have the same kinds of output.
struct Outputs {
  std::variant<CatalogInMemory, CatalogFile> catalog;
  std::optional<std::string> labels{};  // the path
  std::optional<bw::TableOutput<bw::LabelLink>> links{};
  std::optional<bw::detail::TailFile> map{};
  bool has_dates_as_text = false;  // although those that this job reads may all be Gregorian
  Sequel sequel{};                 // these two are set by an Appender
  bw::detail::Succession succession_of_labels{};
};

}  // namespace census
