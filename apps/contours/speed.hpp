#pragma once

// Step 1 of docs/spec/contours.md.

#include "contours/ring.hpp"

namespace contours {

// It is NaN on land, on the equator, and where a cell has no sea beside it along one of the axes.
void geostrophic_speed(const Lattice& lattice, const Plane& height, Plane& speed);

// The mean of the bilinear interpolant at points whose x and y count columns and rows. Corners that
// have no speed are left out, and so are points that have no other corner.
double mean_speed(const Plane& speed, const Ring& points);

}  // namespace contours
