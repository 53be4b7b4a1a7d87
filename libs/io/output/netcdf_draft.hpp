#pragma once

#include "io/output/array_draft.hpp"

namespace bw::io {

std::unique_ptr<ArrayDraft> open_netcdf_draft(const Destination& destination,
                                              DatasetDescription description);

}  // namespace bw::io
