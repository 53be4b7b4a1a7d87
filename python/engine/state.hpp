#pragma once

#include <string>

#include "native_values.hpp"
#include "pickled.hpp"

namespace engine {

// The Python object that a block holds. It shares nothing that can change with the script, or with
// other blocks: what they share would be changed by all of them, and be parted by a recovery.
class State {
 public:
  State() = default;
  explicit State(nb::object object) : pickled_{std::move(object)} {}

  // For a callback. Any may put a shared object into the state, and is then followed by set() or
  // unshare(); or if it returns a part of the state, which would seem shared, by the next of these.
  nb::handle object();
  // For a callback that only finds cells, while those of an earlier one may still be held.
  nb::handle object_to_search();

  // Takes what a callback returned as the state, and unshares it.
  void set(nb::object object);

  // If the state reaches an array, a list or another changeable object that something else holds
  // too, replaces it with a copy. This looks at every reference in the state.
  void unshare();

  NativeValues& native() { return native_; }

  void serialize(auto& archive) { archive(pickled_, native_); }

 private:
  Pickled<Views::kept> pickled_;
  NativeValues native_;
  bool may_share_ = false;
  // Sorted. Those that seemed shared even in a fresh copy, since an object of an extension holds
  // references that it does not show. They are held, or a new object could take the place of one.
  std::vector<nb::object> seem_shared_;
};

}  // namespace engine
