// BLAKE3, written from its specification, since Debian 12 has no library of it. The input's chunks
// of a KiB are the leaves of a binary tree, and each lane of a vector hashes one node of that tree.

#include "core/blake3.hpp"

#include <algorithm>
#include <bit>
#include <blockwork/detail/simd.hpp>
#include <cstring>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "core/blake3.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#ifndef BW_BLAKE3_COMMON
#define BW_BLAKE3_COMMON
namespace bw {
namespace {

static_assert(std::endian::native == std::endian::little);

using Word = std::uint32_t;
using ChainingValue = std::array<Word, 8>;

constexpr std::size_t block_bytes = 64;
constexpr std::size_t chunk_bytes = 1024;
constexpr Word chunk_start = 1, chunk_end = 2, parent = 4, root = 8;
constexpr ChainingValue initial{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a,
                                0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19};

// The order in which each round takes the words of a block.
constexpr auto schedule = [] {
  constexpr std::array permutation{2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8};
  std::array<std::array<int, 16>, 7> rounds{};
  for (int round = 0; round < 7; ++round) {
    for (int i = 0; i < 16; ++i)
      rounds[round][i] = round == 0 ? i : rounds[round - 1][permutation[i]];
  }
  return rounds;
}();

// Consecutive chunks, or consecutive parents, whose input is the values of their two children.
struct Nodes {
  const std::byte* input;  // padded with zeros to whole blocks
  std::size_t count;
  std::size_t bytes_each;
  Word flags;  // `parent`, `root`, both or neither
  std::uint64_t first_chunk = 0;
};

}  // namespace
}  // namespace bw
#endif

HWY_BEFORE_NAMESPACE();
namespace bw::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<Word> words;
constexpr std::size_t lanes = hn::MaxLanes(words);
using Vector = hn::Vec<decltype(words)>;
template <std::size_t Count>
using Vectors = std::array<Vector, Count>;

#if HWY_TARGET == HWY_SCALAR
HWY_INLINE void load_blocks(const std::byte* const* inputs, std::size_t offset,
                            Vectors<16>& block) {
  std::memcpy(static_cast<void*>(block.data()), *inputs + offset, block_bytes);
}
#else
// Sixteen bytes from every fourth input.
template <class Tag>
HWY_INLINE hn::Vec<Tag> load_quarters(Tag tag, const std::byte* const* inputs, std::size_t offset) {
  if constexpr (hn::MaxLanes(Tag()) == 4) {
    return hn::BitCast(tag, hn::LoadU(hn::Full128<std::uint8_t>(),
                                      reinterpret_cast<const std::uint8_t*>(*inputs + offset)));
  } else {
    constexpr hn::Half<Tag> half;
    return hn::Combine(tag, load_quarters(half, inputs + hn::MaxLanes(half), offset),
                       load_quarters(half, inputs, offset));
  }
}

// Transposes a block of each input, so that each vector has the same word of all of them.
HWY_INLINE void load_blocks(const std::byte* const* inputs, std::size_t offset,
                            Vectors<16>& block) {
#pragma GCC unroll 4
  for (std::size_t word = 0; word < 16; word += 4) {
    const std::size_t at = offset + word * sizeof(Word);
    const Vector a = load_quarters(words, inputs, at);
    const Vector b = load_quarters(words, inputs + 1, at);
    const Vector c = load_quarters(words, inputs + 2, at);
    const Vector d = load_quarters(words, inputs + 3, at);
    const Vector low_ac = hn::InterleaveLower(words, a, c);
    const Vector low_bd = hn::InterleaveLower(words, b, d);
    const Vector high_ac = hn::InterleaveUpper(words, a, c);
    const Vector high_bd = hn::InterleaveUpper(words, b, d);
    block[word] = hn::InterleaveLower(words, low_ac, low_bd);
    block[word + 1] = hn::InterleaveUpper(words, low_ac, low_bd);
    block[word + 2] = hn::InterleaveLower(words, high_ac, high_bd);
    block[word + 3] = hn::InterleaveUpper(words, high_ac, high_bd);
  }
}
#endif

// Before AVX-512 there is no instruction that rotates, but whole bytes can be shuffled.
template <int Bits>
HWY_INLINE Vector rotate(Vector value) {
  if constexpr (Bits % 8 == 0 && (lanes == 4 || lanes == 8) && HWY_TARGET != HWY_EMU128) {
    const Vector order =
        hn::Add(hn::Mul(hn::And(hn::Iota(words, 0), hn::Set(words, 3)), hn::Set(words, 0x04040404)),
                hn::Set(words, std::rotr(Word{0x03020100}, Bits)));
    return hn::TableLookupBytes(value, order);
  } else {
    return hn::RotateRight<Bits>(value);
  }
}

// Half of the function G, on the state's four columns if `Slant` is 0, and on its diagonals if 1.
template <int Slant, int FirstBits, int SecondBits>
HWY_INLINE void mix(Vectors<16>& state, const Vectors<16>& block, const int* order) {
#pragma GCC unroll 4
  for (std::size_t i = 0; i < 4; ++i) {
    Vector& a = state[i];
    Vector& b = state[4 + (i + Slant) % 4];
    Vector& c = state[8 + (i + Slant + Slant) % 4];
    Vector& d = state[12 + (i + 4 - Slant) % 4];
    a = hn::Add(hn::Add(a, block[order[2 * i]]), b);
    d = rotate<FirstBits>(hn::Xor(d, a));
    c = hn::Add(c, d);
    b = rotate<SecondBits>(hn::Xor(b, c));
  }
}

