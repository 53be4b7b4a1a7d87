#pragma once

#include <blockwork/io/variable.hpp>

namespace bw::detail {

// The shape of a Zarr shard, whose chunks lie in one object in an order that its writer chose.
// Without shards it is Variable::chunk_shape.
Coords shard_shape(const Variable& variable);

}  // namespace bw::detail
