#pragma once

#include "objects/access.hpp"

namespace bw::objects {

// Turns a transfer's s3:// URL into that of the endpoint, and signs it with AWS's Signature Version
// 4. libcurl can sign too, but version 7.88 gets queries and unusual keys wrong.
void address_and_sign(Transfer& transfer, const std::map<std::string, std::string>& query,
                      const Access& access);

std::string md5_in_hex(std::string_view bytes);

}  // namespace bw::objects
