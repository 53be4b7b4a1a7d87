#include "census/output/python.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <blockwork/errors.hpp>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <memory>

namespace census {
namespace {

// Printed after a script. Its exit status would not do, since the launcher reaps every child.
constexpr std::string_view success = "blockwork: done";

// The last line that the script prints, to either stream. It runs in the root, since
// matplotlib would evaluate settings from the working directory, where others may put files.
std::string last_line_of(const std::string& program, const std::string& script,
                         const std::string& argument, int input) {
  const std::string code = fmt::format("{}\nprint('{}')", script, success);
  const std::array<const char*, 7> words{program.c_str(),  "-P",   "-Wignore", "-c", code.c_str(),
                                         argument.c_str(), nullptr};
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return "cannot make a pipe";
  const pid_t child = fork();
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (input >= 0) dup2(input, STDIN_FILENO);
    dup2(ends[1], STDOUT_FILENO);
    dup2(ends[1], STDERR_FILENO);
    if (chdir("/") == 0) execvp(words[0], const_cast<char* const*>(words.data()));
    _exit(1);
  }
  close(ends[1]);
  std::string said;
  std::array<char, 4096> buffer{};
  for (ssize_t count = 0; (count = read(ends[0], buffer.data(), buffer.size())) != 0;) {
    if (count > 0) said.append(buffer.data(), count);
    if (count < 0 && errno != EINTR) break;
  }
  close(ends[0]);
  if (child > 0) waitpid(child, nullptr, 0);
  if (said.ends_with('\n')) said.pop_back();
  return said.substr(said.rfind('\n') + 1);
}

}  // namespace

Python Python::with_matplotlib(const std::string& own) {
  std::error_code unknown;
  const std::filesystem::path self = std::filesystem::read_symlink("/proc/self/exe", unknown);
  std::vector<std::string> programs{self.parent_path() / "python3", "python3", "/usr/bin/python3"};
  if (!own.empty()) programs.front() = own;
  if (const char* chosen = std::getenv("BLOCKWORK_PYTHON")) {
    const bool is_path = std::string_view(chosen).find('/') != std::string::npos;
    programs = {is_path ? std::filesystem::absolute(chosen, unknown).string() : chosen};
  }
  for (const std::string& program : programs) {
    const char* probe = "import importlib.util; assert importlib.util.find_spec('matplotlib')";
    if (last_line_of(program, probe, "", -1) == success) return Python(program);
  }
  throw bw::BadInput(
      "--map needs Python 3.11 or later with matplotlib; install python3-matplotlib, or set "
      "BLOCKWORK_PYTHON to an interpreter that has it");
}

std::string Python::draw(const std::string& script, const std::string& header,
                         std::initializer_list<std::span<const std::byte>> arrays) const {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> input(std::tmpfile(), std::fclose);
  const auto write = [&](const auto& bytes) {
    return bytes.empty() || std::fwrite(bytes.data(), 1, bytes.size(), input.get()) == bytes.size();
  };
  if (!input || !write(header + "\n") || !std::ranges::all_of(arrays, write) ||
      std::fflush(input.get()) != 0) {
    throw bw::JobFailed(fmt::format("cannot draw the map: {}", std::strerror(errno)));
  }
  // The picture takes the place of the input. That file has no name, so a death leaves nothing.
  std::rewind(input.get());
  const std::string said = last_line_of(program_, script, "/proc/self/fd/0", fileno(input.get()));
  if (said != success) throw bw::JobFailed(fmt::format("{} failed: {}", program_, said));
  struct stat drawn {};
  std::string png(::fstat(fileno(input.get()), &drawn) == 0 ? drawn.st_size : 0, '\0');
  if (::pread(fileno(input.get()), png.data(), png.size(), 0) != std::ssize(png) ||
      !png.starts_with("\x89PNG")) {
    throw bw::JobFailed("cannot draw the map: the picture could not be read back");
  }
  return png;
}

}  // namespace census
