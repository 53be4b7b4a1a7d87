#pragma once

// What one worker process saw, kept outside the system: a file of JSON lines, only ever appended
// to.

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <string>
#include <vector>

namespace audit {

inline std::string json(std::uint64_t number) { return std::to_string(number); }

template <class T>
std::string json(const std::vector<T>& items) {
  std::string text = "[";
  for (const T& item : items) text.append(text.size() > 1 ? "," : "").append(json(item));
  return text + "]";
}

inline std::string field(const std::string& name, const auto& value) {
  return ",\"" + name + "\":" + json(value);
}

class History {
 public:
  // Before any fork.
  static void keep_in(const std::string& folder) {
    folder_ = folder;
    pthread_atfork(nullptr, nullptr, [] {
      born_ = now();
      file_ = -1;
    });
  }

  // Written before the callback returns, so before anything that it did can reach another block.
  static void write(const std::string& step, const std::string& fields) {
    if (file_ < 0) begin();
    append("{\"time\":" + std::to_string(now()) + ",\"step\":\"" + step + "\"" + fields + "}\n");
  }

 private:
  static double now() {
    const auto since_1970 = std::chrono::system_clock::now().time_since_epoch();
    return std::chrono::duration<double>(since_1970).count();
  }

  static void begin() {
    const char* named = std::getenv("AUDIT_MACHINE");
    const std::string host = named != nullptr ? named : "here";
    const std::string born = std::to_string(born_);
    const std::string path = folder_ + "/" + host + "-" + json(getpid()) + "-" + born + ".history";
    file_ = open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
    append("{\"born\":" + born + ",\"host\":\"" + host + "\"" + field("pid", getpid()) + "}\n");
  }

  static void append(const std::string& line) {
    if (::write(file_, line.data(), line.size()) != std::ssize(line)) std::abort();
  }

  static inline std::string folder_;
  static inline double born_ = 0;
  static inline int file_ = -1;
};

}  // namespace audit
