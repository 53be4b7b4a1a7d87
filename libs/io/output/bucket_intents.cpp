#include "io/output/bucket_intents.hpp"

#include <fmt/format.h>

namespace bw::io {
namespace {

std::string folder_of_intents(const Destination& destination) {
  return beside(destination, fmt::format(".blockwork-{}-intents/",
                                         short_hash(destination.area().output_name())));
}

}  // namespace

Intent::Intent(const Destination& destination, const std::string& text)
    : url_(folder_of_intents(destination) + random_word()) {
  objects::Client().put(url_, text);
}

Intent::~Intent() {
  try {
    objects::Client().remove(url_);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the next writer removes it
  }
}

std::vector<objects::Contents> intents_to_claim(const Destination& destination) {
  std::vector<objects::Contents> intents;
  for (const std::string& url : urls_under(destination, folder_of_intents(destination))) {
    if (auto intent = objects::Client().get(url)) intents.push_back(std::move(*intent));
  }
  return intents;
}

}  // namespace bw::io
