#include "io/references/templates.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>

namespace bw::io {
namespace {

constexpr std::size_t max_text_bytes = 4096;  // of a template and of its result, as of a path
constexpr int max_depth = 16;

class Renderer {
 public:
  Renderer(std::string_view pattern, const Json& variables, bool may_call)
      : pattern_(pattern), rest_(pattern), variables_(variables), may_call_(may_call) {}

  std::string text() {
    require(pattern_.size() <= max_text_bytes && pattern_.find("{%") == std::string_view::npos);
    std::string text;
    for (std::size_t at = 0; (at = rest_.find("{{")) != std::string_view::npos;) {
      text += rest_.substr(0, at);
      rest_.remove_prefix(at + 2);
      const Json value = sum();
      text += value.is_string() ? value.get<std::string>() : std::to_string(whole(value));
      require(take("}}") && text.size() <= max_text_bytes);
    }
    return text.append(rest_);
  }

 private:
  void require(bool condition) const {
    if (condition) return;
    throw Malformed(fmt::format("the template '{:.80}' is not understood", pattern_));
  }
  // Numbers stay small enough for their sums to be safe.
  std::int64_t whole(const Json& value) const {
    require(value.is_number_integer() && std::abs(value.get<double>()) < 0x1p61);
    return value.get<std::int64_t>();
  }
  bool take(std::string_view sign) {
    rest_.remove_prefix(std::min(rest_.find_first_not_of(' '), rest_.size()));
    if (!rest_.starts_with(sign)) return false;
    rest_.remove_prefix(sign.size());
    return true;
  }
  std::string word() {
    take("");
    const auto is_letter = [](unsigned char one) { return std::isalnum(one) != 0 || one == '_'; };
    std::string found(rest_.begin(), std::ranges::find_if_not(rest_, is_letter));
    require(!found.empty());
    rest_.remove_prefix(found.size());
    return found;
  }

  Json sum() {
    Json value = product();
    for (bool adds = false; (adds = take("+")) || take("-");)
      value = whole(value) + (adds ? 1 : -1) * whole(product());
    return value;
  }

  Json product() {
    Json value = term();
    while (true) {
      const char sign = take("*") ? '*' : take("//") ? '/' : take("%") ? '%' : '\0';
      if (sign == '\0') return value;
      const std::int64_t left = whole(value);
      const std::int64_t right = whole(term());
      std::int64_t result = 0;
      if (sign == '*') {
        require(!__builtin_mul_overflow(left, right, &result));
      } else {
        require(right != 0);
        const std::int64_t remainder = (left % right + right) % right;  // as in Python
        result = sign == '%' ? remainder : (left - remainder) / right;
      }
      value = result;
    }
  }

  Json term() {
    require(++depth_ < max_depth);
    Json value;
    if (take("(")) {
      value = sum();
      require(take(")"));
    } else if (take("-")) {
      value = -whole(term());
    } else if (const char quote = take("'") ? '\'' : take("\"") ? '"' : '\0'; quote != '\0') {
      const std::string_view text = rest_.substr(0, rest_.find(quote));
      require(text.size() < rest_.size() && text.find('\\') == std::string_view::npos);
      rest_.remove_prefix(text.size() + 1);
      value = text;
    } else {
      value = named(word());
    }
    --depth_;
    return value;
  }

  Json named(const std::string& name) {
    std::int64_t number = 0;
    const auto [end, error] = std::from_chars(name.data(), name.data() + name.size(), number);
    if (error == std::errc() && end == name.data() + name.size()) return number;
    const Json& value = zarr::member(variables_, name.c_str());
    require(!value.is_null());
    if (!take("(")) return value;
    require(may_call_ && value.is_string());
    Json arguments = Json::object();
    while (!take(")")) {
      const std::string argument = word();
      require(take("="));
      arguments[argument] = sum();
      take(",");
    }
    return Renderer(value.get_ref<const std::string&>(), arguments, /*may_call=*/false).text();
  }

  std::string_view pattern_;
  std::string_view rest_;
  const Json& variables_;
  bool may_call_;
  int depth_ = 0;
};

}  // namespace

std::string render(std::string_view pattern, const Json& variables) {
  return Renderer(pattern, variables, /*may_call=*/true).text();
}

}  // namespace bw::io
