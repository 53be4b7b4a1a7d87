#include "io/references/reference_set.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>

#include "io/formats/zarr_metadata.hpp"
#include "io/references/templates.hpp"

namespace bw::io {
namespace {

using zarr::member;
using zarr::require;

// Hands on each reference as soon as it has been parsed, since a tree of all of them would take ten
// times the memory. What is left of the document is the rest of version 1.
class Parser final : public Json::json_sax_t {
 public:
  explicit Parser(ReferenceSet& references) : references_(references) {}

  const Json& rest() const { return root_; }

  bool null() override { return add(nullptr); }
  bool boolean(bool value) override { return add(value); }
  bool number_integer(number_integer_t value) override { return add(value); }
  bool number_unsigned(number_unsigned_t value) override { return add(value); }
  bool number_float(number_float_t value, const string_t& /*text*/) override { return add(value); }
  bool string(string_t& value) override { return add(value); }
  bool binary(binary_t& /*value*/) override { return false; }
  bool start_object(std::size_t /*size*/) override { return open(Json::object()); }
  bool start_array(std::size_t /*size*/) override { return open(Json::array()); }
  bool end_object() override { return close(); }
  bool end_array() override { return close(); }
  bool key(string_t& name) override {
    open_.back().key = name;
    return true;
  }
  bool parse_error(std::size_t position, const std::string& /*token*/,
                   const Json::exception& /*error*/) override {
    throw Malformed(fmt::format("it is cut short or is not JSON, near byte {}", position));
  }

 private:
  struct Level {
    Json value;
    std::string key{};  // of the member that comes next
  };

  bool open(Json value) {
    open_.push_back({std::move(value)});
    return true;
  }
  bool close() {
    Json value = std::move(open_.back().value);
    open_.pop_back();
    return add(std::move(value));
  }
  bool is_at_reference() const {
    const std::string& key = open_[0].key;
    if (open_.size() == 2) return key == "refs";
    return open_.size() == 1 && key != "refs" && key != "version" && key != "templates" &&
           key != "gen";
  }
  bool add(Json value) {
    if (open_.empty()) {
      root_ = std::move(value);
    } else if (Level& level = open_.back(); level.value.is_array()) {
      level.value.push_back(std::move(value));
    } else if (is_at_reference()) {
      references_.add(level.key, value);
    } else {
      level.value[level.key] = std::move(value);
    }
    return true;
  }

  ReferenceSet& references_;
  std::vector<Level> open_;
  Json root_;
};

// The values that one variable of a generator takes: a list, or a range as in Python.
class Dimension {
 public:
  Dimension(std::string name, const Json& values) : name_(std::move(name)), values_(&values) {
    if (values.is_array()) {
      count_ = std::ssize(values);
      return;
    }
    const auto bound = [&](const Json& number) {
      require(number.is_number_integer() && std::abs(number.get<double>()) < 0x1p60,
              "a generator's range is not of whole numbers");
      return number.get<std::int64_t>();
    };
    start_ = bound(values.value("start", Json(0)));
    step_ = bound(values.value("step", Json(1)));
    require(step_ != 0, "a generator has a step of 0");
    const std::int64_t span = bound(member(values, "stop")) - start_;
    count_ = std::max<std::int64_t>((span + step_ - (step_ > 0 ? 1 : -1)) / step_, 0);
  }

  std::int64_t count() const { return count_; }
  void set(std::int64_t index, Json& variables) const {
    variables[name_] = values_->is_array() ? values_->at(index) : Json(start_ + index * step_);
  }

