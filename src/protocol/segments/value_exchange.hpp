#pragma once

#include "protocol/context.hpp"

namespace bw {

// Moves seams and the scan's values between nodes. A node asks as soon as it knows whom to ask,
// which is mostly long before the value has been made. So the connections are open by then, and
// each step of the scan takes one message.
class ValueExchange {
 public:
  using Find = std::function<const SlideValue*(const ValueName&)>;  // among this node's own

  ValueExchange(NodeContext& context, Find find) : context_(context), find_(std::move(find)) {}

  void on_view(std::shared_ptr<const View> view);
  void on_wanted(const ValuesWanted& wanted);
  void on_given(const ValuesGiven& given);

  // Replaces what is wanted, and forgets any other value that has been fetched. Call it at every
  // tick too, since it repeats the requests.
  void want(const std::vector<ValueSource>& sources);
  const SlideValue* fetched(const ValueName& name) const;

  // Sends the values that others have asked for, and that this node now has.
  void serve();

 private:
  struct Request {
    Time asked_at{};
    Time due_at{};  // A request that is repeated after this shows that the answer is overdue.
    std::uint32_t answers = 0;
  };

  Duration repeat_interval() const;

  NodeContext& context_;
  Find find_;
  std::shared_ptr<const View> view_;
  std::map<ValueName, std::optional<SlideValue>> wanted_;
  std::map<ValueSource, Time> asked_at_;
  std::map<std::pair<ValueName, Address>, Request> requests_;  // of other nodes
};

}  // namespace bw
