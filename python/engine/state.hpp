#pragma once

#include "native_values.hpp"
#include "pickled.hpp"

namespace engine {

// The Python object that a block holds. It shares nothing that can change with the script, or with
// other blocks: what they share would be changed by all of them, and be parted by a recovery.
class State {
 public:
  State() = default;
  explicit State(nb::object object) : pickled_{std::move(object)} {}

  nb::handle object() const { return pickled_.object; }

  // Takes what a callback returned as the state. If that reaches an array, a list or another
  // changeable object that something else holds too, it takes a copy instead. Only the first few
  // hundred references of a state are looked at.
  void set(nb::object object);

  NativeValues& native() { return native_; }

  void serialize(auto& archive) { archive(pickled_, native_); }

 private:
  Pickled<Views::kept> pickled_;
  NativeValues native_;
  // How many objects still seemed shared in the last copy, such as the members of an enum.
  std::size_t shared_in_copy_ = 0;
};

}  // namespace engine
