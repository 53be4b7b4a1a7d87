#pragma once

// Writes Thrift's compact protocol, in which Parquet keeps its page headers and its footer.

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace bw::io::parquet {

inline void add_varint(std::string& out, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) out += static_cast<char>(value | 0x80);
  out += static_cast<char>(value);
}

inline void add_zigzag(std::string& out, std::int64_t value) {
  add_varint(out, static_cast<std::uint64_t>(value) << 1 ^ static_cast<std::uint64_t>(value >> 63));
}

// Its fields must be given by rising id, in steps of at most 15.
class Struct {
 public:
  Struct& boolean(int id, bool value) { return field(id, value ? Type::yes : Type::no); }
  Struct& i8(int id, int value) {
    field(id, Type::i8).bytes_ += static_cast<char>(value);
    return *this;
  }
  Struct& i32(int id, auto value) { return field(id, Type::i32).add_number(value); }
  Struct& i64(int id, auto value) { return field(id, Type::i64).add_number(value); }
  Struct& text(int id, std::string_view value) { return field(id, Type::text).add_text(value); }
  Struct& nested(int id, const Struct& value) { return field(id, Type::nested).add_nested(value); }

  Struct& i32_list(int id, const auto& values) {
    begin_list(id, Type::i32, values.size());
    for (const auto value : values) add_number(value);
    return *this;
  }
  Struct& list_of_one_text(int id, std::string_view value) {
    begin_list(id, Type::text, 1);
    return add_text(value);
  }
  Struct& list(int id, const std::vector<Struct>& values) {
    begin_list(id, Type::nested, values.size());
    for (const Struct& value : values) add_nested(value);
    return *this;
  }

  std::string encoded() const { return bytes_ + '\0'; }
  static Struct from_encoded(std::string_view bytes) {  // no field can be added to it
    Struct whole;
    whole.bytes_ = bytes.substr(0, bytes.size() - 1);
    return whole;
  }

 private:
  enum class Type : std::uint8_t { yes = 1, no, i8, i32 = 5, i64, text = 8, list, nested = 12 };

  void add_nibbles(std::size_t high, Type low) {
    bytes_ += static_cast<char>(high << 4 | static_cast<std::size_t>(low));
  }
  Struct& field(int id, Type type) {
    add_nibbles(id - std::exchange(last_id_, id), type);
    return *this;
  }
  void begin_list(int id, Type element, std::size_t size) {
    field(id, Type::list).add_nibbles(std::min<std::size_t>(size, 15), element);
    if (size >= 15) add_varint(bytes_, size);
  }
  Struct& add_number(auto value) {
    add_zigzag(bytes_, static_cast<std::int64_t>(value));
    return *this;
  }
  Struct& add_text(std::string_view value) {
    add_varint(bytes_, value.size());
    bytes_ += value;
    return *this;
  }
  Struct& add_nested(const Struct& value) {
    bytes_.append(value.bytes_) += '\0';
    return *this;
  }

  std::string bytes_;
  int last_id_ = 0;
};

}  // namespace bw::io::parquet
