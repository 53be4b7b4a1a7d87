#pragma once

// Fits a job's typed callbacks to the engine, which knows only bytes.

#include <algorithm>
#include <bit>
#include <blockwork/detail/plan.hpp>
#include <cmath>
#include <compare>
#include <functional>
#include <type_traits>
#include <utility>

namespace bw::detail {

// Calls `callback`, with the block as its last argument if it takes one.
decltype(auto) call(const auto& callback, const Block& block, auto&... arguments) {
  if constexpr (std::is_invocable_v<decltype(callback), decltype(arguments)..., const Block&>) {
    return callback(arguments..., block);
  } else {
    static_assert(std::is_invocable_v<decltype(callback), decltype(arguments)...>,
                  "a callback is not `mutable`, and takes State&, then what its step gives it, "
                  "and then, if it likes, const bw::Block&");
    return callback(arguments...);
  }
}

// Never defined: a call compiles only if the function's first parameter is exactly `First`.
template <class First, class Returned, class... Rest>
void starts_with(const std::function<Returned(First, Rest...)>&);

// Whether `Callback` returns nothing, and its parameters can be exactly these.
template <class Callback, class... Parameters>
concept HasParameters = requires {
  static_cast<void (Callback::*)(Parameters...) const>(&Callback::operator());
};

// Whether `Callback` takes its first argument by value, and so would change only a copy. One with
// `auto` parameters has no signature to read, so the likely ones are tried.
template <class Callback, class First, class... Rest>
concept TakesCopy = requires(Callback callback) {
  starts_with<First>(std::function(callback));
}
|| HasParameters<Callback, First, Rest&...> ||
    HasParameters<Callback, First, Rest&..., const Block&>;

// Calls a callback that may change the state.
template <class Callback, class State, class... Rest>
decltype(auto) update(const Callback& callback, const Block& block, State& state, Rest&... rest) {
  static_assert(!TakesCopy<Callback, State, Rest...>,
                "take the state by reference (State&): changes to a copy would be lost");
  using Returned = decltype(call(callback, block, state, rest...));
  static_assert(!std::is_class_v<Returned> || !std::is_same_v<Returned, State>,
                "change the state in place: a new one that is returned would be lost");
  return call(callback, block, state, rest...);
}

// Calls the `send` of a quiet loop.
bool is_busy_after(const auto& send, const Block& block, auto& state, auto& outbox) {
  using Returned = std::decay_t<decltype(update(send, block, state, outbox))>;
  if constexpr (std::is_void_v<Returned>) {
    update(send, block, state, outbox);
    return false;
  } else {
    static_assert(std::is_same_v<Returned, bool>,
                  "in a quiet loop, send returns nothing, or a bool: whether it is still busy");
    return update(send, block, state, outbox);
  }
}

template <class Callback, class State>
using ValueOf = std::decay_t<decltype(call(std::declval<Callback&>(), std::declval<Block&>(),
                                           std::declval<State&>()))>;

template <class Combine>
concept IsMinOrMax = std::is_same_v<Combine, std::decay_t<decltype(std::ranges::min)>> ||
    std::is_same_v<Combine, std::decay_t<decltype(std::ranges::max)>>;

// The standard minimum and maximum keep a NaN that comes first and drop one that comes second, so
// they are not associative. They become so if a NaN is dropped in both places. A pair with a NaN
// has no such meaning, and is refused.
template <class T>
T extreme_of(T earlier, T later, const auto& min_or_max) {
  if constexpr (std::is_floating_point_v<T>) {
    if (std::isnan(earlier)) return later;
  } else if constexpr (std::three_way_comparable<T>) {
    if (std::compare_three_way()(earlier, later) == std::partial_ordering::unordered) {
      throw BadInput(
          "a minimum or maximum met values that have no order, such as pairs with a NaN: let a "
          "block without a value give -INFINITY for a maximum, or INFINITY for a minimum");
    }
  }
  return min_or_max(earlier, later);
}

// `earlier` then `later`, by a `combine` that either returns the result, or updates `earlier` and
// returns nothing.
template <class T, class Combine>
void combine_into(T& earlier, T later, const Combine& combine) {
  if constexpr (IsMinOrMax<Combine>) {
    earlier = extreme_of(std::move(earlier), std::move(later), combine);
  } else if constexpr (std::is_invocable_r_v<T, decltype(combine), T, T>) {
    T result = combine(std::move(earlier), std::move(later));  // which may return `earlier` itself
    earlier = std::move(result);
  } else if constexpr (TakesCopy<Combine, T, const T> || HasParameters<Combine, T, T>) {
    static_assert(sizeof(T) == 0, "combine must return the result, or take `earlier` as T&");
  } else {
    using Later = std::conditional_t<std::is_invocable_v<decltype(combine), T&, T>, T&&, T&>;
    static_assert(std::is_invocable_v<decltype(combine), T&, Later>,
                  "combine takes two of the merged values: T combine(T earlier, T later)");
    using Returned = std::decay_t<decltype(combine(earlier, static_cast<Later>(later)))>;
    if constexpr (std::is_void_v<Returned>) {
      combine(earlier, static_cast<Later>(later));
    } else {
      static_assert(std::is_same_v<Returned, T>,
                    "combine returns the merged type, or updates `earlier` and returns nothing");
      T result = combine(earlier, static_cast<Later>(later));
      earlier = std::move(result);
    }
  }
}

// Whether `combine` takes `later` by a reference through which it could change it.
template <class T, class Combine>
concept MayChangeLater =
    !std::is_invocable_r_v<T, const Combine&, T, T> &&
    !std::is_invocable_v<const Combine&, T&, T> && std::is_invocable_v<const Combine&, T&, T&>;

// Throws if `combine` builds its result in `later` and not in `earlier`, which would give the first
// block's value for all. A sound one may use up a `later` that adds nothing, but not in both
// orders.
template <class T>
void check_direction(const Bytes& a, const Bytes& b, const auto& combine) {
  const auto changes_only_later = [&](const Bytes& first, const Bytes& second) {
    T earlier = from_bytes<T>(first);
    T later = from_bytes<T>(second);
    if constexpr (std::is_void_v<decltype(combine(earlier, later))>) {
      combine(earlier, later);
    } else if (to_bytes(combine(earlier, later)) != first) {
      return false;
    }
    return to_bytes(earlier) == first && to_bytes(later) != second;
  };
  if (a != b && changes_only_later(a, b) && changes_only_later(b, a)) {
    throw std::logic_error("combine changes `later`, where its work is lost: change `earlier`");
  }
}

// How many of `count` values lie in the left branch of the one fixed binary tree. All merges
// bracket along it, so that all power-of-two schedules give the same bits.
constexpr std::size_t left_branch(std::size_t count) { return std::bit_floor(count - 1); }

template <class T>
T fold(std::span<const Bytes> values, const auto& combine) {
  if (values.size() == 1) return from_bytes<T>(values[0]);
  const std::size_t half = left_branch(values.size());
  T result = fold<T>(values.first(half), combine);
  combine_into(result, fold<T>(values.subspan(half), combine), combine);
  return result;
}

template <class T>
auto fold_by(auto combine) {
  if constexpr (std::is_arithmetic_v<T> && std::is_invocable_r_v<T, decltype(combine), T, T>) {
    using Returned = std::decay_t<std::invoke_result_t<decltype(combine), T, T>>;
    static_assert(std::is_same_v<Returned, T> || std::is_same_v<Returned, bool>,
                  "value_of and combine must return the same type of number, or each result "
                  "would be cut to fit: count with a long, and join bools with std::logical_or");
  }
  return [combine](std::span<const Bytes> values) {
    Bytes result = to_bytes(fold<T>(values, combine));
    if constexpr (MayChangeLater<T, decltype(combine)>) {
      for (std::size_t i = 1; i < values.size() && result == values[0]; ++i) {
        check_direction<T>(values[0], values[i], combine);
      }
    }
    return result;
  };
}

template <class T, class Combine, template <class> class... Operators>
inline constexpr bool is_one_of =
    ((std::is_same_v<Combine, Operators<void>> || std::is_same_v<Combine, Operators<T>>) || ...);

// Whether `Combine` is one of the standard operators on numbers, which round alike everywhere.
template <class T, class Combine>
inline constexpr bool is_standard_operator =
    std::is_arithmetic_v<T> &&
    (is_one_of<T, Combine, std::plus, std::multiplies, std::logical_or, std::logical_and,
               std::bit_or, std::bit_and, std::bit_xor> ||
     IsMinOrMax<Combine>);

struct ToVector {
  auto operator()(auto elements) const { return std::vector(elements.begin(), elements.end()); }
};

template <class Element>
std::span<Element> elements_in(const Bytes& bytes) {
  static_assert(is_packed<std::remove_const_t<Element>>() && alignof(Element) <= alignment,
                "an element is a number, or a plain struct of numbers with no padding");
  return {reinterpret_cast<Element*>(bytes.data()), bytes.size() / sizeof(Element)};
}

// The same tree, element by element. Nothing is decoded, and a buffer that nothing else refers to
// is written over.
template <class Element>
Bytes fold_arrays(std::span<const Bytes> values, const auto& combine) {
  const auto branch = [&](std::span<const Bytes> part, Bytes& made) -> const Bytes& {
    return part.size() == 1 ? part[0] : made = fold_arrays<Element>(part, combine);
  };
  if (values.size() == 1) return values[0];
  const std::size_t half = left_branch(values.size());
  std::array<Bytes, 2> made;
  const Bytes& earlier = branch(values.first(half), made[0]);
  const Bytes& later = branch(values.subspan(half), made[1]);
  Bytes result = earlier.is_shared() ? Bytes(earlier.size()) : earlier;

  const auto first = elements_in<const Element>(earlier);
  const auto second = elements_in<const Element>(later);
  const auto out = elements_in<Element>(result);
  if constexpr (MayChangeLater<Element, decltype(combine)>) {
    const auto is_same = [](const Element& a, const Element& b) {
      return std::memcmp(&a, &b, sizeof a) == 0;
    };
    const auto [a, b] = std::ranges::mismatch(first, second, is_same);
    if (a != first.end()) check_direction<Element>(to_bytes(*a), to_bytes(*b), combine);
  }
  for (std::size_t i = 0; i < out.size(); ++i) {
    Element element = first[i];
    combine_into(element, second[i], combine);
    out[i] = element;
  }
  return result;
}

template <class T>
SplitFloats split_bytes(const Bytes& value) {
  return split_floats(from_bytes<T>(value));
}

template <class Element>
SplitFloats split_array(const Bytes& value) {
  return split_floats(elements_in<const Element>(value));
}

template <class T>
T or_exit(const auto& make) {
  try {
    return make();
  } catch (...) {
    exit_on_error();
  }
}

}  // namespace bw::detail
