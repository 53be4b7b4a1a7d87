#include "runtime/machine/errand_runner.hpp"

#include <asio/post.hpp>
#include <blockwork/detail/errands.hpp>

namespace bw {
namespace {

std::optional<Bytes> result_of(const detail::GivesErrands& output, const Bytes& errand) try {
  return output.run_errand(errand);
} catch (const std::exception&) {
  return std::nullopt;
}

}  // namespace

void ErrandRunner::run(ErrandWanted wanted, std::function<void(std::optional<Bytes>)> on_done) {
  if (wanted.errand.empty()) return on_done(Bytes());
  const auto* const output =
      wanted.output < plan_.outputs.size()
          ? dynamic_cast<const detail::GivesErrands*>(plan_.outputs[wanted.output].get())
          : nullptr;
  if (output == nullptr) return on_done(std::nullopt);
  try {
    if (!threads_) threads_.emplace(ErrandWanted::max_at_once);
  } catch (const std::system_error&) {
    return on_done(std::nullopt);
  }
  asio::post(*threads_, [output, errand = std::move(wanted.errand), on_done = std::move(on_done)] {
    on_done(result_of(*output, errand));
  });
}

}  // namespace bw
