#pragma once

#include "protocol/segments/attempt.hpp"
#include "protocol/segments/value_exchange.hpp"

namespace bw {

// One attempt's part in the scan (scan_plan.hpp). It folds the values of its own windows, the span
// that later segments will ask for, and its predicted carry. No answer rests on any of these.
class Scanner {
 public:
  Scanner(TaskRunner& runner, Attempt& attempt) : runner_(runner), attempt_(attempt) {}

  void reset();  // Drops all that it has folded.
  void list_needs(std::vector<ValueSource>& needs) const;
  // Begins each fold whose parts can all be found.
  void advance(const ValueExchange::Find& find);
  const SlideValue* find(const ValueName& name) const;

 private:
  struct Fold {
    std::optional<ValueName> name;  // once it has begun
    TaskRunner::Handle task;
    std::optional<SlideValue> result;
  };

  bool needs_span() const;
  bool needs_carry() const;
  void begin(Fold& fold, const ValueName& name, const std::vector<const SlideValue*>& parts);

  TaskRunner& runner_;
  Attempt& attempt_;
  Fold own_;
  Fold span_;
  Fold carry_;
};

}  // namespace bw
