// What Job::run calls: it starts either the job itself or the trials of `--check`.

#include "check/check.hpp"
#include "launcher/failed_start.hpp"
#include "launcher/launch.hpp"
#include "launcher/printing.hpp"
#include "runtime/system.hpp"

namespace bw {

Result detail::launch(const Plan& plan, const RunOptions& options, const Finish& finish) {
  occupy_standard_files();
  options.warn_of_misspellings();
  std::optional<Result> result;
  try {
    if (options.check) {
      result = check_job(plan, options);
      write_output(*result, finish, options);
    } else {
      result = run_job(plan, options, finish);
    }
  } catch (const std::exception& error) {
    if (options.json) print_failure(error.what());
    throw;
  }
  if (!result) std::exit(0);  // what follows run() is for the one machine that has the result
  return std::move(*result);
}

void detail::exit_on_error() {
  int status = 1;
  std::string reason;
  try {
    throw;
  } catch (const BadInput& error) {
    reason = error.what();
    status = 2;
  } catch (const std::exception& error) {
    reason = error.what();
  } catch (...) {
    reason = "an exception of an unknown type";
  }
  say(reason);
  report_failed_start(reason);
  std::exit(status);
}

}  // namespace bw
