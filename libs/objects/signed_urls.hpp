#pragma once

// The query of a presigned URL is a key. So such a URL is known everywhere by its *name*, which
// lacks the signature, and only the request itself has that again. A new signature leaves the name
// as it is.

#include <string>
#include <string_view>

namespace bw::objects {

// It names a file with one signed URL on each line, for those that the program has not been given.
inline constexpr const char* signed_urls_variable = "BLOCKWORK_SIGNED_URLS";

// Replaces each signed URL in the text by its name.
std::string without_signatures(std::string_view text);
// Returns the name of the URL. This process, and those that it forks, will sign requests for it.
std::string keep_signature(const std::string& url);

// The URL to ask for. What lies beneath a signed name, as a chunk does in a store, is signed alike.
std::string with_signature(const std::string& name);

// A digest of the signature that `name` has now, or empty if it has none or one of a known cloud.
// Those never say which file is meant, so only they are sure to have been renewed when they change.
std::string unknown_signature_of(const std::string& name);

}  // namespace bw::objects
