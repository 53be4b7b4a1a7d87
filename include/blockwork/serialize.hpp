#pragma once

// Turns values into bytes and back. Numbers, enums, C arrays, standard containers, tuples,
// optionals, variants, unique pointers and plain structs of these need no code. Any other class
// needs one line:
//
//   void serialize(auto& archive) { archive(first_, second_); }
//
// A type that would be saved only in part does not compile. Two shared pointers to one object come
// back as pointers to two, so the object must be const.
//
// Equal values give equal bytes (padding is never written), which replay relies on. Unordered
// containers are the exception: in a message, they can turn a replay into a rollback. Reading
// checks every length against what is left before it allocates, and throws Malformed.

#include <algorithm>
#include <array>
#include <blockwork/bytes.hpp>
#include <blockwork/detail/fields.hpp>
#include <blockwork/errors.hpp>
#include <blockwork/varint.hpp>
#include <chrono>
#include <complex>
#include <cstdint>
#include <memory>
#include <optional>
#include <ranges>
#include <variant>
#include <vector>

namespace bw {
namespace detail {

template <class T, template <class...> class Template>
inline constexpr bool is_a = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool is_a<Template<Arguments...>, Template> = true;

struct AnyArchive {
  void operator()(auto&&...) {}
};
template <class T>
concept SerializesItself = requires(T& value, AnyArchive& archive) {
  value.serialize(archive);
};
template <class T>
concept TupleLike = requires {
  std::tuple_size<T>::value;
};
template <class T>
concept Nullable = is_a<T, std::optional> || is_a<T, std::unique_ptr> || is_a<T, std::shared_ptr>;

// Converts only to a base class of T.
template <class T>
struct AnyBaseOf {
  template <class Base>
  requires std::is_base_of_v<Base, T> &&(!std::is_same_v<Base, T>)operator Base() const {  // NOLINT
    std::terminate();  // never called; see AnyField
  }
};

// It is saved by its fields, even if it can also be looped over.
template <class T>
concept PlainStruct = std::is_class_v<T> && std::is_aggregate_v<T> && !TupleLike<T> && !requires {
  T{AnyBaseOf<T>{}};
};

// A range that holds nothing but its elements. Any other class that has begin() and end() may have
// fields besides, so it must be a container in the standard's sense, a view, or vouch for itself.
template <class T>
concept Container = std::ranges::sized_range<T> && !PlainStruct<T> &&
                    (
                        std::ranges::view<T> || requires { typename T::allocator_type; } ||
                        requires { typename T::HoldsOnlyItsElements; });

// A container is read back with a default comparator, hash and equality.
template <class T>
concept HasStatefulOrder = requires {
  requires !std::is_empty_v<typename T::key_compare>;
}
|| requires { requires !std::is_empty_v<typename T::hasher>; }
|| requires { requires !std::is_empty_v<typename T::key_equal>; };

// True if the memory of a T is its serialized form: any bits are valid and there is no padding.
template <class T>
constexpr bool is_packed() {
  if constexpr (std::is_arithmetic_v<T> || std::is_enum_v<T>) {
    return !std::is_same_v<T, bool>;
  } else if constexpr (is_a<T, std::complex> || is_a<T, std::chrono::duration>) {
    return true;
  } else if constexpr (!std::is_aggregate_v<T> || !std::is_trivially_copyable_v<T> ||
                       SerializesItself<T>) {
    return false;
  } else if constexpr (std::ranges::range<T> && !PlainStruct<T>) {
    return is_packed<std::ranges::range_value_t<T>>();
  } else {
    return []<class... Fields>(std::tuple<Fields&...>*) {
      return (is_packed<std::remove_const_t<Fields>>() && ...) &&
             (sizeof(Fields) + ... + 0) == sizeof(T);
    }(static_cast<decltype(fields_of(std::declval<T&>()))*>(nullptr));
  }
}

template <class T>
concept PackedRange = Container<T> && std::ranges::contiguous_range<T> &&
    is_packed<std::ranges::range_value_t<T>>();

// Never defined: names the class that declares a member.
template <class Owner, class Member>
Owner* owner_of(Member Owner::*);

// The padding at the end of a class, in which a derived class may put fields of its own.
template <class T, std::size_t Count = 1>
constexpr std::size_t tail_padding() {
  if constexpr (Count >= alignof(T)) {
    return Count - 1;
  } else if constexpr (std::is_final_v<T>) {
    struct Followed {
      [[no_unique_address]] T first;
      char more[Count];  // NOLINT(modernize-avoid-c-arrays)
    };
    return sizeof(Followed) > sizeof(T) ? Count - 1 : tail_padding<T, Count + 1>();
  } else {
    struct Followed : T {
      char more[Count];  // NOLINT(modernize-avoid-c-arrays)
    };
    return sizeof(Followed) > sizeof(T) ? Count - 1 : tail_padding<T, Count + 1>();
  }
}

template <class T, class Base>
constexpr bool adds_fields(Base* /*base*/) {
  if constexpr (std::is_same_v<T, Base> || sizeof(Base) < sizeof(T)) {
    return sizeof(Base) < sizeof(T);
  } else if constexpr (std::is_empty_v<Base>) {
    return !std::is_empty_v<T>;
  } else {
    return tail_padding<T>() < tail_padding<Base>();
  }
}

// Whether T adds fields to a base class that would be saved in its stead, as does
// `struct Tile : std::vector<float> { int count; }`.
template <class T>
concept OutgrowsItsBase =
    (adds_fields<T>(decltype(owner_of(&T::template serialize<AnyArchive>)){})) ||
    (!SerializesItself<T> && adds_fields<T>(decltype(owner_of(&T::size)){})) ||
    (!SerializesItself<T> && adds_fields<T>(decltype(owner_of(&T::max_size)){}));

// Nested Bytes start at a multiple of this, so that they can be viewed in place as arrays.
inline constexpr std::size_t alignment = 8;
constexpr std::size_t padding_after(std::size_t size) { return -size % alignment; }

}  // namespace detail

// The floating-point numbers of a value, in order.
struct FloatValues {
  std::vector<float> singles;
  std::vector<double> doubles;
};

// Appends values to memory that the caller owns, and which must be large enough: measure first. It
// is one of the two archives that a `serialize` member is given.
class Writer {
 public:
  // Large Bytes that were left out of the output, and the offset at which each belongs.
  using Splices = std::vector<std::pair<std::size_t, Bytes>>;

