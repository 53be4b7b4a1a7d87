#include "storage/store/run_mark.hpp"

#include <fmt/format.h>

#include <charconv>

namespace bw::storage {
namespace {

constexpr std::string_view prefix = "run-";

}  // namespace

Path run_mark(const Path& store, RunId run) {
  return store / fmt::format("{}{:016x}", prefix, run.value);
}

std::optional<RunId> run_of_store(const Path& store) {
  for (const std::string& name : names_in(store).value_or(std::vector<std::string>())) {
    if (!name.starts_with(prefix)) continue;
    RunId run;
    std::from_chars(name.data() + prefix.size(), name.data() + name.size(), run.value, 16);
    if (run_mark(store, run) == store / name) return run;
  }
  return std::nullopt;
}

}  // namespace bw::storage
