#include "protocol/worker/failure.hpp"

#include <fmt/format.h>

#include <blockwork/detail/passing_error.hpp>
#include <system_error>

namespace bw {
namespace {

// A failure's reason goes into heartbeats and the ledger's record, which must stay small. Both ends
// of a long text are kept, since a traceback says most at its end.
std::string abridged(std::string_view text) {
  constexpr std::size_t bytes_at_each_end = 8 << 10;
  if (text.size() <= 2 * bytes_at_each_end) return std::string(text);
  const auto start_of_character = [&](std::size_t at) {  // in UTF-8
    for (int left = 3; left > 0 && (text[at] & 0xC0) == 0x80; --left) --at;
    return at;
  };
  const std::string_view head = text.substr(0, start_of_character(bytes_at_each_end));
  return fmt::format("{} [...] {}", head,
                     text.substr(start_of_character(text.size() - bytes_at_each_end)));
}

// Whether the error comes from the machine or its storage, and not from the callback's own logic.
bool may_pass(const std::exception& error) {
  return dynamic_cast<const JobFailed*>(&error) != nullptr ||
         dynamic_cast<const std::system_error*>(&error) != nullptr ||
         dynamic_cast<const std::bad_alloc*>(&error) != nullptr ||
         dynamic_cast<const detail::PassingError*>(&error) != nullptr;
}

}  // namespace

Failure current_failure(CallSite site, std::string_view what_failed) {
  const auto failed = [&](std::string_view why, OutcomeKind kind = OutcomeKind::failed) {
    return Failure{kind, fmt::format("{}: {}", what_failed, abridged(why)), site};
  };
  try {
    throw;
  } catch (const BadInput& error) {
    return {OutcomeKind::bad_input, abridged(error.what()), site};
  } catch (const std::exception& error) {
    return failed(error.what(), may_pass(error) ? OutcomeKind::outage : OutcomeKind::failed);
  } catch (...) {
    return failed("it threw something that is not a std::exception");
  }
}

}  // namespace bw
