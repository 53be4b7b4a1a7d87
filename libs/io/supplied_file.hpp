#pragma once

// A file that exists only as a description, such as Python makes of an xarray Dataset. Whatever
// takes a bw::Dataset takes it too. Its cells bypass the cache of chunks, and it is no re-readable
// input: whoever supplies the cells declares where they come from.

#include <blockwork/io/dataset.hpp>
#include <functional>

#include "io/variable_layout.hpp"

namespace bw::io {

// Gives the stored cells of one variable. Its boxes lack the variable's surplus axes.
struct Supplier {
  enum class Hint : std::uint8_t { prefetch, prefetch_for_all, release };
  using Cells = std::shared_ptr<const std::byte>;  // in C order, and this processor's byte order

  // Any thread may read these two. The second needs files that have one type and byte order.
  static Supplier in_memory(const Cells& all, const Coords& shape, std::int64_t cell_bytes);
  static Supplier stored_in(const Variable& variable);
  // `compute` is called on the thread that reads.
  static Supplier computed(const std::function<Cells(const Box&)>& compute,
                           std::int64_t cell_bytes);

  std::function<std::vector<ChunkView>(const Box&)> view;  // Their encodings are ignored.
  std::function<void(Hint, const Box&)> hint = [](Hint /*hint*/, const Box& /*box*/) {};
  // Along each axis, if there are chunks that can only be had whole.
  std::vector<std::vector<std::int64_t>> chunk_boundaries{};
  bool is_swapped = false;
  bool is_remote = false;
  bool is_computed = false;
  // If it takes its cells from stored variables, which are then re-readable input.
  std::function<bool(const Box&)> is_on_its_way = [](const Box& /*box*/) { return false; };
  std::vector<Variable> sources{};
};

struct SuppliedVariable {
  VariableInfo info;
  Supplier supplier;
};

// `name` stands for the path in messages. Variables of fewer than two axes are read at once.
DataFile supplied_file(std::string name, Attributes attributes,
                       std::vector<SuppliedVariable> variables);

// A header that is complete already. A variable whose supplier has no `view` is stored as the
// header says.
DataFile with_suppliers(FileIndex header, std::vector<Supplier> suppliers);

// Null unless the variable is a supplied one.
const Supplier* supplier_of(const std::shared_ptr<const FileIndex>& file, std::size_t variable);

// A variable's segments are either all supplied, or none is.
bool is_supplied(const VariableLayout& variable);
std::vector<ChunkView> supplied_views(const VariableLayout& variable, const Box& box);
bool is_supplied_box_on_its_way(const VariableLayout& variable, const Box& box);
void hint_supplier(const VariableLayout& variable, Supplier::Hint hint, const Box& box);

}  // namespace bw::io
