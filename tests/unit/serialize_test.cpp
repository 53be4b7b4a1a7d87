#include <gtest/gtest.h>

#include <blockwork/array.hpp>
#include <blockwork/serialize.hpp>
#include <deque>
#include <list>
#include <map>
#include <random>
#include <set>
#include <unordered_map>

namespace bw {
namespace {

enum class Spin : std::uint8_t { cyclonic, anticyclonic };

struct Padded {
  Spin spin;
  double area;
  bool merged;
  friend bool operator==(const Padded&, const Padded&) = default;
};

struct Nested {
  std::string name;
  std::vector<Padded> eddies;
  std::map<int, std::optional<std::string>> notes;
  std::variant<std::monostate, int, std::vector<float>> choice;
  Bytes blob;
  friend bool operator==(const Nested&, const Nested&) = default;
};

Nested example() {
  return {"gulf",
          {{Spin::anticyclonic, 2.5, true}, {}},
          {{1, "warm"}, {2, std::nullopt}},
          std::vector{1.F, 2.F},
          Bytes::copy_of("raw")};
}

template <class... T>
void expect_round_trips(const T&... values) {
  ([](const T& value) { EXPECT_TRUE(from_bytes<T>(to_bytes(value)) == value) << typeid(T).name(); }(
       values),
   ...);
}

TEST(Serialize, RoundTripsStandardTypesAndPlainStructs) {
  expect_round_trips(-7, 1.5, true, Spin::anticyclonic, BlockId(9), std::complex(1., 2.),
                     std::chrono::seconds(3), std::string(), std::string(300, 'x'));
  expect_round_trips(std::vector{true, false, true}, std::deque{1, 2}, std::list{3, 4},
                     std::set{5, 6}, std::multimap<int, int>{{1, 2}, {1, 1}},
                     std::unordered_map<std::string, int>{{"a", 1}, {"b", 2}});
  expect_round_trips(std::array<std::string, 2>{"a", "b"}, std::array{1, 2, 3},
                     std::tuple('a', 2., std::pair(3, std::string("four"))), std::optional<int>(),
                     std::vector<std::vector<int>>{{}, {1}}, example(), Nested{});
}

struct Corner {
  double position[3];
  std::int64_t block;
  friend bool operator==(const Corner&, const Corner&) = default;
};

struct WithArrays {
  char initial;
  float table[40][2];
  std::string names[2];
  bool flags[3];
  Padded eddies[2];
  std::vector<Corner> corners;
  std::optional<int> last[1];
  friend bool operator==(const WithArrays&, const WithArrays&) = default;
};

struct OnlyAnArray {
  int counts[100];
};

TEST(Serialize, RoundTripsStructsWithCArrays) {
  WithArrays value{'w', {}, {"a", "bc"}, {true, false, true}, {}, {{{1, 2, 3}, 4}}, {5}};
  value.table[39][1] = 7;
  value.eddies[1].area = 8;
  expect_round_trips(value, value.corners[0]);
  static_assert(detail::is_packed<Corner>() && detail::is_packed<OnlyAnArray>());
  EXPECT_EQ(serialized_size(value.eddies), 2 * serialized_size(Padded()));  // without padding
}

TEST(Serialize, SetsAsideTheFloatsOfCArrays) {
  FloatValues floats;
  Writer(nullptr, floats)(Corner{{1, 2, 3}, 4});
  EXPECT_EQ(floats.doubles, (std::vector<double>{1, 2, 3}));
}

struct Image {
  int rows = 0;
  std::vector<float> pixels;

