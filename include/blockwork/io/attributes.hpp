#pragma once

// What tables and fields share: the types of their values, and ways to make attributes.

#include <bit>
#include <blockwork/io/variable.hpp>
#include <type_traits>

namespace bw {

template <class T>
constexpr DataType data_type_of() {
  static_assert(std::is_arithmetic_v<T> && !std::is_same_v<T, bool> && sizeof(T) <= 8,
                "an output holds float, double or integers: write a bool as a std::int8_t");
  if constexpr (std::is_floating_point_v<T>) {
    return sizeof(T) == 4 ? DataType::float32 : DataType::float64;
  } else {
    const int offset = 2 * std::countr_zero(sizeof(T)) + (std::is_signed_v<T> ? 0 : 1);
    return static_cast<DataType>(static_cast<int>(DataType::int8) + offset);
  }
}

// A type as NumPy describes it, which covers more than DataType does.
struct ElementType {
  enum class Kind : char {
    boolean = 'b',
    integer = 'i',
    unsigned_integer = 'u',
    real = 'f',
    complex = 'c',  // only in Zarr
    text = 'S',     // UTF-8, padded with zeros; only for coordinates
    bytes = 'V',    // the same, but readers do not decode them
  };
  Kind kind = Kind::real;
  std::uint32_t bytes = 8;

  bool is_string() const { return kind == Kind::text || kind == Kind::bytes; }

  friend bool operator==(const ElementType&, const ElementType&) = default;
  void serialize(auto& archive) { archive(kind, bytes); }
};

ElementType element_type(DataType type);  // of a type of number

inline Attribute text_attribute(std::string text) { return {DataType::text, std::move(text), {}}; }

// Stored as T.
template <class T>
Attribute number_attribute(std::initializer_list<T> numbers) {
  Attribute attribute{data_type_of<T>(), "", std::vector<double>(numbers.begin(), numbers.end())};
  if constexpr (std::is_integral_v<T>) attribute.integers.assign(numbers.begin(), numbers.end());
  return attribute;
}

}  // namespace bw
