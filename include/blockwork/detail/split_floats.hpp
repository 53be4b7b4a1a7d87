#pragma once

// A value taken apart, so that --check can compare two of them without knowing their type.

#include <blockwork/serialize.hpp>

namespace bw::detail {

struct SplitFloats {
  FloatValues floats;
  Bytes rest;
};

// Of what `void write(Writer&)` writes.
SplitFloats split_while_writing(const auto& write) {
  SplitFloats parts;
  Writer measure(nullptr, parts.floats);
  write(measure);
  parts = {{}, Bytes(measure.size())};
  Writer out(parts.rest.data(), parts.floats);
  write(out);
  return parts;
}

SplitFloats split_floats(const auto& value) {
  return split_while_writing([&](Writer& out) { out(value); });
}

}  // namespace bw::detail
