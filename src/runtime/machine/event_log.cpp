#include "runtime/machine/event_log.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "protocol/timeouts.hpp"
#include "storage/permissions.hpp"

namespace bw {

EventLog::EventLog(fs::path path, std::string author)
    : path_(std::move(path)), author_(std::move(author)) {}

void EventLog::write(Event event, std::string_view detail, Time at) {
  using Json = nlohmann::ordered_json;
  if (bytes_left_ == 0) return;
  if (!file_) {
    file_ = Fd(open(through_held(path_).c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
    storage::share_as_directory(file_.get(), path_);
  }
  const std::chrono::duration<double> time = at.time_since_epoch();
  const Json note = {
      {"time", time.count()}, {"by", author_}, {"event", name_of(event)}, {"detail", detail}};
  const std::string line = note.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
  if (::write(file_.get(), line.data(), line.size()) > 0) {
    bytes_left_ -= std::min<std::uint64_t>(bytes_left_, line.size());
  }
}

std::string_view EventLog::last_note_in(std::string_view line) {
  const std::size_t start = line.rfind(R"({"time":)");  // Quotes inside an event are escaped.
  return start == std::string_view::npos ? "" : line.substr(start);
}

BackgroundLog::BackgroundLog(fs::path path, std::string author)
    : log_(std::make_shared<EventLog>(std::move(path), std::move(author))) {}

void BackgroundLog::write(Event event, std::string_view detail) {
  constexpr std::size_t max_waiting = 10'000;
  if (thread_.waiting() >= max_waiting) return;
  const bool keeps_up =
      !last_written_.valid() || last_written_.wait_for(0s) == std::future_status::ready;
  const auto written = std::make_shared<std::promise<void>>();
  last_written_ = written->get_future();
  thread_.run([log = log_, written, event, detail = std::string(detail),
               at = EventLog::Time::clock::now()] {
    log->write(event, detail, at);
    written->set_value();
  });
  if (keeps_up) last_written_.wait_for(Timeouts::tick);
}

}  // namespace bw