  // Without `out`, only measures. With `splices`, refers to large Bytes instead of copying them.
  explicit Writer(std::byte* out = nullptr, Splices* splices = nullptr)
      : out_(out), splices_(splices) {}

  // For comparing values, not for reading back: it sets floating-point numbers aside, and sorts
  // unordered containers.
  Writer(std::byte* out, FloatValues& floats) : Writer(out) { floats_ = &floats; }
  Writer(const Writer&) = delete;  // take the archive by reference: serialize(auto& archive)

  bool splits_floats() const { return floats_ != nullptr; }

  void operator()(const auto&... values) { (write(values), ...); }
  std::size_t size() const { return size_; }
  bool only_measures() const { return out_ == nullptr; }

 private:
  static constexpr std::size_t min_splice_bytes = 2048;

  void raw(const void* data, std::size_t size) {
    if (out_ != nullptr && size > 0) std::memcpy(out_ + size_, data, size);
    size_ += size;
  }

  template <class T>
  void packed(const T* values, std::size_t count) {
    if constexpr (std::is_floating_point_v<T> || std::is_class_v<T> || std::is_array_v<T>) {
      if (splits_floats()) [[unlikely]] {
        for (const T& value : std::span(values, count)) set_aside(value);
        return;
      }
    }
    raw(values, count * sizeof(T));
  }

