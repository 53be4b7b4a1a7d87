#pragma once

// Reads bytes that cannot be trusted, and Thrift's compact protocol in them.

#include <cstdint>
#include <stdexcept>
#include <string_view>

namespace bw::io::parquet {

struct Damaged : std::runtime_error {
  using std::runtime_error::runtime_error;
};

inline void expect(bool condition, const char* otherwise) {
  if (!condition) throw Damaged(otherwise);
}

// Every call throws Damaged rather than read beyond the end.
class Cursor {
 public:
  explicit Cursor(std::string_view bytes) : rest_(bytes) {}

  std::string_view rest() const { return rest_; }

  std::string_view take(std::uint64_t size) {
    expect(size <= rest_.size(), "a part of it is cut short");
    const std::string_view taken = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return taken;
  }
  std::uint8_t byte() { return static_cast<std::uint8_t>(take(1)[0]); }
  std::uint64_t varint() {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const std::uint64_t next = byte();
      value |= (next & 0x7f) << shift;
      if (next < 0x80) return value;
    }
    throw Damaged("a number has no end");
  }
  std::int64_t zigzag() {
    const std::uint64_t value = varint();
    return static_cast<std::int64_t>(value >> 1 ^ -(value & 1));
  }

  // These read the value of a field, or an element of a list, and check that it has that type.
  bool boolean() { return type_ == no ? (begin(no), false) : (begin(yes), true); }
  std::int64_t integer() {
    if (type_ == i8) return begin(i8), byte();
    return begin(type_ == i16 || type_ == i32 ? type_ : i64), zigzag();
  }
  std::string_view text() { return begin(binary), take(varint()); }
  // Calls `visit` with the id of each field, and skips the fields that it does not read.
  void fields(const auto& visit) {
    begin(nested);
    expect(++depth_ < max_depth, "its structs are nested too deeply");
    std::uint64_t id = 0;
    while (const std::uint8_t head = byte()) {
      id = head >> 4 == 0 ? zigzag() : id + (head >> 4);
      read_or_skip(head, [&] { visit(id); });
    }
    --depth_;
  }
  void elements(const auto& visit) {
    begin(list);
    expect(++depth_ < max_depth, "its lists are nested too deeply");
    const std::uint8_t head = byte();
    for (std::uint64_t left = head >> 4 == 15 ? varint() : head >> 4; left > 0; --left) {
      read_or_skip((head & 15) <= no ? std::uint8_t{i8} : head, visit);  // here a bool has a byte
    }
    --depth_;
  }

 private:
  enum Type : std::uint8_t { yes = 1, no, i8, i16, i32, i64, real, binary, list, nested = 12 };
  static constexpr int max_depth = 16;

  void begin(Type type) {
    expect(type_ == type, "a field has the wrong type");
    is_read_ = true;
  }
  void read_or_skip(std::uint8_t head, const auto& visit) {
    type_ = static_cast<Type>(head & 15);
    is_read_ = false;
    visit();
    if (!is_read_) skip();
    is_read_ = true;
    type_ = nested;
  }
  void skip() {
    if (type_ <= no) return void(boolean());
    if (type_ <= i64) return void(integer());
    if (type_ == real) return void(take(8));
    if (type_ == binary) return void(text());
    if (type_ == list) return elements([] {});
    fields([](std::uint64_t /*id*/) {});
  }

  std::string_view rest_;
  Type type_ = nested;  // of the next value; outside any struct there are only structs
  bool is_read_ = false;
  int depth_ = 0;
};

}  // namespace bw::io::parquet
