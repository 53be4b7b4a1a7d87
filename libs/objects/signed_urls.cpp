#include "objects/signed_urls.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <blockwork/errors.hpp>
#include <fstream>
#include <map>

#include "objects/shared.hpp"
#include "objects/signing.hpp"
#include "objects/url.hpp"

namespace bw::objects {
namespace {

constexpr std::size_t none = std::string::npos;

struct Signatures {
  std::map<std::string, std::string> queries;  // by name, each with its question mark
  std::string file;                            // that has been read
};

struct Parameter {
  std::string text;
  std::string name;  // in lower case
};

std::vector<Parameter> parameters_of(std::string_view query) {
  std::vector<Parameter> all;
  for (std::size_t at = 0; at < query.size(); at += all.back().text.size() + 1) {
    const std::string text(query.substr(at, query.find('&', at) - at));
    std::string name = text.substr(0, text.find('='));
    for (char& c : name) c = static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
    all.push_back({text, name});
  }
  return all;
}

// Of S3, CloudFront, Google and Azure.
bool is_signature(const Parameter& one) {
  return one.name == "sig" || one.name.ends_with("signature");
}

bool comes_with_a_signature(const Parameter& one) {
  constexpr std::array names{
      "awsaccesskeyid", "googleaccessid", "expires", "key-pair-id", "policy", "se", "st",
      "skoid",          "sktid",          "ske",     "skt"};
  return one.name.starts_with("x-amz-") || one.name.starts_with("x-goog-") ||
         std::ranges::count(names, one.name) > 0;
}

bool is_of_a_cloud(const Parameter& one) {
  constexpr std::array names{"awsaccesskeyid", "googleaccessid", "key-pair-id", "sv"};
  return one.name.starts_with("x-amz-") || one.name.starts_with("x-goog-") ||
         std::ranges::count(names, one.name) > 0;
}

bool may_be_secret(const Parameter& one) {
  const auto is_in_name = [&](const char* word) { return one.name.find(word) != none; };
  return (is_signature(one) ||
          std::ranges::any_of(std::array{"token", "key", "secret", "passw"}, is_in_name)) &&
         one.text.find("=~") != one.name.size();
}

// A signature with none of the usual company may itself say which file is meant.
bool is_presigned(const std::vector<Parameter>& parameters) {
  const auto is_usual = [](const Parameter& one) {
    return comes_with_a_signature(one) || one.name == "sv";
  };
  return std::ranges::any_of(parameters, is_signature) && std::ranges::any_of(parameters, is_usual);
}

// Any other secret may be all that tells two files apart, so a digest stands in for it.
std::string name_of(std::string_view url) {
  const std::size_t mark = url.find('?');
  if (mark == none || !is_web(url)) return std::string(url);
  const std::vector<Parameter> parameters = parameters_of(url.substr(mark + 1));
  const bool is_signed = is_presigned(parameters);
  if (!is_signed && std::ranges::none_of(parameters, may_be_secret)) return std::string(url);
  std::string name(url.substr(0, mark));
  for (const Parameter& one : parameters) {
    if (is_signed && (is_signature(one) || comes_with_a_signature(one))) continue;
    name += name.size() == mark ? '?' : '&';
    name += may_be_secret(one) ? one.name + "=~" + md5_in_hex(one.text).substr(0, 16) : one.text;
  }
  return name;
}

// What the program was given comes first.
void read_file_of_signatures() {
  const char* file = std::getenv(signed_urls_variable);
  if (file == nullptr || *file == 0 ||
      Shared<Signatures>::with([&](Signatures& all) { return all.file == file; }))
    return;
  std::ifstream lines(file);
  if (!lines)
    throw BadInput(
        fmt::format("{} must name a file of signed URLs that can be read", signed_urls_variable));
  for (std::string url; lines >> url;) {
    if (const std::string name = name_of(url); name != url) {
      Shared<Signatures>::with(
          [&](Signatures& all) { all.queries.emplace(name, url.substr(url.find('?'))); });
    }
  }
  Shared<Signatures>::with([&](Signatures& all) { all.file = file; });
}

}  // namespace

std::string without_signatures(std::string_view text) {
  std::string cleaned;
  for (std::size_t begin = 0; (begin = text.find("http")) != none;) {
    const std::size_t end =
        is_web(text.substr(begin)) ? text.find_first_of(" \t\n\"'", begin) : begin + 1;
    cleaned.append(text.substr(0, begin)).append(name_of(text.substr(begin, end - begin)));
    text.remove_prefix(std::min(end, text.size()));
  }
  return cleaned.append(text);
}

std::string keep_signature(const std::string& url) {
  std::string name = name_of(url);
  if (name != url)
    Shared<Signatures>::with(
        [&](Signatures& all) { all.queries[name] = url.substr(url.find('?')); });
  return name;
}

std::string with_signature(const std::string& name) {
  read_file_of_signatures();
  return Shared<Signatures>::with([&](Signatures& all) {
    for (std::size_t end = name.size(); end != none && end > 0; end = name.rfind('/', end - 1)) {
      const auto found = all.queries.find(name.substr(0, end));
      if (found == all.queries.end()) continue;
      return found->first.substr(0, found->first.find('?')) + name.substr(end) + found->second;
    }
    return name;
  });
}

std::string unknown_signature_of(const std::string& name) {
  if (!is_web(name)) return "";
  const std::string url = with_signature(name);
  if (url == name) return "";
  const std::string query = url.substr(url.find('?') + 1);
  return std::ranges::any_of(parameters_of(query), is_of_a_cloud) ? "" : md5_in_hex(query);
}

}  // namespace bw::objects
