#pragma once

#include <blockwork/io/variable.hpp>

namespace bw::io {

// As Variable::sample, for cells that the blocks of the running window are yet to read. In a
// callback, their chunks come through the cache and stay there, so a store sends them only once.
Array<double> peek(const Variable& variable, const Box& box, const Variable::CellFilter& matters);

}  // namespace bw::io
