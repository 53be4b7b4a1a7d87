#include "session/relaunch.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <sstream>

#include "core/linux.hpp"
#include "job/program_dir.hpp"
#include "launcher/gate.hpp"

namespace bw {
namespace {

// The kernel has them as they were at the start, whatever the program has made of its own copies.
std::vector<std::string> words_in(const char* file) {
  std::istringstream text(read_file(file).value_or(""));
  std::vector<std::string> words;
  for (std::string word; std::getline(text, word, '\0');) words.push_back(word);
  return words;
}

std::vector<char*> pointers_to(std::vector<std::string>& words) {
  std::vector<char*> pointers;
  for (std::string& word : words) pointers.push_back(word.data());
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace

std::unique_ptr<Relaunch> Relaunch::if_possible(Handover handover) {
  struct stat input {};
  if (fstat(STDIN_FILENO, &input) != 0 || !S_ISCHR(input.st_mode)) return nullptr;
  return std::make_unique<Relaunch>(std::move(handover));
}

Relaunch::Relaunch(Handover handover)
    : program_(program_of({})), environment_(words_in("/proc/self/environ")) {
  handover.resumed = true;
  handover.from_start = false;
  // The program reads everything again, and the analyst's word does not cover that.
  if (handover.ticket) handover.ticket->launch = ticket_of_a_new_launch().launch;
  handover.ticket_on_word.reset();
  for (const char* word : words_for_one_launch) std::erase(environment_, std::string(word) + "=1");
  const std::string prefix = std::string(handover_variable) + "=";
  std::erase_if(environment_, [&](const std::string& one) { return one.starts_with(prefix); });
  environment_.push_back(prefix + handover.text());
  program_.command = words_in("/proc/self/cmdline");
  argv_ = pointers_to(program_.command);
  envp_ = pointers_to(environment_);
}

void Relaunch::now() const {
  if (program_.command.empty() || chdir(program_.cwd.c_str()) != 0) return;
  close_descriptors(STDERR_FILENO + 1);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  execve(program_.executable.c_str(), argv_.data(), envp_.data());
}

}  // namespace bw