  template <class T>
  void set_aside(const T& value) {
    if constexpr (std::is_same_v<T, float>) {
      floats_->singles.push_back(value);
    } else if constexpr (std::is_floating_point_v<T>) {
      floats_->doubles.push_back(static_cast<double>(value));
    } else if constexpr (detail::is_a<T, std::complex>) {
      (*this)(value.real(), value.imag());
    } else if constexpr (detail::is_a<T, std::chrono::duration>) {
      write(value.count());
    } else if constexpr (std::ranges::range<T> && !detail::PlainStruct<T>) {
      for (const auto& element : value) write(element);
    } else {
      std::apply(*this, detail::fields_of(value));
    }
  }

  template <class T>
  void write_sorted(const T& container) {
    std::vector<std::pair<Bytes, const typename T::value_type*>> elements;
    for (const auto& element : container) {
      Writer measure;
      measure(element);
      Writer(elements.emplace_back(Bytes(measure.size()), &element).first.data())(element);
    }
    std::ranges::sort(elements, {}, [](const auto& entry) { return entry.first.text(); });
    for (const auto& entry : elements) write(*entry.second);
  }

  void length(std::uint64_t number) {
    write_varint(number, [this](std::uint8_t byte) { write(byte); });
  }

  void write(const Bytes& bytes) {
    length(bytes.size());
    if (bytes.empty()) return;
    constexpr std::uint64_t zeros = 0;
    raw(&zeros, detail::padding_after(size_ + spliced_));
    if (splices_ == nullptr || bytes.size() < min_splice_bytes) {
      raw(bytes.data(), bytes.size());
      return;
    }
    if (out_ != nullptr) splices_->emplace_back(size_, bytes);
    spliced_ += bytes.size();
  }

  template <class T>
  void write(const T& value) {
    static_assert(!detail::OutgrowsItsBase<T>,
                  "only the base class would be saved: make it a member instead");
    if constexpr (detail::SerializesItself<T>) {
      const_cast<T&>(value).serialize(*this);
    } else if constexpr (std::is_same_v<T, bool> || detail::is_packed<T>()) {
      packed(&value, 1);
    } else if constexpr (detail::Nullable<T>) {
      write(static_cast<bool>(value));
      using Held = std::remove_cvref_t<decltype(*value)>;
      static_assert(
          detail::is_a<T, std::optional> || !std::is_polymorphic_v<Held> || std::is_final_v<Held>,
          "a pointer to a base class would lose the derived part: use std::variant");
      static_assert(!detail::is_a<T, std::shared_ptr> ||
                        std::is_const_v<std::remove_reference_t<decltype(*value)>>,
                    "a recovery would part shared pointers: use std::shared_ptr<const T>, "
                    "std::unique_ptr, or an index into a vector");
      if (value) write(*value);
    } else if constexpr (detail::is_a<T, std::variant>) {
      length(value.index());
      std::visit(*this, value);
    } else if constexpr (detail::TupleLike<T>) {
      std::apply(*this, value);
    } else if constexpr (std::is_array_v<T>) {
      for (const auto& element : value) write(element);
    } else if constexpr (detail::PackedRange<T>) {
      length(value.size());
      packed(value.data(), value.size());
    } else if constexpr (detail::Container<T>) {
      static_assert(!std::is_empty_v<typename T::value_type>, "send a count instead");
      static_assert(!detail::HasStatefulOrder<T>,
                    "a container's comparator or hash would be lost: use one that has no fields");
      length(value.size());
      if constexpr (requires { typename T::hasher; }) {
        if (splits_floats()) return write_sorted(value);
      }
      for (const auto& element : value) write(element);
    } else {
      static_assert(std::is_aggregate_v<T>, "give this class a serialize(archive) member");
      std::apply(*this, detail::fields_of(value));
    }
  }

  std::byte* out_;
  Splices* splices_;
  FloatValues* floats_ = nullptr;
  std::size_t size_ = 0;
  std::size_t spliced_ = 0;
};

// Reads values in the order in which a Writer wrote them, and throws Malformed if the bytes do not
// hold them. It is the other archive that a `serialize` member is given.
class Reader {
 public:
  // `bytes` outlives the reader. Nested Bytes come out as slices of it.
  explicit Reader(const Bytes& bytes) : bytes_(bytes) {}
  Reader(const Reader&) = delete;  // take the archive by reference: serialize(auto& archive)

