#pragma once

#include <array>
#include <blockwork/bytes.hpp>
#include <blockwork/grid.hpp>

#include "census/geometry.hpp"
#include "census/input/encoding.hpp"

namespace census {

// Something for each of u and v.
template <class T>
using Components = std::array<T, 2>;

// The cells of a box in one snapshot, in C order and still encoded.
using Velocities = Components<bw::Bytes>;

// Where velocities come from. Made before the job runs, and then used in each worker by itself.
class Source {
 public:
  virtual ~Source() = default;

  virtual const Axes& axes() const = 0;
  virtual const Components<Encoding>& encodings(std::int64_t snapshot) const = 0;

  // The shape of the pieces that can only be read whole.
  virtual bw::Coords grain() const { return {1, 1, 1, 1}; }

  // One entry for each snapshot of `box`.
  virtual std::vector<Velocities> read(const bw::Box& box) = 0;
};

}  // namespace census
