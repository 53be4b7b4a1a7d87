#pragma once

// What tells one version of an object from another. That is its strong ETag, if it has one. A file
// on a web server is otherwise known by its time and its size, of which Apache and nginx make their
// ETags too. See journal/stores-as-they-are.md.

#include "objects/transfers.hpp"

namespace bw::objects {

// The size of the whole object, as the headers give it, or -1.
std::int64_t stated_bytes(const Reply& reply);

std::string strong_etag_in(const Reply& reply);  // empty if it has none

// Empty if the reply lacks a time or `bytes` is negative.
std::string version_by_time(const Reply& reply, std::int64_t bytes);
bool is_version_by_time(const std::string& version);

// The ETag that the server gave for this version, which may be weak or empty.
std::string etag_in_version(const std::string& version);

// Whether the file could be written again and keep its time, which has only whole seconds.
bool is_too_new_for_its_time(const Reply& reply);

}  // namespace bw::objects
