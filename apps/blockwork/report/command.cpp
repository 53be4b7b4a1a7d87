#include <blockwork/io/whole_file.hpp>

#include "blockwork/commands.hpp"
#include "history.hpp"
#include "job/pool_dir.hpp"

namespace command {
namespace {

// page.html with page.js in it, and a place for the history.
constexpr std::string_view page =
#include "page.inc"
    ;

std::string text_of(const report::Json& json) {
  return json.dump(-1, ' ', false, report::Json::error_handler_t::replace);
}

std::string page_of(const report::Json& history) {
  constexpr std::string_view place = "{{history}}";
  std::string html(page.substr(0, page.find(place)));
  for (const char letter : text_of(history)) {
    // Escaped, so that "</script>" in an error's text cannot end the element.
    letter == '<' ? html += "\\u003c" : html += letter;
  }
  return html.append(page.substr(page.find(place) + place.size()));
}

// It is asked for first, so that a refusal comes before anything is written.
std::optional<bw::WholeFile> file_at(const std::string& path) {
  return path.empty() ? std::nullopt : std::optional(bw::WholeFile(path, {}, "report"));
}

void write(const bw::WholeFile& file, std::string_view text) {
  file.write([&](const std::string& temporary) {
    bw::replace_file(temporary, text, bw::Durable::no, bw::Readers::by_umask);
  });
}

}  // namespace

int report(const Words& words) {
  Words dirs;
  std::string page_file;
  std::string trace_file;
  CLI::App app("What a job did, or has done so far, as one page.", "blockwork report");
  app.add_option("DIR", dirs, "the job's directory or a node's --store; then others' logs")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("-o,--output", page_file, "FILE.html, which needs no network");
  app.add_option("--trace", trace_file, "FILE.json, for Perfetto");
  parse(app, words);
  dirs.front() = bw::job_or_latest_of_pool(dirs.front()).path();
  if (page_file.empty() && trace_file.empty()) throw bw::BadInput("name a page with -o FILE.html");

  const std::optional<bw::WholeFile> html = file_at(page_file);
  const std::optional<bw::WholeFile> trace = file_at(trace_file);
  const report::Json history = report::history_of(dirs);
  if (html) write(*html, page_of(history));
  if (trace) write(*trace, text_of(report::trace_of(history)));
  return 0;
}

}  // namespace command
