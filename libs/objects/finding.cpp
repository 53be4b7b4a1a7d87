// Finds the versions of many objects by listings, each of which answers for hundreds of them.

#include <algorithm>
#include <map>

#include "base/threads.hpp"
#include "objects/client.hpp"

namespace bw::objects {
namespace {

constexpr std::size_t min_urls_of_a_listing = 8;
constexpr std::size_t max_urls_of_a_listing = 900;  // so that one page shows where they end
constexpr std::size_t max_threads = 32;

std::string_view folder_of(std::string_view url) { return url.substr(0, url.rfind('/') + 1); }

// The places of some URLs of one folder, by rising URL.
using Span = std::vector<std::size_t>;

std::vector<Span> spans_of(std::span<const std::string> urls) {
  std::map<std::string_view, Span> folders;
  for (std::size_t i = 0; i < urls.size(); ++i) {
    if (is_s3(urls[i]) && !S3Name::of(urls[i]).key.empty() && !urls[i].ends_with('/'))
      folders[folder_of(urls[i])].push_back(i);
  }
  std::vector<Span> spans;
  for (auto& [folder, places] : folders) {
    if (places.size() < min_urls_of_a_listing) continue;
    std::ranges::sort(places, {}, [&](std::size_t i) -> const std::string& { return urls[i]; });
    for (std::size_t i = 0; i < places.size(); ++i) {
      if (i % max_urls_of_a_listing == 0) spans.emplace_back();
      spans.back().push_back(places[i]);
    }
  }
  return spans;
}

// The folder may have far more objects between these, so the listing is cut short once HEADs would
// be cheaper.
void list_span(const Client& client, std::span<const std::string> urls, const Span& span,
               std::vector<std::optional<Object>>& found) try {
  const std::string& first = urls[span.front()];
  const ListOptions options{.is_shallow = true,
                            .after = first.substr(0, first.size() - 1),
                            .last = urls[span.back()],
                            .max_pages = 1 + span.size() / 64};
  const std::vector<Object> objects = client.list(std::string(folder_of(first)), options).objects;
  for (const std::size_t i : span) {
    const auto object = std::ranges::lower_bound(objects, urls[i], {}, &Object::url);
    if (object != objects.end() && object->url == urls[i] && !object->etag.empty())
      found[i] = *object;
  }
} catch (const Refused&) {  // NOLINT(bugprone-empty-catch): the keys may allow only reading
}

}  // namespace

std::vector<std::optional<Object>> Client::find_listed(std::span<const std::string> urls) const {
  std::vector<std::optional<Object>> found(urls.size());
  const std::vector<Span> spans = spans_of(urls);
  in_parallel(spans.size(), max_threads,
              [&](std::size_t i) { list_span(*this, urls, spans[i], found); });
  return found;
}

}  // namespace bw::objects
