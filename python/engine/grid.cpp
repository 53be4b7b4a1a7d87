// Grids and links. Block ids are plain numbers in Python, and coordinates are tuples.

#include <nanobind/stl/optional.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

#include "engine.hpp"

namespace engine {
namespace {

using Numbers = std::vector<std::int64_t>;

nb::tuple tuple_of(const bw::Coords& coords) {
  return nb::tuple(nb::cast(Numbers(coords.begin(), coords.end())));
}

nb::tuple corners_of(const bw::Box& box) {
  return nb::make_tuple(tuple_of(box.lower), tuple_of(box.upper));
}

bw::BlockId checked(const bw::Decomposition& decomposition, std::int64_t block) {
  if (block < 0 || block >= decomposition.block_count()) {
    throw std::out_of_range("there is no block " + std::to_string(block));
  }
  return bw::BlockId(block);
}

bw::Coords checked(const bw::Decomposition& decomposition, const Numbers& coords) {
  if (std::ssize(coords) != decomposition.axes()) {
    throw std::invalid_argument("give one number for each axis of the grid");
  }
  return bw::Coords(coords);
}

void bind_tiles(nb::module_& module) {
  using Join = std::tuple<std::int64_t, bw::TileSide, std::int64_t, bw::TileSide, bool>;
  nb::enum_<bw::TileSide>(module, "TileSide")
      .value("west", bw::TileSide::west)
      .value("east", bw::TileSide::east)
      .value("south", bw::TileSide::south)
      .value("north", bw::TileSide::north);
  nb::class_<bw::Tiles>(module, "Tiles")
      .def("__init__",
           [](bw::Tiles* self, std::int64_t count, const std::vector<Join>& joins) {
             new (self) bw::Tiles{count};
             for (const auto& [tile, side, other, other_side, is_reversed] : joins)
               self->joins.push_back({tile, side, other, other_side, is_reversed});
           })
      .def_ro("count", &bw::Tiles::count)
      .def("joins", [](const bw::Tiles& self) {
        std::vector<Join> joins;
        joins.reserve(self.joins.size());
        for (const auto& [tile, side, other, other_side, is_reversed] : self.joins)
          joins.emplace_back(tile, side, other, other_side, is_reversed);
        return joins;
      });
}

void bind_decomposition(nb::module_& module) {
  using namespace nb::literals;
  using Self = bw::Decomposition;
  nb::class_<bw::Windows>(module, "Windows")
      .def(nb::init<int, std::int64_t, std::optional<std::int64_t>>(), "axis"_a, "blocks"_a,
           "max_block_cells"_a.none());
  nb::class_<Self>(module, "Decomposition")
      .def(
          "__init__",
          [](Self* self, const Numbers& cells, const Numbers& blocks, const Numbers& ghost,
             const std::vector<bool>& periodic, const std::vector<Numbers>& boundaries,
             const std::optional<bw::Windows>& windows, const std::optional<bw::Tiles>& tiles) {
            new (self) Self({bw::Coords(cells), bw::Coords(blocks), bw::Coords(ghost), periodic,
                             boundaries, windows, tiles});
          },
          "cells"_a, "blocks"_a, "ghost"_a, "periodic"_a, "boundaries"_a, "windows"_a.none(),
          "tiles"_a.none())
      .def("window_count", &Self::window_count)
      .def("in_window", &Self::in_window)
      .def("cells", [](const Self& self) { return tuple_of(self.grid().cells); })
      .def("blocks", [](const Self& self) { return tuple_of(self.blocks()); })
      .def("ghost", [](const Self& self) { return tuple_of(self.grid().ghost); })
      .def("position",
           [](const Self& self, std::int64_t block) {
             return tuple_of(self.position(checked(self, block)));
           })
      .def("bounds",
           [](const Self& self, std::int64_t block) {
             return corners_of(self.bounds(checked(self, block)));
           })
      .def("block_at", [](const Self& self,
                          const Numbers& at) { return self.block_at(checked(self, at)).value; })
      .def("owner", [](const Self& self,
                       const Numbers& cell) { return self.owner(checked(self, cell)).value; })
      .def("morton_order", [](const Self& self) {
        nb::list order;
        for (const bw::BlockId block : bw::morton_order(self)) order.append(block.value);
        return order;
      });
}

void bind_links(nb::module_& module) {
  nb::enum_<bw::Neighbors>(module, "Neighbors")
      .value("faces", bw::Neighbors::faces)
      .value("all", bw::Neighbors::all);
  nb::class_<bw::Links>(module, "Links", "Who may send to whom. Made by a Grid.",
                        nb::dynamic_attr())
      .def("__init__",
           [](bw::Links* self, const bw::Decomposition& decomposition,
              const std::vector<Numbers>& targets) {
             new (self) bw::Links(decomposition.block_count(), [&](bw::BlockId block) {
               std::vector<bw::BlockId> ids;
               for (const auto to : targets.at(block.value)) {
                 ids.push_back(checked(decomposition, to));
               }
               return ids;
             });
           })
      .def("_targets",
           [](const bw::Links& links) {
             std::vector<Numbers> targets(links.block_count());
             for (bw::BlockId block; block.value < links.block_count(); block = block + 1) {
               for (const bw::BlockId to : links.targets(block))
                 targets[block.value].push_back(to.value);
             }
             return targets;
           })
      .def("_fingerprint",
           [](const bw::Links& links) {
             const bw::Bytes hash = bw::to_bytes(links.fingerprint());
             return nb::bytes(hash.data(), hash.size());
           })
      .def_static("adjacent", &bw::Links::adjacent);
  module.def("neighbors_of", [](const bw::Decomposition& decomposition, std::int64_t block,
                                bw::Neighbors neighbors, const std::vector<int>& axes) {
    nb::dict by_direction;
    for (const auto& [id, direction] :
         bw::neighbors_of(decomposition, checked(decomposition, block), neighbors, axes)) {
      by_direction[tuple_of(direction)] = id.value;
    }
    return by_direction;
  });
}

}  // namespace

void bind_grid(nb::module_& module) {
  bind_tiles(module);
  bind_decomposition(module);
  bind_links(module);
}

}  // namespace engine
