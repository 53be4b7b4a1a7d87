#include "io/output/folder_seal.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/xattr.h>

#include <charconv>

#include "base/threads.hpp"
#include "io/output/file_checksum.hpp"
#include "io/output/files.hpp"

namespace bw::io {
namespace {

constexpr const char* label_attribute = "user.blockwork";
constexpr const char* attribute_for_note = "user.blockwork.append";

// A seal of format 2 begins with this. One of format 1 is a plain hash.
constexpr std::uint64_t mark_of_format_2 = 0xb10c0002;

int format_of_seal(std::string_view hex) {
  return hex.starts_with(fmt::format("{:08x}", mark_of_format_2)) ? 2 : 1;
}

// Each file has its own share, so files can be added and removed without reading the others.
Hash seal_in_format_2(const Destination& destination,
                      const std::map<std::string, Checksum>& checksums, Hash others = {}) {
  for (const auto& file : checksums) {
    const std::map<std::string, Checksum> alone{file};
    const Hash share =
        sha256_of(to_bytes(destination.author(), destination.area().output_name(), alone));
    others = {others.high ^ share.high, others.low ^ share.low};
  }
  return {mark_of_format_2 << 32 | (others.high & 0xffff'ffff), others.low};
}

std::optional<Hash> from_hex(std::string_view hex) {
  Hash hash{};
  if (hex.size() != 32) return std::nullopt;
  std::from_chars(hex.begin(), hex.begin() + 16, hash.high, 16);
  std::from_chars(hex.begin() + 16, hex.end(), hash.low, 16);
  return hash;
}

std::int64_t nanoseconds(const timespec& time) {
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

std::string prefix_of_label_files(const Destination& destination) {
  return fmt::format(".seal-{}-", short_hash(destination.area().output_name()));
}

std::vector<std::string> labels_of(const Destination& destination, const fs::path& file) {
  std::array<char, 64> label{};
  if (::lgetxattr(file.c_str(), label_attribute, label.data(), label.size() - 1) > 0) {
    return {label.data()};
  }
  std::vector<std::string> labels = label_files_in(destination, file.parent_path());
  for (std::string& name : labels) name.erase(0, prefix_of_label_files(destination).size());
  return labels;
}

std::optional<Bytes> read_plainly(const fs::path& file, std::uint64_t offset, std::uint64_t size) {
  return read_from(Fd(::open(file.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC)), offset,
                   size);
}

}  // namespace

OutputListing::OutputListing(const Destination& destination, fs::path output, bool follows_link)
    : destination_(destination), output_(std::move(output)) {
  for (std::vector<std::string> unseen{""}; !unseen.empty();) {
    const std::string name = std::move(unseen.back());
    unseen.pop_back();
    destination.count_progress();
    struct stat about {};
    const int flags = follows_link && name.empty() ? 0 : AT_SYMLINK_NOFOLLOW;
    if (::fstatat(AT_FDCWD, path_of(name).c_str(), &about, flags) != 0) {
      is_complete_ = false;
      continue;
    }
    if (!name.empty() || destination.format() == Format::parquet) {
      newest_ns_ = std::max(newest_ns_, nanoseconds(about.st_mtim));
    }
    if (S_ISDIR(about.st_mode)) {
      std::error_code error;
      for (const std::string& entry : names_in(path_of(name), error)) {
        if (!is_litter(entry)) unseen.push_back(fs::path(name) / entry);
      }
      is_complete_ = is_complete_ && !error;
    } else {
      is_complete_ = is_complete_ && S_ISREG(about.st_mode);
      files_.emplace(name, about);
      bytes_ += about.st_size;
    }
  }
}

std::string OutputListing::stamp() const {
  std::string all;
  for (const auto& [name, about] : files_) {
    all += fmt::format("{} {} {}/", name, about.st_size, nanoseconds(about.st_mtim));
  }
  return in_hex(sha256_of(Bytes::copy_of(all)));
}

std::string OutputListing::version() const {
  std::string all = fmt::format("{} {}", stamp(), is_complete_);
  for (const auto& [name, about] : files_) {
    all += fmt::format("/{} {}", about.st_ino, nanoseconds(about.st_ctim));
  }
  return in_hex(sha256_of(Bytes::copy_of(all)));
}

std::optional<std::string> OutputListing::text_of_root() const {
  if (!files_.contains(root_metadata)) return "";
  const auto text = read_plainly(path_of(root_metadata), 0, files_.at(root_metadata).st_size);
  return text ? std::optional<std::string>(text->text()) : std::nullopt;
}

std::optional<OutputListing::Checksums> OutputListing::checksums(const CheckedFiles& checked,
                                                                 const KeptFiles& left_out) const {
  const std::optional of_seal = is_parquet() ? std::optional(seal_file()) : std::nullopt;
  Checksums sums;
  std::vector<FileToRead> unknown;
  std::vector<Checksum*> places;
  for (const auto& [name, about] : files_) {
    if (name == of_seal || left_out.sizes_and_times.contains(name)) continue;
    Checksum& sum = sums[name];
    const auto known = checked.find(name);
    if (name == root_metadata) {
      std::optional<std::string> root = text_of_root();
      if (!root) return std::nullopt;
      take_seal(*root);
      sum = checksum_of(*root);
    } else if (known != checked.end() && known->second.size_and_time == size_and_time(about)) {
      sum = known->second.checksum;
    } else {
      unknown.push_back({path_of(name), static_cast<std::uint64_t>(about.st_size)});
      places.push_back(&sum);
    }
  }
  const auto found = is_complete_ ? checksums_of_files(destination_, unknown) : std::nullopt;
  if (!found) return std::nullopt;
  for (std::size_t i = 0; i < places.size(); ++i) *places[i] = (*found)[i];
  return sums;
}

std::optional<Hash> OutputListing::seal_in_format(int format) const {
  if (format == 1) return seal_in_format_1();
  const std::optional<Checksums> sums = checksums();
  return sums ? std::optional(seal_in_format_2(destination_, *sums)) : std::nullopt;
}

// Outputs of the first release have this one.
std::optional<Hash> OutputListing::seal_in_format_1() const {
  constexpr std::uint64_t range_bytes = 4 << 20;
  struct Range {
    const std::string* name;
    std::uint64_t offset;
    std::uint64_t size;
    std::optional<Hash> hash{};
  };
  std::vector<Range> ranges;
  FileHashes hashes;
  for (const auto& [name, about] : files_) {
    hashes[name] = {};
    const std::uint64_t size = name == root_metadata ? 0 : about.st_size;
    for (std::uint64_t at = 0; at < size; at += range_bytes) {
      ranges.push_back({&name, at, std::min(range_bytes, size - at)});
    }
  }
  in_parallel(ranges.size(), destination_.area().threads(), [&](std::size_t i) {
    Range& range = ranges[i];
    const auto bytes = read_plainly(path_of(*range.name), range.offset, range.size);
    if (bytes) range.hash = sha256_of(*bytes);
    destination_.count_progress();
  });
  for (const Range& range : ranges) {
    if (!range.hash) return std::nullopt;
    hashes[*range.name] = sha256_of(to_bytes(hashes[*range.name], *range.hash));
  }
  if (is_store()) {
    std::optional<std::string> root = text_of_root();
    if (!root) return std::nullopt;
    take_seal(*root);
    hashes[root_metadata] = sha256_of(Bytes::copy_of(*root));
  }
  return is_complete_ ? std::optional(seal_of(destination_, hashes)) : std::nullopt;
}

// After the seal, a label has the size and time that the file had when it was sealed.
std::string OutputListing::tail_of_label() const {
  return fmt::format("-{}", short_hash(in_hex(seal_of(destination_, {{stamp(), {}}}))));
}

std::string OutputListing::seal_file() const {
  std::vector<std::string> found;
  for (const auto& [name, about] : files_) {
    if (name.starts_with(seal_file_prefix) && about.st_size == 0) found.push_back(name);
  }
  return is_complete_ && found.size() == 1 ? found.front() : "";
}

bool OutputListing::is_intact(Scrutiny scrutiny) const {
  const bool goes_by_times = may_go_by_times(scrutiny, bytes_, files_.size());
  if (is_parquet()) {
    const std::string name = seal_file();
    if (name.empty()) return false;
    if (goes_by_times && nanoseconds(files_.at(name).st_mtim) == newest_ns_) return true;
    const std::optional<Hash> seal = seal_in_format(2);
    return seal && name == seal_file_prefix + in_hex(*seal);
  }
  if (is_store()) {
    std::string root = text_of_root().value_or("");
    const std::optional<Hash> seal = take_seal(root);
    if (!seal || !is_complete_) return false;
    const bool is_root_newest = nanoseconds(files_.at(root_metadata).st_mtim) == newest_ns_;
    return (goes_by_times && is_root_newest) ||
           seal_in_format(format_of_seal(in_hex(*seal))) == seal;
  }
  const std::vector<std::string> labels = labels_of(destination_, output_);
  if (labels.empty()) return false;
  const auto has_same_time = [&](auto& label) { return label.ends_with(tail_of_label()); };
  if (goes_by_times && std::ranges::any_of(labels, has_same_time)) return true;
  return !label_of_contents(labels).empty();
}

std::string OutputListing::label_of_contents(const std::vector<std::string>& labels) const {
  std::map<int, std::optional<Hash>> seals;  // by format
  for (const std::string& label : labels) {
    const int format = format_of_seal(label);
    if (!seals.contains(format)) seals[format] = seal_in_format(format);
    if (seals[format] && label.starts_with(in_hex(*seals[format]))) return label;
  }
  return "";
}

std::string OutputListing::own_label() const {
  std::vector<std::string> labels = labels_of(destination_, output_);
  const auto has_other_time = [&](auto& label) { return !label.ends_with(tail_of_label()); };
  if (!std::ranges::all_of(labels, has_other_time)) std::erase_if(labels, has_other_time);
  return labels.size() == 1 ? labels.front() : label_of_contents(labels);
}

std::string OutputListing::sealed_as() const {
  if (is_store()) return recorded_seal();
  const std::string label = own_label();
  return edition_id(destination_, label.substr(0, label.find('-')), note());
}

std::string OutputListing::recorded_seal() const {
  if (is_parquet()) return seal_file().erase(0, std::strlen(seal_file_prefix));
  if (is_store()) {
    std::string root = text_of_root().value_or("");
    const std::optional<Hash> seal = take_seal(root);
    return seal && is_complete_ ? in_hex(*seal) : "";
  }
  const std::vector<std::string> labels = labels_of(destination_, output_);
  return labels.size() == 1 ? labels[0].substr(0, labels[0].find('-')) : "";
}

// Where there are no extended attributes, the note is in the label's file.
std::string OutputListing::note() const {
  constexpr std::size_t max_bytes = 1 << 16;
  std::string text(max_bytes, '\0');
  const ssize_t size = ::lgetxattr(output_.c_str(), attribute_for_note, text.data(), text.size());
  if (size > 0) return text.substr(0, size);
  const fs::path label =
      output_.parent_path() / (prefix_of_label_files(destination_) + own_label());
  return std::string(read_plainly(label, 0, max_bytes).value_or(Bytes()).text());
}

std::optional<KeptFiles> OutputListing::keep(std::span<const std::string> names) const {
  KeptFiles kept;
  for (const std::string& name : names) {
    if (!files_.contains(name)) return std::nullopt;
    kept.sizes_and_times[name] = size_and_time(files_.at(name));
  }
  const std::optional<Hash> seal = from_hex(recorded_seal());
  const std::optional<Checksums> others = checksums({}, kept);
  if (!seal || format_of_seal(in_hex(*seal)) != 2 || !others) return std::nullopt;
  kept.share = seal_in_format_2(destination_, *others, *seal);
  return kept;
}

std::string OutputListing::seal(const CheckedFiles& checked, const KeptFiles& kept) {
  const std::optional<Checksums> sums = checksums(checked, kept);
  const auto fail_for = [&](const std::string& name) {
    destination_.fail(path_of(name).native() +
                      " has vanished or changed; to write it again: blockwork resume");
  };
  for (const auto& [name, file] : checked) {
    if (!files_.contains(name) || (sums && sums->at(name) != file.checksum)) fail_for(name);
  }
  for (const auto& [name, expected] : kept.sizes_and_times) {
    if (!files_.contains(name) || size_and_time(files_.at(name)) != expected) fail_for(name);
  }
  if (!sums || (is_store() && !is_parquet() && !sums->contains(root_metadata))) {
    destination_.fail("it cannot be read back; to write it again: blockwork resume");
  }
  const Hash seal = seal_in_format_2(destination_, *sums, kept.share);
  if (is_parquet()) {
    const std::string name = seal_file_prefix + in_hex(seal);
    const OpenFile file(destination_, path_of(name), O_WRONLY | O_CREAT | O_EXCL);
    ::futimens(file.fd(), nullptr);  // so that it is no older than the folder, which it has changed
    file.sync();
    sync_directory(destination_, output_);
    destination_.check(::lstat(path_of(name).c_str(), &files_[name]) == 0);
    return stamp();
  }
  if (is_store()) {
    const OpenFile root(destination_, path_of(root_metadata), O_WRONLY | O_NOFOLLOW);
    root.write(sums->at(root_metadata).size, line_for(seal));
    root.sync();
    destination_.check(::lstat(path_of(root_metadata).c_str(), &files_.at(root_metadata)) == 0);
    return stamp();
  }
  const std::string label = in_hex(seal) + tail_of_label();
  const OpenFile file(destination_, output_, O_RDONLY | O_NOFOLLOW);
  const std::string note =
      destination_.format() == Format::csv ? destination_.succession().note : "";
  const auto set = [&](const char* attribute, const std::string& value) {
    return value.empty() || ::fsetxattr(file.fd(), attribute, value.data(), value.size(), 0) == 0;
  };
  if (!set(attribute_for_note, note) || !set(label_attribute, label)) {
    const fs::path name = output_.parent_path() / (prefix_of_label_files(destination_) + label);
    const OpenFile beside(destination_, name, O_WRONLY | O_CREAT);
    if (!note.empty()) beside.write(0, note);
    beside.sync();
  }
  file.sync();
  return stamp();
}

bool is_label_file(const Destination& destination, const std::string& name) {
  return name.starts_with(prefix_of_label_files(destination));
}

std::vector<std::string> label_files_in(const Destination& destination, const fs::path& folder) {
  std::vector<std::string> names = names_in(folder);
  const std::string prefix = prefix_of_label_files(destination);
  std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
  return names;
}

}  // namespace bw::io
