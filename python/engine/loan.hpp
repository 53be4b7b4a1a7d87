#pragma once

#include "engine.hpp"

namespace engine {

// Python's hold on something that lasts only as long as a callback.
template <class T>
struct Borrowed {
  T* thing;

  T& get() const {
    if (thing != nullptr) return *thing;
    throw std::logic_error("a block or an outbox was used after its callback had returned");
  }
};

template <class T>
class Loan {
 public:
  explicit Loan(T& thing) : object_(nb::cast(Borrowed<T>{&thing})) {}
  Loan(const Loan&) = delete;
  ~Loan() { nb::inst_ptr<Borrowed<T>>(object_)->thing = nullptr; }

  nb::handle object() const { return object_; }

 private:
  nb::object object_;
};

nb::object call_for(const bw::Block& block, nb::handle callback, const auto&... arguments) {
  return call_back(callback, arguments..., Loan(block).object());
}

inline auto valuer(Callback value_of) {
  return [value_of](State& state, const bw::Block& block) {
    return Value{call_for(block, value_of, state.object())};
  };
}

inline auto combiner(Callback combine) {
  return [combine](const Value& earlier, const Value& later) {
    return Value{call_back(combine, earlier.object, later.object)};
  };
}

}  // namespace engine
