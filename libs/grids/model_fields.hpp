#pragma once

// Joins a model's velocities over its files. Series compares each field's files with each other,
// and this adds what must agree between u and v. Each call throws BadInput for what does not.

#include <blockwork/grids/model_grid.hpp>
#include <blockwork/io/series.hpp>
#include <span>

#include "grids/file_variable.hpp"

namespace bw::grids {

// Throws BadInput if both say on which levels they are, and those differ.
void check_same_levels(const FileVariable& u, const FileVariable& other);

// Sets `fields` and `warnings`, and the axes of time and depth, once `components` is set.
void set_fields(const Dataset& dataset, std::span<const FileVariable> us,
                std::span<const FileVariable> vs, const CoordinatePair& cells,
                const ModelOptions& options, ModelGrid& model);

// Of a field whose axes are ([time,] [depth,] y, x): its values on all four, and those of several
// files one after another. The second throws BadInput.
Variable on_four_axes(const FileVariable& part);
Series join_files(std::span<const FileVariable> parts, const JoinOptions& options);

}  // namespace bw::grids
