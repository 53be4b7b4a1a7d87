#include "io/supplied_file.hpp"

#include <gmock/gmock.h>

#include <blockwork/io/attributes.hpp>
#include <numeric>

namespace bw {
namespace {

using io::Supplier;
using testing::ElementsAre;
using testing::IsNan;

Supplier counting_from(std::int16_t first, const Coords& shape) {
  const auto cells = std::make_shared<std::vector<std::int16_t>>(shape.product());
  std::iota(cells->begin(), cells->end(), first);
  return Supplier::in_memory({cells, reinterpret_cast<std::byte*>(cells->data())}, shape, 2);
}

Variable supplied(const VariableInfo& info, const Supplier& supplier) {
  return io::supplied_file("Dataset", {}, {{info, supplier}}).variable(info.name);
}

std::vector<double> all_of(const Variable& variable) {
  const Array<double> cells = variable.read<double>(variable.box());
  return {cells.values().begin(), cells.values().end()};
}

TEST(SuppliedFile, AViewIsUnpackedByTheOutermostDescription) {
  const Variable cube =
      supplied({"a", {"z", "y", "x"}, {2, 3, 4}, DataType::int16}, counting_from(0, {2, 3, 4}));
  const Variable turned = cube.slice({{1, 1, 1}, {2, 3, 4}}).with_axes({2, 1});
  EXPECT_THAT(all_of(turned), ElementsAre(17, 21, 18, 22, 19, 23));

  const Attributes packing{{"scale_factor", number_attribute({0.5})},
                           {"_FillValue", number_attribute<std::int16_t>({22})}};
  const Variable packed =
      supplied({"b", {"x", "y"}, {3, 2}, DataType::int16, packing}, Supplier::stored_in(turned));
  EXPECT_THAT(all_of(packed.slice({{1, 0}, {3, 2}}).with_axes({Variable::new_axis, 0, 1})),
              ElementsAre(9, IsNan(), 9.5, 11.5));
  EXPECT_TRUE(packed.rereadable().inspected.empty());
}

TEST(SuppliedFile, TwoOfOneNameShareNoCoordinates) {
  const VariableInfo axis{"x", {"x"}, {2}, DataType::int16};
  EXPECT_THAT(all_of(supplied(axis, counting_from(1, {2}))), ElementsAre(1, 2));
  EXPECT_THAT(all_of(supplied(axis, counting_from(7, {2}))), ElementsAre(7, 8));
}

TEST(SuppliedFile, ItsChunksMayDifferInLength) {
  Supplier supplier = counting_from(0, {9, 2});
  supplier.chunk_boundaries = {{1, 5, 7}, {}};
  const Variable field = supplied({"a", {"y", "x"}, {9, 2}, DataType::int16}, supplier);
  EXPECT_EQ(field.chunk_shape(), (Coords{4, 2}));
  EXPECT_THAT(field.slice({{2, 0}, {7, 2}}).chunk_boundaries(0), ElementsAre(3));
}

}  // namespace
}  // namespace bw
