#include "io/formats/mitgcm.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <set>

namespace bw::io {
namespace {

constexpr const char* lengths_attribute = "mitgcm_lengths";
constexpr std::int64_t max_meta_bytes = 1 << 20;

using Words = std::vector<std::string_view>;

// Text in quotes is one word, without the blanks that pad it.
Words words_in(std::string_view list) {
  constexpr std::string_view separators = " \t\r\n,";
  Words words;
  for (std::size_t at = 0; (at = list.find_first_not_of(separators, at)) != list.npos; ++at) {
    const bool is_quoted = list[at] == '\'';
    const std::size_t first = at + (is_quoted ? 1 : 0);
    at = std::min(list.find_first_of(is_quoted ? "'" : separators, first), list.size());
    const std::string_view word = list.substr(first, at - first);
    words.push_back(word.substr(0, word.find_last_not_of(' ') + 1));
  }
  return words;
}

// The statements `name = [ ... ];` and `name = { ... };`. Comments lie between /* and */.
std::map<std::string_view, Words> statements_in(std::string_view text) {
  std::map<std::string_view, Words> statements;
  for (std::size_t at = 0; (at = text.find_first_not_of(" \t\r\n;", at)) != text.npos;) {
    if (text.substr(at, 2) == "/*") {
      at = std::min(text.find("*/", at + 2), text.size() - 2) + 2;
      continue;
    }
    const std::size_t equals = text.find('=', at);
    const std::size_t open = text.find_first_of("[{", equals);
    const std::size_t close =
        open == text.npos ? open : text.find(text[open] == '[' ? ']' : '}', open);
    const Words name = words_in(text.substr(at, equals - at));
    if (close == text.npos || name.size() != 1) throw Malformed("it is cut short or damaged");
    if (!statements.emplace(name[0], words_in(text.substr(open + 1, close - open - 1))).second)
      throw Malformed("it has a statement twice");
    at = close + 1;
  }
  return statements;
}

template <class T>
T number_in(std::string_view word, std::string_view statement) {
  T value{};
  const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), value);
  if (error == std::errc() && end == word.data() + word.size()) return value;
  throw Malformed(fmt::format("its {} does not hold numbers", statement));
}

// Each axis has its length, and the first and the last index that the file holds.
std::vector<std::int64_t> lengths_in(const Words& words) {
  if (words.size() % 3 != 0)
    throw Malformed("its dimList does not have three numbers for each axis");
  std::vector<std::int64_t> lengths;
  double product = 1;
  for (std::size_t at = 0; at < words.size(); at += 3) {
    const auto number = [&](int i) { return number_in<std::int64_t>(words[at + i], "dimList"); };
    product *= static_cast<double>(lengths.emplace_back(number(0)));
    if (number(0) < 1 || product > 0x1p50) throw Malformed("its dimList has an impossible length");
    if (number(1) != 1 || number(2) != number(0)) {
      throw Malformed(
          "it describes only the part of one process, and such parts must first be joined into one "
          "file, as with rdmds");
    }
  }
  return lengths;
}

bool is_netcdf(const InputFile& file) {
  const std::string start = file.read(0, std::min<std::int64_t>(file.size(), 4));
  return start == "CDF\1" || start == "CDF\2" || start == "CDF\5" || start == "\x89HDF";
}

RawMeta read_meta(const InputFile& file) try {
  if (file.size() > max_meta_bytes) throw Malformed("it is far too long");
  return RawMeta::parse(file.read(0, file.size()));
} catch (const Malformed& error) {
  refuse(file.path(),
         fmt::format("cannot be used, since {}; give the model's own file", error.what()));
}

// The values of each of the file's variables.
std::int64_t count_values(const InputFile& file, const RawMeta& meta) {
  const std::int64_t step_bytes = bytes_of(meta.type) * std::ssize(meta.fields);
  const std::int64_t count = file.size() / step_bytes;
  std::int64_t stated = 1;
  for (const std::int64_t length : meta.lengths) stated *= length;
  if (!meta.lengths.empty() && (count != stated || file.size() % step_bytes != 0)) {
    file.damaged(fmt::format(
        "it has {} bytes, but its .meta calls for {} values of {} bytes for each of {} fields",
        file.size(), stated, bytes_of(meta.type), meta.fields.size()));
  }
  if (count == 0 || file.size() % step_bytes != 0)
    file.damaged(fmt::format("its length of {} bytes is that of no field", file.size()));
  return count;
}

}  // namespace