// Leaves the next chaining value in the first half of `state`.
HWY_INLINE void compress(Vectors<16>& state, const Vectors<16>& block) {
#pragma GCC unroll 7
  for (const auto& order : schedule) {
    mix<0, 16, 12>(state, block, order.data());
    mix<0, 8, 7>(state, block, order.data() + 1);
    mix<1, 16, 12>(state, block, order.data() + 8);
    mix<1, 8, 7>(state, block, order.data() + 9);
  }
#pragma GCC unroll 8
  for (int i = 0; i < 8; ++i) state[i] = hn::Xor(state[i], state[i + 8]);
}

// Hashes the nodes from `first` on, one in each lane. Spare lanes repeat the last node.
HWY_INLINE void hash_in_lanes(const Nodes& nodes, std::size_t first, ChainingValue* values) {
  const bool are_chunks = (nodes.flags & parent) == 0;
  std::array<const std::byte*, lanes> inputs{};
  std::array<std::array<Word, lanes>, 2> counters{};
  for (std::size_t lane = 0; lane < lanes; ++lane) {
    inputs[lane] = nodes.input + std::min(first + lane, nodes.count - 1) * nodes.bytes_each;
    const std::uint64_t counter = are_chunks ? nodes.first_chunk + first + lane : 0;
    counters[0][lane] = static_cast<Word>(counter);
    counters[1][lane] = static_cast<Word>(counter >> 32);
  }
  Vectors<16> state{};
  Vectors<16> block{};
#pragma GCC unroll 8
  for (int i = 0; i < 8; ++i) state[i] = hn::Set(words, initial[i]);
  for (std::size_t offset = 0; offset == 0 || offset < nodes.bytes_each; offset += block_bytes) {
    const std::size_t left = nodes.bytes_each - offset;
    Word flags = are_chunks && offset == 0 ? chunk_start : 0;
    if (left <= block_bytes) flags |= nodes.flags | (are_chunks ? chunk_end : 0);
    load_blocks(inputs.data(), offset, block);
    // The processor does not foresee so many short streams. Prefetching past the end is harmless.
    const auto next =
        reinterpret_cast<std::uintptr_t>(inputs[0]) + lanes * (nodes.bytes_each + offset);
#pragma GCC unroll 16
    for (std::size_t lane = 0; lane < lanes; ++lane)
      __builtin_prefetch(std::bit_cast<const void*>(next + lane * block_bytes));
#pragma GCC unroll 4
    for (int i = 0; i < 4; ++i) state[8 + i] = hn::Set(words, initial[i]);
    state[12] = hn::LoadU(words, counters[0].data());
    state[13] = hn::LoadU(words, counters[1].data());
    state[14] = hn::Set(words, static_cast<Word>(std::min(left, block_bytes)));
    state[15] = hn::Set(words, flags);
    compress(state, block);
  }
  std::array<std::array<Word, lanes>, 8> by_word{};
#pragma GCC unroll 8
  for (int i = 0; i < 8; ++i) hn::StoreU(state[i], words, by_word[i].data());
  for (std::size_t lane = 0; lane < std::min(lanes, nodes.count - first); ++lane) {
    for (int i = 0; i < 8; ++i) values[first + lane][i] = by_word[i][lane];
  }
}

// The values of parents may overwrite their input.
void hash_nodes(const Nodes& nodes, ChainingValue* values) {
  for (std::size_t first = 0; first < nodes.count; first += lanes)
    hash_in_lanes(nodes, first, values);
}

}  // namespace
}  // namespace bw::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace bw {
namespace {

constexpr std::size_t max_chunks_at_once = 256;

// Writes the value of each chunk of `bytes`. The last chunk may be short or, if it is the only one,
// empty.
void hash_chunks(std::span<const std::byte> bytes, std::uint64_t first_chunk, Word flags,
                 ChainingValue* values) {
  const auto hash = BW_DISPATCH(hash_nodes);
  const std::size_t whole = bytes.size() / chunk_bytes;
  hash({bytes.data(), whole, chunk_bytes, flags, first_chunk}, values);
  const std::span<const std::byte> rest = bytes.subspan(whole * chunk_bytes);
  if (rest.empty() && whole > 0) return;
  std::array<std::byte, chunk_bytes> padded{};
  std::ranges::copy(rest, padded.begin());
  hash({padded.data(), 1, rest.size(), flags, first_chunk + whole}, values + whole);
}

// `top_flags` are given to the subtree's top node.
ChainingValue hash_subtree(std::span<const std::byte> bytes, std::uint64_t first_chunk,
                           Word top_flags) {
  std::array<ChainingValue, max_chunks_at_once> values;  // NOLINT(*-member-init)
  std::size_t count = (bytes.size() + chunk_bytes - 1) / chunk_bytes;
  if (count <= max_chunks_at_once) {
    hash_chunks(bytes, first_chunk, count <= 1 ? top_flags : 0, values.data());
  } else {
    const std::size_t on_left = std::bit_floor(count - 1);
    values[0] = hash_subtree(bytes.first(on_left * chunk_bytes), first_chunk, 0);
    values[1] = hash_subtree(bytes.subspan(on_left * chunk_bytes), first_chunk + on_left, 0);
    count = 2;
  }
  // A value without a sibling moves up a level as it is.
  for (; count > 1; count = (count + 1) / 2) {
    const Nodes parents{reinterpret_cast<const std::byte*>(values.data()), count / 2, block_bytes,
                        parent | (count == 2 ? top_flags : 0)};
    BW_DISPATCH(hash_nodes)(parents, values.data());
    if (count % 2 == 1) values[count / 2] = values[count - 1];
  }
  return values[0];
}

}  // namespace

Hash blake3_of(std::span<const std::byte> bytes) {
  return std::bit_cast<std::array<Hash, 2>>(hash_subtree(bytes, 0, root))[0];
}

}  // namespace bw
#endif
