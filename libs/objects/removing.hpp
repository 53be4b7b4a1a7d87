#pragma once

#include "objects/request.hpp"

namespace bw::objects {

// Deletes objects of one bucket, which need not exist. Many go in batches, as far as the store
// has those. It tries all of them before it throws. `on_reply` is called after each request.
void remove_all(std::span<const std::string> urls, const Patience& patience = {},
                const std::function<void()>& on_reply = {});

}  // namespace bw::objects
