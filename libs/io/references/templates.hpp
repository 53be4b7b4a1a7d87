#pragma once

#include "io/formats/zarr_json.hpp"

namespace bw::io {

// Replaces each {{...}} as Jinja does. It knows the part of that language which the specification
// of references shows: names, whole numbers, quoted text, + - * // % and brackets, and calls of
// other templates, as in f(c='text'). Throws Malformed for anything else.
std::string render(std::string_view pattern, const Json& variables);

}  // namespace bw::io
