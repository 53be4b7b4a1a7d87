#pragma once

// What the workers of one machine have learned of their input's headers and indexes, so that only
// one of them asks the storage. It lies in the memory that they share, and forgets the oldest
// first.

#include <blockwork/bytes.hpp>
#include <cstdint>
#include <functional>

namespace bw::io {

// Its place in WorkerContext::shared_memory(), which the chunk cache leaves alone.
inline constexpr std::size_t machine_memo_offset = 512 << 10;
inline constexpr std::size_t machine_memo_bytes = 4 << 20;

// What `make` gives for this place of this array. If another worker is making it, this waits for
// that one. Outside a worker it just calls `make`. Any thread may call it.
Bytes once_on_machine(std::uint64_t array, std::uint64_t place, const std::function<Bytes()>& make);

}  // namespace bw::io
