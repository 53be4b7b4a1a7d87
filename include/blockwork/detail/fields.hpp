#pragma once

// Finds the fields of a plain struct, so that it serializes with no code at all.

#include <cstddef>
#include <exception>
#include <tuple>
#include <type_traits>

namespace bw::detail {

struct AnyField {
  template <class T>
  operator T() const {  // NOLINT(google-explicit-constructor)
    // Never called, but Clang wants a definition for an optional field of a type with no linkage.
    std::terminate();
  }
};

inline constexpr std::size_t max_fields = 24;

// The most initializers that T takes. That is its number of fields, unless one is a C array, which
// takes an initializer for each of its elements.
template <class T, class... Fields>
constexpr std::size_t count_initializers() {
  if constexpr (sizeof...(Fields) <= max_fields && requires { T{Fields{}..., AnyField{}}; }) {
    return count_initializers<T, Fields..., AnyField>();
  } else {
    return sizeof...(Fields);
  }
}

// A pair of empty braces initializes one whole field, even a C array. So if T takes some pairs and
// then nothing more, their number is that of its fields. A field with an explicit default
// constructor takes no braces, and then the initializers are counted instead.
template <class T>
constexpr std::size_t count_fields() {
  if constexpr (count_initializers<T>() == 0) return 0;
#define BW_BRACES(n, ...)             \
  else if constexpr (                 \
      requires { T{__VA_ARGS__}; } && \
      !requires {                     \
        T{__VA_ARGS__, AnyField{}};   \
      }) return n;
#define BW_4 \
  {}, {}, {}, {}
  BW_BRACES(1, {})
  BW_BRACES(2, {}, {})
  BW_BRACES(3, {}, {}, {})
  BW_BRACES(4, BW_4)
  BW_BRACES(5, BW_4, {})
  BW_BRACES(6, BW_4, {}, {})
  BW_BRACES(7, BW_4, {}, {}, {})
  BW_BRACES(8, BW_4, BW_4)
  BW_BRACES(9, BW_4, BW_4, {})
  BW_BRACES(10, BW_4, BW_4, {}, {})
  BW_BRACES(11, BW_4, BW_4, {}, {}, {})
  BW_BRACES(12, BW_4, BW_4, BW_4)
  BW_BRACES(13, BW_4, BW_4, BW_4, {})
  BW_BRACES(14, BW_4, BW_4, BW_4, {}, {})
  BW_BRACES(15, BW_4, BW_4, BW_4, {}, {}, {})
  BW_BRACES(16, BW_4, BW_4, BW_4, BW_4)
  BW_BRACES(17, BW_4, BW_4, BW_4, BW_4, {})
  BW_BRACES(18, BW_4, BW_4, BW_4, BW_4, {}, {})
  BW_BRACES(19, BW_4, BW_4, BW_4, BW_4, {}, {}, {})
  BW_BRACES(20, BW_4, BW_4, BW_4, BW_4, BW_4)
  BW_BRACES(21, BW_4, BW_4, BW_4, BW_4, BW_4, {})
  BW_BRACES(22, BW_4, BW_4, BW_4, BW_4, BW_4, {}, {})
  BW_BRACES(23, BW_4, BW_4, BW_4, BW_4, BW_4, {}, {}, {})
  BW_BRACES(24, BW_4, BW_4, BW_4, BW_4, BW_4, BW_4)
#undef BW_4
#undef BW_BRACES
  else return count_initializers<T>();
}

// A tuple of references to the fields. A wrong count cannot go unnoticed, since the structured
// binding would not compile. If that happens to your struct (it has a base class or a reference),
// give it `void serialize(auto& archive) { archive(a, b); }`.
template <class T>
auto fields_of(T& value) {
  constexpr std::size_t count = count_fields<std::remove_const_t<T>>();
  static_assert(count <= max_fields, "give this struct a serialize(archive) member");
  if constexpr (std::is_empty_v<T>) return std::tie();
#define BW_FIELDS(n, ...)                                            \
  else if constexpr (count == (n)) {                                 \
    auto& [__VA_ARGS__] = value; /* a base class? Add serialize() */ \
    return std::tie(__VA_ARGS__);                                    \
  }
  BW_FIELDS(1, a)
  BW_FIELDS(2, a, b)
  BW_FIELDS(3, a, b, c)
  BW_FIELDS(4, a, b, c, d)
  BW_FIELDS(5, a, b, c, d, e)
  BW_FIELDS(6, a, b, c, d, e, f)
  BW_FIELDS(7, a, b, c, d, e, f, g)
  BW_FIELDS(8, a, b, c, d, e, f, g, h)
  BW_FIELDS(9, a, b, c, d, e, f, g, h, i)
  BW_FIELDS(10, a, b, c, d, e, f, g, h, i, j)
  BW_FIELDS(11, a, b, c, d, e, f, g, h, i, j, k)
  BW_FIELDS(12, a, b, c, d, e, f, g, h, i, j, k, l)
  BW_FIELDS(13, a, b, c, d, e, f, g, h, i, j, k, l, m)
  BW_FIELDS(14, a, b, c, d, e, f, g, h, i, j, k, l, m, n)
  BW_FIELDS(15, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o)
  BW_FIELDS(16, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p)
  BW_FIELDS(17, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q)
  BW_FIELDS(18, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r)
  BW_FIELDS(19, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s)
  BW_FIELDS(20, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t)
  BW_FIELDS(21, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u)
  BW_FIELDS(22, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v)
  BW_FIELDS(23, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w)
  BW_FIELDS(24, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x)
#undef BW_FIELDS
}

}  // namespace bw::detail
