#pragma once

#include <cstddef>
#include <memory>

namespace bw {

inline constexpr std::size_t huge_page_bytes = 2 << 20;

// Zeroed memory that stays shared with every process forked later. Pages that nobody touches cost
// nothing, and if there is room for a huge page, it begins on one. It is null if the system
// refuses, and errno then says why.
std::shared_ptr<void> try_map_shared(std::size_t bytes);

}  // namespace bw
