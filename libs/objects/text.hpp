#pragma once

// The little of XML and of dates that S3's replies need.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace bw::objects {

// What lies within each element of this name, which has no attributes and is not nested in itself.
std::vector<std::string_view> xml_elements(std::string_view xml, std::string_view name);
// The text of the first, or nothing.
std::string xml_text(std::string_view xml, std::string_view name);
std::string xml_escape(std::string_view text);

std::string first_of(std::initializer_list<std::string> choices);  // that is not empty
inline bool is_yes(std::string_view setting) { return setting.find_first_of("1YyTt") == 0; }

// Seconds since 1970 from a date of HTTP or of ISO 8601, or 0.
std::int64_t parse_time(const std::string& text);
std::int64_t parse_integer(std::string_view text, int base = 10);  // -1 if it begins with none

}  // namespace bw::objects
