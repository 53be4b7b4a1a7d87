#include "grids/subdomains.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>

namespace bw::grids {
namespace {

std::vector<double> numbers_of(const DataFile& file, const std::string& name) {
  const auto found = file.attributes().find(name);
  return found == file.attributes().end() ? std::vector<double>() : found->second.numbers;
}

// A file that has been rebuilt may keep some of these attributes.
std::optional<double> processor_of(const DataFile& file) {
  const std::vector<double> number = numbers_of(file, "DOMAIN_number");
  const std::vector<double> size = numbers_of(file, "DOMAIN_size_local");
  if (number.empty() || size.empty() || size == numbers_of(file, "DOMAIN_size_global")) return {};
  return number[0];
}

}  // namespace

void refuse_if_of_several_subdomains(const Dataset& dataset) {
  const std::vector<DataFile>& files = dataset.files();
  const auto part = std::ranges::find_if(
      files, [](const DataFile& file) { return processor_of(file).has_value(); });
  if (part == files.end()) return;
  const auto is_alike = [&](const DataFile& file) {
    return processor_of(file) == processor_of(*part);
  };
  if (std::ranges::all_of(files, is_alike)) return;
  throw BadInput(
      fmt::format("{}: holds only one processor's part of NEMO's grid; join the parts with NEMO's "
                  "rebuild_nemo, and give the joined file",
                  part->path()));
}

}  // namespace bw::grids