  auto begin() const { return pixels.begin(); }
  auto end() const { return pixels.end(); }
  float* data() { return pixels.data(); }
  const float* data() const { return pixels.data(); }
  std::size_t size() const { return pixels.size(); }
  void resize(std::size_t count) { pixels.resize(count); }
};

TEST(Serialize, SavesAllFieldsOfAStructThatCanBeLoopedOver) {
  const auto copy = from_bytes<Image>(to_bytes(Image{3, {1, 2}}));
  EXPECT_EQ(copy.rows, 3);
  EXPECT_EQ(copy.pixels, (std::vector<float>{1, 2}));
}

struct Layer {
  std::vector<float> cells;
  int level = 0;
  void serialize(auto& archive) { archive(cells, level); }
};
struct NamedLayer final : Layer {};
struct CountedLayer final : Layer {
  bool is_counted = false;  // in the padding of the base
};
struct Row : std::vector<float> {};

TEST(Serialize, TakesADerivedClassOnlyIfItAddsNoFields) {
  static_assert(sizeof(CountedLayer) == sizeof(Layer) && detail::OutgrowsItsBase<CountedLayer>);
  EXPECT_EQ(from_bytes<NamedLayer>(to_bytes(NamedLayer{{{}, 2}})).level, 2);
  EXPECT_EQ(from_bytes<Row>(to_bytes(Row{{1, 2}})).back(), 2);
}

TEST(Serialize, RoundTripsPointersAndArrays) {
  EXPECT_EQ(*from_bytes<std::unique_ptr<int>>(to_bytes(std::make_unique<int>(4))), 4);
  EXPECT_EQ(from_bytes<std::shared_ptr<const int>>(to_bytes(std::shared_ptr<const int>())),
            nullptr);

  Array<float> array(Box{{-1, 2}, {1, 5}});
  array(0, 4) = 7;
  const auto copy = from_bytes<Array<float>>(to_bytes(array));
  EXPECT_EQ(copy.box(), array.box());
  EXPECT_EQ(copy(0, 4), 7);
}

TEST(Serialize, NeverWritesPadding) {
  const auto bytes_over = [](int dirt) {
    std::vector<Padded> values(1);
    std::memset(values.data(), dirt, sizeof(Padded));
    values[0].spin = Spin::cyclonic;
    values[0].area = 3;
    values[0].merged = true;
    return to_bytes(values);
  };
  EXPECT_EQ(bytes_over(0x00), bytes_over(0xff));
  EXPECT_EQ(bytes_over(0).size(), 1U + 1 + 8 + 1);
}

TEST(Serialize, RefusesAValueThatIsCutOffOrFollowedByMore) {
  const Bytes whole = to_bytes(example());
  for (std::size_t size = 0; size < whole.size(); ++size) {
    EXPECT_THROW(from_bytes<Nested>(whole.slice(0, size)), Malformed) << size;
  }
  EXPECT_THROW(from_bytes<Nested>(to_bytes(example(), 'x')), Malformed);
}

TEST(Serialize, RefusesHostileLengthsBeforeAllocating) {
  // Times 8, this length of 2^61 wraps round to 0.
  const Bytes huge = Bytes::copy_of("\x80\x80\x80\x80\x80\x80\x80\x80\x20 and more");
  EXPECT_THROW(from_bytes<std::vector<double>>(huge), Malformed);
  EXPECT_THROW(from_bytes<std::vector<std::string>>(huge), Malformed);
  EXPECT_THROW(from_bytes<Bytes>(huge), Malformed);
  EXPECT_THROW((from_bytes<std::variant<int, char>>(huge)), Malformed);
  EXPECT_THROW(from_bytes<std::string>(Bytes::copy_of(std::string(20, '\xff'))), Malformed);
}

TEST(Serialize, DamagedBytesGiveAValueOrMalformed) {
  std::mt19937 random(1);
  int refused = 0;
  for (int trial = 0; trial < 5000; ++trial) {
    const Bytes bytes = to_bytes(example());
    for (int hits = 0; hits < 2; ++hits) {
      bytes.data()[random() % bytes.size()] = static_cast<std::byte>(random());
    }
    try {
      expect_round_trips(to_bytes(from_bytes<Nested>(bytes)));
    } catch (const Malformed&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 0);
}

TEST(Serialize, NestedBytesAreAlignedSlices) {
  const Bytes whole = to_bytes('x', Bytes::copy_of("inner"));
  const auto [mark, inner] = from_bytes<std::pair<char, Bytes>>(whole);
  EXPECT_EQ(inner.text(), "inner");
  EXPECT_EQ(inner.data(), whole.data() + detail::alignment);
}

TEST(Serialize, SplicesPutBackGiveThePlainBytes) {
  const Bytes large = Bytes::copy_of(std::string(5001, 'L'));
  const std::tuple value('a', large, Bytes::copy_of("small"), large, 'z');
  Writer::Splices splices;
  Writer measure(nullptr, &splices);
  measure(value);
  const Bytes rest(measure.size());
  Writer(rest.data(), &splices)(value);
  ASSERT_EQ(splices.size(), 2U);
  EXPECT_EQ(splices[0].second.data(), large.data());

  std::string joined(rest.text());
  for (const auto& [offset, bytes] : std::views::reverse(splices)) {
    joined.insert(offset, bytes.text());
  }
  EXPECT_EQ(joined, to_bytes(value).text());
}

}  // namespace
}  // namespace bw
