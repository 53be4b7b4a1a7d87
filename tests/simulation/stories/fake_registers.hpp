#pragma once

#include <map>

#include "protocol/registers.hpp"

namespace bw {

struct FakeRegisters final : Registers {
  std::optional<Bytes> read(const std::string& name) override {
    return answers ? std::optional(values[name]) : std::nullopt;
  }
  std::optional<Bytes> propose(const std::string& name, const Bytes& value, Durable) override {
    if (values[name].empty()) values[name] = value;
    return read(name);
  }
  void overwrite(const std::string& name, const Bytes& value) override { beside[name] = value; }
  std::optional<Bytes> glance(const std::string& name) override { return beside[name]; }

  bool answers = true;
  std::map<std::string, Bytes> values, beside;
};

}  // namespace bw
