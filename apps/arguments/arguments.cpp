#include "arguments/arguments.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <charconv>
#include <cmath>
#include <optional>

namespace arguments {
namespace {

// In decimal, and with nothing after it.
template <class Number>
std::optional<Number> number_in(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  Number number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return number;
}

}  // namespace

void parse(CLI::App& app, const std::vector<std::string>& words) {
  try {
    app.parse(std::vector(words.rbegin(), words.rend()));
  } catch (const CLI::CallForHelp&) {
    fmt::print("{}", app.help());
    std::exit(0);
  } catch (const CLI::ParseError& error) {
    throw bw::BadInput(fmt::format("{} (see {} --help)", error.what(), app.get_name()));
  }
}

std::vector<std::string> long_names(CLI::App& app) {
  app.set_help_flag();
  std::vector<std::string> names;
  for (const CLI::Option* option : app.get_options())
    std::ranges::copy(option->get_lnames(), std::back_inserter(names));
  return names;
}

CLI::Validator whole_number(std::uint64_t least, std::uint64_t most, std::uint64_t step) {
  const auto check = [=](std::string& text) {
    const std::optional number = number_in<std::uint64_t>(text);
    if (number && *number >= least && *number <= most && *number % step == 0) {
      text = std::to_string(*number);
      return std::string();
    }
    const std::string kind = step == 1 ? "whole number" : fmt::format("multiple of {}", step);
    return fmt::format("'{}' is not a {} from {} to {}", text, kind, least, most);
  };
  return {check, ""};
}

CLI::Validator real_number(const std::string& kind, const std::function<bool(double)>& is_of_kind) {
  const auto check = [=](const std::string& text) {
    const std::optional number = number_in<double>(text);
    if (number && std::isfinite(*number) && is_of_kind(*number)) return std::string();
    return fmt::format("'{}' is not {}", text, kind);
  };
  return {check, ""};
}

}  // namespace arguments
