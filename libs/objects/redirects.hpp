#pragma once

#include "objects/access.hpp"

namespace bw::objects {

// How to reach the object at `url` where a reply of status 307 points, as S3 gives for a new
// bucket. Null for any other reply, and if it points to another object or from https to http.
std::shared_ptr<const Access> redirected(const std::string& url, const Access& used,
                                         const Reply& reply);

}  // namespace bw::objects
