#pragma once

#include <string>
#include <vector>

namespace bw::io {

// The names directly beneath a URL that ends in a slash, without a slash at their own ends. A web
// server tells them only if it has a page of links there.
std::vector<std::string> names_beneath(const std::string& folder, const std::string& start = "");

// The name that a link stands for. Servers differ in which of its letters they escape.
std::string unescaped(const std::string& link);

}  // namespace bw::io
