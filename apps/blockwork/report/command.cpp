#include <fmt/format.h>

#include <blockwork/output.hpp>

#include "blockwork/commands.hpp"
#include "history.hpp"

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

void write(const std::string& path, std::string_view text) {
  bw::check_writable(path);
  bw::write_by_rename(path, [&](const std::string& temporary) {
    bw::replace_file(temporary, text, bw::Durable::no, bw::Readers::by_umask);
  });
}

void print_waits(const report::Json& waits) {
  if (!waits.empty()) fmt::print("the others waited for:\n");
  for (const report::Json& wait : waits) {
    const std::string time =
        wait["seconds"].is_null() ? "?" : fmt::format("{:.2f}", wait["seconds"].get<double>());
    fmt::print("{:>8} s  {} {}\n", time, wait["machine"].get<std::string>(),
               wait["doing"].get<std::string>());
  }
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
  if (page_file.empty() && trace_file.empty()) throw bw::BadInput("name a page with -o FILE.html");

  const report::Json history = report::history_of(dirs);
  if (!page_file.empty()) write(page_file, page_of(history));
  if (!trace_file.empty()) write(trace_file, text_of(report::trace_of(history)));
  print_waits(history["waits"]);
  return 0;
}

}  // namespace command
