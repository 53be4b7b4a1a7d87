// The places in which AWS's own tools look for keys.

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/deadline.hpp"
#include "base/fd.hpp"
#include "objects/profile.hpp"
#include "objects/request.hpp"
#include "objects/text.hpp"
#include "objects/url.hpp"

namespace bw::objects {
namespace {

std::string first_line_of(const std::string& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

// It never quotes the document, which may hold a key.
Keys checked(Keys keys, const std::string& expiration) {
  if (keys.id.empty() || keys.secret.empty()) {
    throw BadInput(
        fmt::format("{} gives no usable keys for S3; check it, or log in again", keys.source));
  }
  if (const std::int64_t expires_s = parse_time(expiration); expires_s > 0)
    keys.expires_s = expires_s;
  return keys;
}

Keys keys_in_json(const std::string& text, std::string source) {
  const auto json = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  const auto field = [&](const char* name) {
    return json.contains(name) && json[name].is_string() ? json[name].get<std::string>() : "";
  };
  return checked({field("AccessKeyId"), field("SecretAccessKey"),
                  field("SessionToken") + field("Token"), std::move(source)},
                 field("Expiration"));
}

// Nothing if it does not end within the input's deadline.
std::optional<std::string> output_of(std::string command) {
  constexpr std::size_t max_bytes = 1 << 20;
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return "";
  const Fd from_child(ends[0]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, ends[1], STDOUT_FILENO);
  std::string shell = "/bin/sh";
  std::string option = "-c";
  const std::array<char*, 4> words{shell.data(), option.data(), command.data(), nullptr};
  pid_t child = 0;
  const int error = posix_spawn(&child, words[0], &actions, nullptr, words.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  close(ends[1]);
  if (error != 0) return "";
  std::string output;
  const bool has_ended = wait_for_input([&](std::chrono::milliseconds time) {
    keep_parent_waiting();
    pollfd pipe{from_child.get(), POLLIN, 0};
    while (output.size() < max_bytes && poll(&pipe, 1, static_cast<int>(time.count())) > 0) {
      std::array<char, 4096> buffer{};
      const ssize_t count = read(pipe.fd, buffer.data(), buffer.size());
      if (count <= 0) return count == 0 || errno != EINTR;
      output.append(buffer.data(), count);
    }
    return output.size() >= max_bytes;
  });
  // It may yet be saving what it has learned, so it gets a moment to exit.
  for (auto pause = std::chrono::milliseconds(1);
       pause < std::chrono::seconds(4) && waitpid(child, nullptr, WNOHANG) == 0; pause *= 2) {
    if (!has_ended || pause > std::chrono::seconds(1)) kill(child, SIGKILL);
    std::this_thread::sleep_for(pause);
  }
  return has_ended ? std::optional(output) : std::nullopt;
}

Keys keys_from_command(const std::string& command, std::string source) {
  if (const std::optional<std::string> output = output_of(command))
    return keys_in_json(*output, std::move(source));
  throw Unreachable(
      fmt::format("{} does not answer: {}; try again when it does", source, describe_timeout()));
}

Keys keys_of_web_identity(const std::string& role, const std::string& token_file,
                          const std::string& region) {
  std::string endpoint = variable("AWS_ENDPOINT_URL_STS");
  if (endpoint.empty()) endpoint = fmt::format("https://sts.{}.amazonaws.com", region);
  const std::string form = fmt::format(
      "Action=AssumeRoleWithWebIdentity&Version=2011-06-15&RoleSessionName=blockwork&RoleArn={}&"
      "WebIdentityToken={}",
      percent_encode(role), percent_encode(first_line_of(token_file)));
  const std::string xml =
      send_one(
          {"POST", endpoint, {}, {{"content-type", "application/x-www-form-urlencoded"}}, form}, {})
          .body;
  return checked({xml_text(xml, "AccessKeyId"), xml_text(xml, "SecretAccessKey"),
                  xml_text(xml, "SessionToken"), "the web identity in " + token_file},
                 xml_text(xml, "Expiration"));
}

std::optional<Keys> keys_of_profile(const Profile& profile, const std::string& region) {
  const std::string source = fmt::format("the profile '{}'", profile.name);
  if (!profile["web_identity_token_file"].empty()) {
    return keys_of_web_identity(profile["role_arn"], profile["web_identity_token_file"], region);
  }
  // Chains of roles and single sign-on are left to the program that set them up.
  if (!(profile["role_arn"] + profile["sso_session"] + profile["sso_start_url"] +
        profile["login_session"])
           .empty()) {
    std::string name = profile.name;
    std::erase(name, '\'');
    return keys_from_command(
        fmt::format("aws configure export-credentials --format process --profile '{}' 2>/dev/null",
                    name),
        "`aws configure export-credentials` for " + source);
  }
  // The process comes after the keys in ~/.aws/credentials, but before those in ~/.aws/config.
  const std::string id = profile["aws_access_key_id"];
  if (!profile["credential_process"].empty() && (id.empty() || !profile.has_keys_in_credentials))
    return keys_from_command(profile["credential_process"], "the credential_process of " + source);
  if (id.empty()) return std::nullopt;
  return checked({id, profile["aws_secret_access_key"],
                  first_of({profile["aws_security_token"], profile["aws_session_token"]}), source},
                 "");
}

Reply ask_locally(std::string method, std::string url, Headers headers) {
  return send_one({.method = std::move(method),
                   .url = std::move(url),
                   .headers = std::move(headers),
                   .is_for_keys = true},
                  {});
}

std::optional<Keys> keys_of_container() {
  const std::string path = variable("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI");
  const std::string url =
      path.empty() ? variable("AWS_CONTAINER_CREDENTIALS_FULL_URI") : "http://169.254.170.2" + path;
  if (url.empty()) return std::nullopt;
  std::string token = first_line_of(variable("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"));
  if (token.empty()) token = variable("AWS_CONTAINER_AUTHORIZATION_TOKEN");
  const Headers headers = token.empty() ? Headers() : Headers{{"authorization", token}};
  return keys_in_json(ask_locally("GET", url, headers).body, "the container's role");
}

// Elsewhere than on EC2 nothing answers at that address, and asking would only cost time.
std::optional<Keys> keys_of_instance() {
  std::string service = variable("AWS_EC2_METADATA_SERVICE_ENDPOINT");
  const bool is_on_ec2 = first_line_of("/sys/class/dmi/id/sys_vendor") == "Amazon EC2" ||
                         first_line_of("/sys/hypervisor/uuid").starts_with("ec2");
  if (variable("AWS_EC2_METADATA_DISABLED") == "true" || (service.empty() && !is_on_ec2)) return {};
  if (service.empty()) service = "http://169.254.169.254";
  if (service.ends_with('/')) service.pop_back();
  Reply token;
  try {  // A container may be shut off from it.
    token = send_one({.method = "PUT",
                      .url = service + "/latest/api/token",
                      .headers = {{"x-aws-ec2-metadata-token-ttl-seconds", "300"}},
                      .is_for_keys = true},
                     {std::chrono::seconds(3)});
  } catch (const Unreachable&) {
    return std::nullopt;
  }
  const Headers headers =
      token.is_ok() ? Headers{{"x-aws-ec2-metadata-token", token.body}} : Headers();
  const std::string roles = service + "/latest/meta-data/iam/security-credentials/";
  const Reply role = ask_locally("GET", roles, headers);
  if (!role.is_ok()) return std::nullopt;
  const std::string name = role.body.substr(0, role.body.find('\n'));
  return keys_in_json(ask_locally("GET", roles + name, headers).body, "the instance's role");
}

}  // namespace

Keys find_keys(const Profile& profile, const std::string& region) {
  // AWS's own switch, which reads a public bucket whatever keys are configured. It is off because a
  // private bucket refuses such requests. Set it if a public one rejects your keys. It has no gain
  // to measure (journal/object-client.md is on finding keys).
  if (is_yes(variable("AWS_NO_SIGN_REQUEST"))) return {};
  if (!profile.is_chosen && !variable("AWS_ACCESS_KEY_ID").empty()) {
    return checked({variable("AWS_ACCESS_KEY_ID"), variable("AWS_SECRET_ACCESS_KEY"),
                    first_of({variable("AWS_SESSION_TOKEN"), variable("AWS_SECURITY_TOKEN")}),
                    "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"},
                   "");
  }
  if (const std::string file = variable("AWS_WEB_IDENTITY_TOKEN_FILE");
      !profile.is_chosen && !file.empty()) {
    return keys_of_web_identity(variable("AWS_ROLE_ARN"), file, region);
  }
  std::optional<Keys> keys = keys_of_profile(profile, region);
  if (!keys) keys = keys_of_container();
  if (!keys) keys = keys_of_instance();
  return keys.value_or(Keys());
}

}  // namespace bw::objects
