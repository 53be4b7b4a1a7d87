#pragma once

// Types and attributes as blockwork/_writing/_outputs.py gives them.

#include <blockwork/io/attributes.hpp>

namespace engine {

using Names = std::vector<std::string>;
using Dtype = std::pair<std::string, std::uint32_t>;  // NumPy's kind and itemsize
// A type, and as in bw::Attribute: a text, numbers, the same as integers, and a list of texts.
using Attributes =
    std::map<std::string,
             std::tuple<Dtype, std::string, std::vector<double>, std::vector<std::int64_t>, Names>>;

inline bw::ElementType element_type(const Dtype& dtype) {
  return {static_cast<bw::ElementType::Kind>(dtype.first.at(0)), dtype.second};
}

inline bw::DataType data_type(const Dtype& dtype) {
  for (std::uint8_t index = 0; is_number(bw::DataType{index}); ++index) {
    if (bw::element_type(bw::DataType{index}) == element_type(dtype)) return bw::DataType{index};
  }
  return bw::DataType::text;
}

inline bw::Attributes converted(const Attributes& given) {
  bw::Attributes attributes;
  for (const auto& [name, value] : given) {
    const auto& [dtype, text, numbers, integers, words] = value;
    attributes[name] = {data_type(dtype), text, numbers, integers, words};
  }
  return attributes;
}

}  // namespace engine
