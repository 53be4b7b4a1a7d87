#include "core/system_error.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <cerrno>
#include <cstring>

namespace bw {

void throw_errno(std::string_view doing) {
  const int error = errno;
  const char* remedy = "";
  if (error == EMFILE || error == ENFILE) remedy = "; raise the limit on open files (ulimit -n)";
  if (error == EAGAIN) remedy = "; raise the limit on processes (ulimit -u), or use fewer";
  throw JobFailed(fmt::format("cannot {}: {}{}", doing, std::strerror(error), remedy));
}

}  // namespace bw
