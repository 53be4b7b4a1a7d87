#pragma once

#include <blockwork/io/encoding.hpp>

namespace bw::io {

// The part of an Encoding in which the files of a Stretch may differ.
struct Packing {
  double scale;
  double offset;
  double valid_min;
  double valid_max;
  bool is_unsigned;

  static Packing of(const Encoding& all) {
    return {all.scale, all.offset, all.valid_min, all.valid_max, all.is_unsigned};
  }

  Encoding with_the_rest_of(const Encoding& usual) const {
    return {usual.missing, scale,     offset,    usual.swapped,
            is_unsigned,   valid_min, valid_max, usual.is_range_trusted};
  }

  friend bool operator==(const Packing&, const Packing&) = default;
};

}  // namespace bw::io