std::optional<RawName> RawName::of(std::string_view path) {
  using enum Kind;
  constexpr std::size_t digits = 10;
  std::string_view name = path.substr(path.rfind('/') + 1);
  for (const auto& [ending, kind] : {std::pair<std::string_view, Kind>{".data.shrunk", shrunk},
                                     {".shrunk", shrunk},
                                     {".data", data},
                                     {".bits", bits},
                                     {".meta", meta}}) {
    if (!name.ends_with(ending) || name == ending) continue;
    name.remove_suffix(ending.size());
    const std::size_t dot = name.find_last_not_of("0123456789");
    if (dot == 0 || dot == name.npos || name[dot] != '.' || name.size() != dot + 1 + digits)
      return RawName{std::string(name), std::nullopt, kind};
    return RawName{std::string(name.substr(0, dot)),
                   number_in<std::int64_t>(name.substr(dot + 1), "name"), kind};
  }
  return std::nullopt;
}

RawMeta RawMeta::parse(std::string_view text) {
  std::map<std::string_view, Words> statements = statements_in(text);
  const auto only = [&](std::string_view name) {
    const Words& words = statements[name];
    if (words.size() > 1) throw Malformed(fmt::format("its {} has several values", name));
    return words.empty() ? std::nullopt : std::optional(words[0]);
  };
  RawMeta meta{.lengths = lengths_in(statements["dimList"])};
  // Older versions of the model call it `format`.
  const std::string_view type = only("dataprec").value_or(only("format").value_or("float32"));
  if (type != "float32" && type != "float64")
    throw Malformed("its dataprec is neither float32 nor float64");
  if (type == "float64") meta.type = DataType::float64;
  if (const auto missing = only("missingValue"))
    meta.missing_value = number_in<double>(*missing, "missingValue");
  const auto is_printable = [](char letter) { return letter > ' ' && letter < '\x7f'; };
  std::set<std::string_view> seen;
  for (const std::string_view field : statements["fldList"]) {
    if (field.empty() || !std::ranges::all_of(field, is_printable) || !seen.insert(field).second)
      throw Malformed("its fldList has a name that is damaged, or has one twice");
    meta.fields.emplace_back(field);
  }
  if (number_in<std::size_t>(only("nrecords").value_or("1"), "nrecords") !=
      std::max<std::size_t>(meta.fields.size(), 1)) {
    throw Malformed(
        "it has other records than one for each field, as a pickup has and a file of several "
        "times");
  }
  return meta;
}

std::optional<FileIndex> inspect_mitgcm(const InputFile& file) {
  const std::optional<RawName> name = RawName::of(file.path());
  if (!name || is_netcdf(file)) return std::nullopt;
  FileIndex index{file.path(), file.version()};
  RawMeta meta{.type = name->kind == RawName::Kind::bits ? DataType::uint8 : DataType::float32};
  if (name->kind == RawName::Kind::data) {
    const std::string path = file.path().substr(0, file.path().rfind('.')) + ".meta";
    if (const std::shared_ptr<const InputFile> beside = InputFile::open_if_present(path)) {
      meta = read_meta(*beside);
      index.companions.emplace_back(path, beside->stamp());
    }
  }
  index.attributes[lengths_attribute] = {
      DataType::int64, "", {meta.lengths.begin(), meta.lengths.end()}, meta.lengths};
  if (name->kind == RawName::Kind::meta) return index;
  if (meta.fields.empty()) meta.fields = {name->variable};
  const std::int64_t count = count_values(file, meta);
  for (std::int64_t offset = 0; const std::string& field : meta.fields) {
    VariableInfo info{field, {"stored_value"}, {count}, meta.type};
    if (meta.missing_value)
      info.attributes["missing_value"] = {DataType::float64, "", {*meta.missing_value}};
    Storage& storage = index.storage.emplace_back(storage_for(
        info, std::endian::native != std::endian::big,
        meta.type == DataType::uint8 ? DefaultFill::is_number : DefaultFill::is_missing));
    storage.chunks = Contiguous{offset};
    offset += count * bytes_of(meta.type);
    index.variables.push_back(std::move(info));
  }
  return index;
}

std::optional<RawName> raw_name_of(const DataFile& file) {
  return file.attributes().contains(lengths_attribute) ? RawName::of(file.path()) : std::nullopt;
}

std::vector<std::int64_t> raw_lengths_of(const DataFile& file) {
  return file.attributes().at(lengths_attribute).integers;
}

}  // namespace bw::io
