#pragma once

#include <string_view>

namespace bw {

// Throws JobFailed for errno, naming the limit to raise if one was hit.
[[noreturn]] void throw_errno(std::string_view doing);

template <class T>
T checked(T result, std::string_view doing) {
  if (result < 0) throw_errno(doing);
  return result;
}

}  // namespace bw
