#pragma once

// Finds the fields of a plain struct, so that it serializes with no code at all.

#include <boost/pfr/core.hpp>

namespace bw::detail {

template <class T>
auto fields_of(T& value) {
  return boost::pfr::structure_tie(value);
}

}  // namespace bw::detail
