#include "protocol/segments/scanner.hpp"

namespace bw {
namespace {

using Kind = ValueName::Kind;

ValueName name_of_span(const std::vector<ValueSource>& parts) {
  return {Kind::span, parts.back().name.end, parts.front().name.first};
}

// Returns none unless all are there.
std::vector<const SlideValue*> find_all(const std::vector<ValueSource>& sources,
                                        const ValueExchange::Find& find) {
  std::vector<const SlideValue*> parts;
  for (const ValueSource& source : sources) {
    const SlideValue* part = find(source.name);
    if (part == nullptr) return {};
    parts.push_back(part);
  }
  return parts;
}

}  // namespace

void Scanner::reset() { own_ = span_ = carry_ = {}; }

bool Scanner::needs_span() const {
  const std::vector<ValueSource>& parts = attempt_.dealt().scan.span;
  return !parts.empty() && span_.name != name_of_span(parts);
}

bool Scanner::needs_carry() const { return attempt_.lacks_carry() && !carry_.name; }

void Scanner::list_needs(std::vector<ValueSource>& needs) const {
  const ScanPart& part = attempt_.dealt().scan;
  if (needs_span()) std::ranges::copy(part.span, std::back_inserter(needs));
  if (needs_carry()) std::ranges::copy(part.carry, std::back_inserter(needs));
}

void Scanner::advance(const ValueExchange::Find& find) {
  const DealtAttempt& dealt = attempt_.dealt();
  if (!own_.name) {
    if (const auto values = attempt_.values())
      begin(own_, {Kind::span, dealt.end, dealt.first}, *values);
  }
  if (needs_span()) begin(span_, name_of_span(dealt.scan.span), find_all(dealt.scan.span, find));
  if (needs_carry()) begin(carry_, {Kind::carry, dealt.first}, find_all(dealt.scan.carry, find));
  if (carry_.result) attempt_.offer_carry(*std::exchange(carry_.result, std::nullopt));
}

void Scanner::begin(Fold& fold, const ValueName& name,
                    const std::vector<const SlideValue*>& parts) {
  const auto disagree = [](const SlideValue* one, const SlideValue* next) {
    return one->seam_after != next->seam_before;
  };
  if (parts.empty() || std::ranges::adjacent_find(parts, disagree) != parts.end()) return;
  if (parts.size() == 1) fold = {name, nullptr, *parts.front()};
  if (parts.size() == 1 || !runner_.can_run()) return;

  task::Fold task{name.end - 1, {}};
  for (const SlideValue* part : parts) task.values.push_back(part->bytes);
  const auto done = [&fold, before = parts.front()->seam_before,
                     after = parts.back()->seam_after](TaskRunner::Made made) {
    fold.result = {made.results.at(0).bytes, made.results.at(0).digest, before, after};
  };
  fold = {name, runner_.run(std::move(task), done), std::nullopt};
}

const SlideValue* Scanner::find(const ValueName& name) const {
  for (const Fold* fold : {&own_, &span_}) {
    if (fold->name == name && fold->result) return &*fold->result;
  }
  return nullptr;
}

}  // namespace bw
