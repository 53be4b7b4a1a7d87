#include "io/input_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>

#include "base/arithmetic.hpp"
#include "io/local_file.hpp"
#include "io/remote/remote_file.hpp"

namespace bw::io {
namespace {

// Other machines wait only so long for a sign of progress.
constexpr std::int64_t max_local_step_bytes = 4 << 20;
// A store limits both the speed of each request, and their number in a second.
constexpr std::int64_t max_remote_step_bytes = 12 << 20;

void add_steps(const InputFile::Range& range, std::vector<InputFile::Range>& steps) {
  std::int64_t total = 0;
  for (const std::span<std::byte> out : range.outs) total += std::ssize(out);
  const std::int64_t max_step_bytes =
      objects::is_url(range.file->path()) ? max_remote_step_bytes : max_local_step_bytes;
  const std::size_t step_bytes =
      divide_up(total, divide_up(std::max<std::int64_t>(total, 1), max_step_bytes));
  steps.push_back({range.file, range.offset});
  std::size_t room = step_bytes;
  for (std::span<std::byte> rest : range.outs) {
    while (!rest.empty()) {
      if (room == 0) {
        steps.push_back({range.file, steps.back().offset + std::int64_t(step_bytes)});
        room = step_bytes;
      }
      const std::size_t bytes = std::min(rest.size(), room);
      steps.back().outs.push_back(rest.first(bytes));
      rest = rest.subspan(bytes);
      room -= bytes;
    }
  }
}

}  // namespace

void refuse(const std::string& path, const std::string& reason) {
  std::string line = fmt::format("{}: {}", path, reason);
  // The reason may quote names from a damaged file.
  std::ranges::replace_if(
      line, [](char letter) { return static_cast<unsigned char>(letter) < ' '; }, '?');
  throw BadInput(line);
}

void refuse_as_changed(const std::string& path) {
  refuse(path, "changed while it was being read; start a new job");
}

void refuse_unknown_scheme(const std::string& path) {
  if (path.starts_with("gs://") || path.starts_with("gcs://")) {
    refuse(path,
           "Google's store is read as s3://BUCKET/KEY; write that, and set "
           "AWS_ENDPOINT_URL=https://storage.googleapis.com");
  }
  const std::size_t colon = path.find("://");
  if (colon != std::string::npos && path.find('/') == colon + 1)
    refuse(path, "only s3://, https:// and http:// URLs can be read; give one of those");
}

std::shared_ptr<const InputFile> InputFile::open_if_present(const std::string& path) {
  if (objects::is_url(path)) return RemoteFile::open_if_present(path);
  return LocalFile::open_if_present(path);
}

std::shared_ptr<const InputFile> InputFile::open(const std::string& path) {
  std::shared_ptr<const InputFile> file = open_if_present(path);
  if (!file) refuse(path, "cannot be read: No such file or directory");
  return file;
}

std::shared_ptr<const InputFile> InputFile::open_cached(const std::string& path,
                                                        const FileVersion& version,
                                                        std::uint64_t opening) {
  if (objects::is_url(path)) return std::make_shared<RemoteFile>(path, version);
  return LocalFile::open_cached(path, version.stamp, opening);
}

std::shared_ptr<const InputFile> InputFile::open_and_cache(const std::string& path) {
  if (objects::is_url(path)) return RemoteFile::open_if_present(path);
  return LocalFile::open_and_cache(path);
}

void InputFile::check_range(std::int64_t offset, std::int64_t bytes) const {
  if (offset < 0 || bytes < 0 || offset > size() || bytes > size() - offset) {
    damaged(fmt::format("it has {} bytes, but refers to {} at {}, so it is truncated or damaged",
                        size(), bytes, offset));
  }
}

void InputFile::read(std::int64_t offset, std::span<std::byte> out) const {
  check_range(offset, std::ssize(out));
  read_cells(offset, {&out, 1});
}

std::string InputFile::read(std::int64_t offset, std::int64_t bytes) const {
  check_range(offset, bytes);
  std::string text(bytes, '\0');
  read_metadata(offset, std::as_writable_bytes(std::span(text)));
  return text;
}

void InputFile::read_all(std::span<const Range> ranges) {
  const auto rethrow = [](std::size_t, const std::exception_ptr& error) {
    if (error) std::rethrow_exception(error);
  };
  read_all(ranges, rethrow, [] {});
}

void InputFile::read_all(std::span<const Range> ranges, const OnEnd& on_end,
                         const std::function<void()>& on_progress) {
  std::vector<Range> steps;
  std::vector<std::size_t> range_of_step;
  std::vector<std::size_t> steps_left;
  for (const Range& range : ranges) {
    add_steps(range, steps);
    steps_left.push_back(steps.size() - range_of_step.size());
    range_of_step.resize(steps.size(), steps_left.size() - 1);
  }
  std::vector<std::exception_ptr> errors(ranges.size());
  const auto end_step = [&](std::size_t step, const std::exception_ptr& error) {
    const std::size_t range = range_of_step[step];
    if (!errors[range]) errors[range] = error;
    on_progress();
    if (--steps_left[range] == 0) on_end(range, errors[range]);
  };
  std::vector<Range> requests;
  std::vector<std::size_t> step_of_request;
  for (std::size_t i = 0; i < steps.size(); ++i) {
    if (dynamic_cast<const RemoteFile*>(steps[i].file) != nullptr) {
      requests.push_back(std::move(steps[i]));
      step_of_request.push_back(i);
      continue;
    }
    std::exception_ptr error;
    try {
      if (!errors[range_of_step[i]]) steps[i].file->read_cells(steps[i].offset, steps[i].outs);
    } catch (...) {
      error = std::current_exception();
    }
    end_step(i, error);
  }
  const auto end_request = [&](std::size_t request, const std::exception_ptr& error) {
    end_step(step_of_request[request], error);
  };
  if (!requests.empty()) RemoteFile::read_steps(requests, end_request, on_progress);
}

void InputFile::damaged(const std::string& what) const {
  check_unchanged();
  check_not_being_written();
  refuse(path_, fmt::format("cannot be read: {}; copy it again", what));
}

}  // namespace bw::io
