#include "objects/redirects.hpp"

#include "objects/text.hpp"
#include "objects/url.hpp"

namespace bw::objects {

std::shared_ptr<const Access> redirected(const std::string& url, const Access& used,
                                         const Reply& reply) {
  std::string place = reply.header("location");
  const bool may_be_plain = used.endpoint.starts_with("http://");
  if (reply.status != 307 ||
      !(place.starts_with("https://") || (may_be_plain && place.starts_with("http://"))))
    return nullptr;
  const auto take_off = [&](const std::string& end) {
    const bool has_it = place.ends_with(end);
    if (has_it) place.resize(place.size() - end.size());
    return has_it;
  };
  const S3Name name = S3Name::of(url);
  place.resize(std::min(place.find('?'), place.size()));
  if (!take_off("/" + percent_encode(name.key, /*keep_slashes=*/true)) && !name.key.empty())
    return nullptr;
  Access access = used;
  access.has_bucket_in_host = !take_off("/" + name.real_bucket());
  if (access.has_bucket_in_host) {
    if (!is_url(place) || !host_of(place).starts_with(name.real_bucket() + ".")) return nullptr;
    place.erase(place.find("://") + 3, name.real_bucket().size() + 1);
  }
  access.endpoint = place;
  return is_url(place) ? std::make_shared<const Access>(std::move(access)) : nullptr;
}

}  // namespace bw::objects
