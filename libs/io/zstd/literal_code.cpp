#include "io/zstd/literal_code.hpp"

#include <utility>
#include <vector>

#include "io/bit_reader.hpp"

namespace bw::io::zstd {
namespace {

// The weights of a code may themselves be in a finite-state code, as in section 4.1 of RFC 8878.
struct State {
  int weight = 0;
  int bits = 0;  // that are added to `base` to give the next state
  int base = 0;
};

int width_of(int value) { return std::bit_width(static_cast<unsigned>(value)); }

// How many states each weight has. One that is rarer than a single state has -1.
std::vector<int> read_shares(BitReader& in, int states) {
  std::vector<int> shares;
  while (states > 0) {
    // The lowest values take one bit less.
    const int bits = width_of(states + 1) - 1;
    const int short_values = (2 << bits) - (states + 2);
    auto value = static_cast<int>(in.take(bits));
    if (value >= short_values && in.take(1) != 0) value += (1 << bits) - short_values;
    states -= std::abs(shares.emplace_back(value - 1));
    for (std::uint32_t zeros = 3; value == 1 && zeros == 3;) {
      zeros = in.take(2);
      shares.insert(shares.end(), zeros, 0);
    }
    decline_unless(shares.size() <= max_word_bits + 1);
  }
  in.skip_to_byte();
  return shares;
}

std::vector<State> states_of(const std::vector<int>& shares, int state_bits) {
  const int count = 1 << state_bits;
  std::vector<State> states(count);
  int common = count;  // The rare weights have the last states.
  for (int weight = 0; weight < std::ssize(shares); ++weight) {
    if (shares[weight] < 0) states[--common].weight = weight;
  }
  for (int weight = 0, place = 0; weight < std::ssize(shares); ++weight) {
    for (int i = 0; i < shares[weight]; ++i) {
      states[place].weight = weight;
      do {
        place = (place + count / 2 + count / 8 + 3) % count;
      } while (place >= common);
    }
  }
  std::array<int, max_word_bits + 1> seen{};
  for (State& state : states) {
    const int rank = std::abs(shares[state.weight]) + seen[state.weight]++;
    state.bits = state_bits + 1 - width_of(rank);
    state.base = (rank << state.bits) - count;
  }
  return states;
}

// Two states take turns. They read backward from a marker, until one has read past the start.
std::vector<int> decode_weights(BitReader in) {
  const int state_bits = 5 + static_cast<int>(in.take(4));
  decline_unless(state_bits <= 6);
  const std::vector<State> states = states_of(read_shares(in, 1 << state_bits), state_bits);
  const std::span<const std::byte> stream = in.rest();
  decline_unless(!stream.empty() && stream.back() != std::byte());
  std::int64_t left = 8 * (std::ssize(stream) - 1) + width_of(static_cast<int>(stream.back())) - 1;
  const auto take = [&](int bits) {
    left -= bits;
    if (left < 0) return 0;
    BitReader reader(stream);
    reader.skip(left);
    return static_cast<int>(reader.take(bits));
  };
  int present = take(state_bits);
  int other = take(state_bits);
  decline_unless(left >= 0);
  std::vector<int> weights;
  while (left >= 0) {
    decline_unless(weights.size() < 254);
    weights.push_back(states[present].weight);
    present = std::exchange(other, states[present].base + take(states[present].bits));
  }
  weights.push_back(states[present].weight);
  return weights;
}

// Of all literals but the last one that has a word.
std::vector<int> read_weights(std::span<const std::byte> description) {
  const auto first = static_cast<int>(description[0]);
  if (first < 128) return decode_weights(BitReader(description.subspan(1)));
  std::vector<int> weights;
  for (int i = 0; i < first - 127; ++i)
    weights.push_back(static_cast<int>(description[1 + i / 2]) >> (i % 2 == 0 ? 4 : 0) & 15);
  return weights;
}

}  // namespace

void build_table(std::span<const std::byte> description, LiteralTable& table) {
  std::vector<int> weights = read_weights(description);
  int sum = 0;
  for (const int weight : weights) sum += 1 << weight >> 1;
  const int longest = width_of(sum);
  const unsigned rest = (1 << longest) - sum;  // The last weight completes the code.
  decline_unless(sum > 0 && longest <= max_word_bits && std::has_single_bit(rest));
  weights.push_back(static_cast<int>(std::bit_width(rest)));
  const auto entries_of = [&](int weight) {
    return (1 << weight >> 1) << (max_word_bits - longest);
  };
  std::array<int, max_word_bits + 2> places{};  // The longest words come first.
  for (const int weight : weights) places[weight + 1] += entries_of(weight);
  decline_unless(places[2] > 0);
  for (std::size_t weight = 1; weight < places.size(); ++weight)
    places[weight] += places[weight - 1];
  for (int literal = 0; const int weight : weights) {
    std::fill_n(&table[places[weight]], entries_of(weight),
                literal++ << 8 | (longest + 1 - weight));
    places[weight] += entries_of(weight);
  }
}

}  // namespace bw::io::zstd
