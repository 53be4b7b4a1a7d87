#include "objects/access.hpp"

#include <unistd.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <ctime>
#include <nlohmann/json.hpp>

#include "objects/profile.hpp"
#include "objects/shared.hpp"
#include "objects/text.hpp"
#include "objects/url.hpp"

namespace bw::objects {
namespace {

struct Known {
  std::shared_ptr<const Access> access;
  std::string variables;  // from which it was made
  std::int64_t renew_at_s = 0;
};

struct State {
  std::map<std::string, std::string> aliases;  // with their settings
  std::map<std::string, Known> known;          // by bucket
};

// A notebook may set them between two calls.
std::string aws_variables() {
  std::string all;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (std::string_view(*entry).starts_with("AWS_")) all.append(*entry).append("\n");
  }
  return all;
}

using Settings = std::map<std::string, std::string>;

Settings settings_of(const std::string& bucket) {
  if (bucket.find('~') == std::string::npos) return {};
  const std::string own = Shared<State>::with([&](State& state) { return state.aliases[bucket]; });
  try {
    return nlohmann::json::parse(own);
  } catch (const nlohmann::json::exception&) {  // whose message may quote a key
    throw BadInput("s3://" + bucket +
                   " stands for a bucket as a script has opened it; run that script again");
  }
}

std::string endpoint_of(const Profile& profile, const std::string& chosen) {
  const bool ignores = is_yes(first_of({variable("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS"),
                                        profile["ignore_configured_endpoint_urls"]}));
  // The last place is that of a plugin of the aws command, which some providers still prescribe.
  std::string endpoint =
      ignores
          ? chosen
          : first_of({chosen, variable("AWS_ENDPOINT_URL_S3"), variable("AWS_ENDPOINT_URL"),
                      nested_value(profile.services, "s3", "endpoint_url"), profile["endpoint_url"],
                      nested_value(profile.values, "s3", "endpoint_url")});
  if (endpoint.ends_with('/')) endpoint.pop_back();
  return endpoint;
}

void refuse_another_server_than_clients(const std::string& bucket) {
  const std::string clients = variable(server_of_client_variable);
  if (clients.empty() || clients == name_of_server()) return;
  throw BadInput("s3://" + bucket + " is at " + clients + " for you, but at " + name_of_server() +
                 " for the pool's machines. Give both the same AWS_ENDPOINT_URL or AWS_PROFILE");
}

Access find_access(const std::string& bucket) {
  Settings settings = settings_of(bucket);
  const Profile profile = Profile::read(settings["profile"]);
  if (settings["endpoint"].empty()) refuse_another_server_than_clients(bucket);
  Access access;
  access.endpoint = endpoint_of(profile, settings["endpoint"]);
  if (!access.endpoint.empty() && (!is_url(access.endpoint) || is_s3(access.endpoint))) {
    throw BadInput(
        "the endpoint of S3, as in AWS_ENDPOINT_URL, must begin with https:// or http://");
  }
  access.region = first_of({settings["region"], variable("AWS_REGION"),
                            variable("AWS_DEFAULT_REGION"), profile["region"], "us-east-1"});
  access.ca_bundle =
      first_of({settings["ca_bundle"], variable("AWS_CA_BUNDLE"), profile["ca_bundle"]});
  // AWS's certificates do not cover a host with further dots in it.
  const std::string style = nested_value(profile.values, "s3", "addressing_style");
  access.has_bucket_in_host = style == "virtual" || (style != "path" && access.endpoint.empty() &&
                                                     bucket.find('.') == std::string::npos);
  if (settings.contains("anonymous")) return access;
  // This is off because it lets the bucket's owner charge the user's account for every request and
  // byte. Set it for a bucket whose requester pays. See journal/stores-as-they-are.md.
  const std::string payer = first_of({settings["pays"], variable("AWS_REQUEST_PAYER")});
  access.pays = payer == "requester" || is_yes(payer);
  access.keys = settings.contains("id")
                    ? Keys{settings["id"], settings["secret"], settings["token"], "the script"}
                    : find_keys(profile, access.region);
  return access;
}

// Keys are renewed early, so that a failure to do so can be borne. It is tried again when half of
// the time that is then left has passed.
Access renewed_or_kept(const std::string& bucket, const Access& old, std::int64_t now_s) {
  const bool is_valid = old.keys.expires_s > now_s + old.clock_offset_s;
  try {
    Access access = find_access(bucket);
    // An instance's service that does not answer gives no keys.
    const bool has_lost_keys = access.keys.id.empty() && old.keys.expires_s != Keys().expires_s;
    return has_lost_keys && is_valid ? old : access;
  } catch (const std::runtime_error&) {
    if (!is_valid) throw;
    return old;
  }
}

// `correct` may change what was found, which is then remembered.
std::shared_ptr<const Access> look_up(const std::string& url,
                                      const std::function<void(Access&)>& correct) {
  constexpr std::int64_t max_margin_s = 300;
  const std::string bucket = S3Name::of(url).bucket;
  const std::string variables = aws_variables();
  const std::int64_t now_s = std::time(nullptr);
  const Known known = Shared<State>::with([&](State& state) { return state.known[bucket]; });
  const bool is_current = known.access && known.variables == variables;
  if (is_current && now_s < known.renew_at_s && !correct) return known.access;

  Access access = is_current ? renewed_or_kept(bucket, *known.access, now_s) : find_access(bucket);
  if (is_current) {
    access.region = known.access->region;
    access.clock_offset_s = known.access->clock_offset_s;
  }
  if (correct) correct(access);
  const std::int64_t left_s = std::max<std::int64_t>(access.keys.expires_s - now_s, 2);
  const Known renewed{std::make_shared<const Access>(std::move(access)), variables,
                      now_s + left_s - std::min(left_s / 2, max_margin_s)};
  Shared<State>::with([&](State& state) { state.known[bucket] = renewed; });
  return renewed.access;
}

}  // namespace

std::string name_of_server() try {
  return first_of({endpoint_of(Profile::read(""), ""), "AWS"});
} catch (const BadInput&) {
  return "the server of an unknown profile";
}

void set_alias(const std::string& alias, const std::string& settings) {
  Shared<State>::with([&](State& state) {
    state.aliases[alias] = settings;
    state.known.erase(alias);
  });
}

std::shared_ptr<const Access> access_to(const std::string& url) { return look_up(url, nullptr); }

bool correct_access(const std::string& url, const Access& used, const Reply& reply) {
  constexpr std::int64_t max_skew_s = 300;  // A store allows three times this.
  if (reply.status > 403 && xml_text(reply.body, "Code") != "InvalidAccessKeyId") return false;
  const std::string region =
      first_of({reply.header("x-amz-bucket-region"), xml_text(reply.body, "Region")});
  const std::int64_t date_s = parse_time(reply.header("date"));
  const std::shared_ptr<const Access> next = look_up(url, [&](Access& access) {
    if (!region.empty() && percent_encode(region) == region &&
        region.find('.') == std::string::npos)
      access.region = region;
    const std::int64_t offset_s = date_s - std::time(nullptr);
    if (date_s > 0 && std::abs(offset_s - access.clock_offset_s) > max_skew_s)
      access.clock_offset_s = offset_s;
  });
  const auto signed_with = [](const Access& access) {
    return std::tie(access.region, access.clock_offset_s, access.keys.id, access.keys.secret,
                    access.keys.session_token);
  };
  return signed_with(*next) != signed_with(used);
}

}  // namespace bw::objects
