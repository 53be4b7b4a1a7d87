#pragma once

#include <compare>
#include <cstdint>
#include <functional>

namespace bw {

// A number that cannot be mistaken for a number of another kind.
template <class Tag, class Number>
struct Id {
  Number value = 0;

  constexpr Id() = default;
  constexpr explicit Id(std::integral auto number) : value(static_cast<Number>(number)) {}

  friend constexpr auto operator<=>(Id, Id) = default;
  constexpr Id operator+(Number steps) const { return Id(value + steps); }
  constexpr Id operator-(Number steps) const { return Id(value - steps); }
  void serialize(auto& archive) { archive(value); }
};

// Blocks are numbered from 0, in C order over the grid of blocks.
using BlockId = Id<struct BlockTag, std::uint32_t>;

// Rounds are numbered from 1. Round 0 is the freshly loaded input.
using Round = Id<struct RoundTag, std::uint64_t>;

// Rises whenever members, placement or coordinator change.
using Epoch = Id<struct EpochTag, std::uint32_t>;

// A random number that is drawn for the first record of a job's ledger, and so survives a resume.
// The same job on another ledger, or on one that has been emptied, is another run.
using RunId = Id<struct RunTag, std::uint64_t>;

}  // namespace bw

template <class Tag, class Number>
struct std::hash<bw::Id<Tag, Number>> {
  std::size_t operator()(bw::Id<Tag, Number> id) const noexcept { return id.value; }
};
