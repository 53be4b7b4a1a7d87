#pragma once

// A value taken apart, so that --check can compare two of them without knowing their type.

#include <blockwork/serialize.hpp>

namespace bw::detail {

struct Dissected {
  Reals reals;
  Bytes rest;
};

// Of what `void write(Writer&)` writes.
Dissected dissect_writing(const auto& write) {
  Dissected parts;
  Writer measure(nullptr, parts.reals);
  write(measure);
  parts = {{}, Bytes(measure.size())};
  Writer out(parts.rest.data(), parts.reals);
  write(out);
  return parts;
}

Dissected dissect(const auto& value) {
  return dissect_writing([&](Writer& out) { out(value); });
}

}  // namespace bw::detail