 private:
  std::string name_;
  const Json* values_;
  std::int64_t start_ = 0;
  std::int64_t step_ = 1;
  std::int64_t count_ = 0;
};

// Adds a reference for each combination of the dimensions' values, and returns how many that made.
std::int64_t generate(const Json& generator, Json variables, std::int64_t most,
                      ReferenceSet& references) {
  std::vector<Dimension> dimensions;
  double count = 1;
  for (const auto& [name, values] : generator.at("dimensions").items())
    count *= static_cast<double>(dimensions.emplace_back(name, values).count());
  require(count <= static_cast<double>(most), "its generators make too many references");
  require(generator.contains("offset") == generator.contains("length"),
          "a generator has only one of offset and length");
  const auto text_of = [&](const char* name) {
    const Json& field = generator.at(name);
    return field.is_string() ? render(field.get_ref<const std::string&>(), variables)
                             : field.dump();
  };
  for (std::int64_t number = 0; number < static_cast<std::int64_t>(count); ++number) {
    for (std::int64_t rest = number; const Dimension& dimension : dimensions) {
      dimension.set(rest % dimension.count(), variables);
      rest /= dimension.count();
    }
    Json value = Json::array({text_of("url")});
    for (const char* name : {"offset", "length"}) {
      if (generator.contains(name)) value.push_back(Json::parse(text_of(name), nullptr, false));
    }
    references.add(text_of("key"), value);
  }
  return static_cast<std::int64_t>(count);
}

}  // namespace

void ReferenceSet::add(std::string_view key, const Json& value) {
  const std::size_t slash = key.find('/');
  const std::string_view name = key.substr(0, slash == std::string_view::npos ? 0 : slash);
  auto found = arrays.find(name);
  if (found == arrays.end()) found = arrays.emplace(name, Array()).first;
  Array& array = found->second;
  const auto is_size = [&](std::size_t i) {
    return value[i].is_number_unsigned() && value[i].get<std::uint64_t>() <= INT64_MAX;
  };
  Place place;
  if (value.is_string()) {
    place = place_inline(value.get_ref<const std::string&>(), array.inlined);
  } else if (value.is_object()) {
    place = place_inline(value.dump(), array.inlined);
  } else if (value.is_array() && value.size() == 1 && value[0].is_string()) {
    place = place_in_file(value[0].get_ref<const std::string&>(), 0, Place::whole_file);
  } else if (value.is_array() && value.size() == 3 && value[0].is_string() && is_size(1) &&
             is_size(2)) {
    place = place_in_file(value[0].get_ref<const std::string&>(), value[1], value[2]);
  } else {
    throw Malformed(fmt::format("'{:.60}' is neither data, [URL] nor [URL, OFFSET, BYTES]", key));
  }
  array.places.emplace_back(key.substr(slash + 1), place);
}

ReferenceSet::Place ReferenceSet::place_in_file(const std::string& url, std::int64_t offset,
                                                std::int64_t bytes) {
  const auto [entry, is_new] = numbers_of_urls_.try_emplace(url, urls.size());
  if (is_new) urls.push_back(url);
  return {entry->second, offset, bytes};
}

ReferenceSet::Place ReferenceSet::place_inline(std::string_view text, std::string& inlined) {
  constexpr std::string_view mark = "base64:";
  const std::size_t offset = inlined.size();
  inlined += text;
  if (text.starts_with(mark)) {
    std::size_t bytes = 0;
    require(sodium_base642bin(reinterpret_cast<unsigned char*>(&inlined[offset]), text.size(),
                              text.data() + mark.size(), text.size() - mark.size(), "\r\n ", &bytes,
                              nullptr, sodium_base64_VARIANT_ORIGINAL) == 0,
            "some of its base64 is damaged");
    inlined.resize(offset + bytes);
  }
  const auto start = static_cast<std::int64_t>(offset);
  return {Place::no_file, start, std::ssize(inlined) - start};
}

ReferenceSet parse_references(std::string json, std::int64_t max_generated) {
  ReferenceSet references;
  Parser parser(references);
  Json::sax_parse(as_strict_json(std::move(json)), &parser);
  const Json& rest = parser.rest();
  require(rest.is_object(), "it is not an object of JSON");
  if (rest.empty()) return references;
  require(member(rest, "version") == 1, "its version is neither 0 nor 1");
  require(member(rest, "refs").empty(), "its refs are not an object");
  const Json templates = rest.value("templates", Json::object());
  const std::size_t written_out = templates.empty() ? 0 : references.urls.size();
  for (const Json& generator : member(rest, "gen"))
    max_generated -= generate(generator, templates, max_generated, references);
  for (std::string& url : std::span(references.urls).first(written_out))
    url = render(url, templates);
  return references;
}

}  // namespace bw::io
