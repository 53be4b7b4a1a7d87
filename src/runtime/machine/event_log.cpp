#include "runtime/machine/event_log.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

namespace bw {

EventLog::EventLog(fs::path path, std::string author)
    : path_(std::move(path)), author_(std::move(author)) {}

void EventLog::write(std::string_view event, std::string_view detail) {
  using Json = nlohmann::ordered_json;
  if (bytes_left_ == 0) return;
  if (!file_) file_ = Fd(open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  const std::chrono::duration<double> time = std::chrono::system_clock::now().time_since_epoch();
  const Json note = {{"time", time.count()}, {"by", author_}, {"event", event}, {"detail", detail}};
  const std::string line = note.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
  if (::write(file_.get(), line.data(), line.size()) > 0) {
    bytes_left_ -= std::min<std::uint64_t>(bytes_left_, line.size());
  }
}

}  // namespace bw