  void operator()(auto&... values) { (read(values), ...); }
  std::size_t left() const { return bytes_.size() - offset_; }

 private:
  const std::byte* take(std::size_t size) {
    if (size > left()) throw Malformed("the bytes end in the middle of a value");
    return bytes_.data() + std::exchange(offset_, offset_ + size);
  }

  std::uint64_t number() {
    return read_varint([this] { return *take(1); });
  }

  std::size_t length(std::size_t element_bytes) {
    const std::uint64_t count = number();
    if (count > left() / element_bytes) throw Malformed("a length runs past the end of the bytes");
    return count;
  }

  template <class T>
  T next() {
    T value{};
    read(value);
    return value;
  }

  void read(bool& value) { value = *take(1) != std::byte{0}; }

  void read(Bytes& bytes) {
    const std::size_t size = length(1);
    if (size > 0) take(detail::padding_after(offset_));
    take(size);
    bytes = size > 0 ? bytes_.slice(offset_ - size, size) : Bytes();
  }

  template <class... Choices>
  void read(std::variant<Choices...>& value) {
    const std::uint64_t index = number();
    if (index >= sizeof...(Choices)) throw Malformed("a variant holds an unknown choice");
    [&]<std::size_t... I>(std::index_sequence<I...>) {
      ((I == index ? read(value.template emplace<I>()) : void()), ...);
    }
    (std::index_sequence_for<Choices...>{});
  }

  template <detail::Nullable T>
  void read(T& value) {
    using Held = std::remove_cvref_t<decltype(*value)>;
    value.reset();
    if (!next<bool>()) return;
    if constexpr (detail::is_a<T, std::optional>) {
      read(value.emplace(Held{}));
    } else {
      value = std::make_unique<Held>(next<Held>());
    }
  }

  template <class T>
  void read(T& value) {
    if constexpr (detail::SerializesItself<T>) {
      value.serialize(*this);
    } else if constexpr (detail::is_packed<T>()) {
      std::memcpy(static_cast<void*>(&value), take(sizeof value), sizeof value);
    } else if constexpr (detail::TupleLike<T>) {
      std::apply(*this, value);
    } else if constexpr (std::is_array_v<T>) {
      for (auto& element : value) read(element);
    } else if constexpr (detail::PackedRange<T>) {
      value.resize(length(sizeof *value.data()));
      const std::size_t size = value.size() * sizeof *value.data();
      if (size > 0) std::memcpy(static_cast<void*>(value.data()), take(size), size);
    } else if constexpr (detail::Container<T>) {
      read_elements(value);
    } else {
      std::apply(*this, detail::fields_of(value));
    }
  }

  // Grows only as elements really arrive, since a small element may decode to a large one.
  template <class T>
  void read_elements(T& container) {
    container.clear();
    for (std::size_t count = length(1); count > 0; --count) {
      if constexpr (requires { typename T::mapped_type; }) {
        using Entry = std::pair<typename T::key_type, typename T::mapped_type>;
        container.insert(container.end(), next<Entry>());
      } else {
        container.insert(container.end(), next<typename T::value_type>());
      }
    }
  }

  const Bytes& bytes_;
  std::size_t offset_ = 0;
};

// The size of what to_bytes would return.
std::size_t serialized_size(const auto&... values) {
  Writer measure;
  measure(values...);
  return measure.size();
}

// The values, one after another, in a new buffer.
Bytes to_bytes(const auto&... values) {
  Bytes bytes(serialized_size(values...));
  Writer(bytes.data())(values...);
  return bytes;
}

// The inverse of to_bytes. Throws Malformed unless the bytes hold exactly one T. Any Bytes inside
// the result share the buffer.
template <class T>
T from_bytes(const Bytes& bytes) {
  T value{};
  Reader reader(bytes);
  reader(value);
  if (reader.left() > 0) throw Malformed("bytes are left over after the value");
  return value;
}

}  // namespace bw
