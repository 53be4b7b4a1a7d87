#include <fcntl.h>
#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <blockwork/io/whole_file.hpp>
#include <set>

#include "io/output/files.hpp"

namespace bw {
namespace io {
namespace {

// A file, or all that a store has.
std::set<fs::path> entries_of(const fs::path& output) {
  std::set<fs::path> entries{output};
  for (const std::string& name : names_in(output)) {
    if (!name.starts_with('.')) entries.merge(entries_of(output / name));
  }
  return entries;
}

// Another holder of the job's result may write the file again at any time, so it is known by its
// contents. In an object store, any stamp is.
std::string hash_of_contents(const fs::path& output) {
  std::vector<Hash> hashes;
  for (const fs::path& entry : entries_of(output)) {
    std::error_code no_file;
    const std::uintmax_t size = file_size(entry, no_file);
    if (no_file) continue;
    const Fd file(::open(entry.c_str(), O_RDONLY | O_CLOEXEC));
    hashes.push_back(hash_of(read_from(file, 0, size).value_or(Bytes())));
  }
  return fmt::format("{:016x}", hash_of(to_bytes(hashes)).low);
}

class NoPieces final : public OutputWriter {
  void write(const Bytes& /*piece*/) override {}
  void publish() override {}
};

}  // namespace

// It has a staging area only while it is being written, so it takes no part in the job's attempts.
class WholeOutput final : public Output {
 public:
  explicit WholeOutput(const std::string& path) : destination(path) {
    prepare({random_word(), ""});
  }

  const std::string& path() const override { return destination.path(); }

  // In a folder all of a user's jobs have the same area, so the next clears away what a death has
  // left. In an object store the name also keeps two jobs from publishing one store at once.
  void prepare(const OutputContext& context) override {
    const std::string own = fmt::format("user{}", ::geteuid());
    destination.prepare({destination.is_in_bucket() ? context.job : own, ""});
  }

  void begin_attempt(const std::string& name) override { unfenced_ = name; }
  std::vector<std::string> attempts() const override { return {unfenced_}; }
  std::unique_ptr<OutputWriter> open(const std::string& /*attempt*/) override {
    return std::make_unique<NoPieces>();
  }
  void clean_up(bool /*is_over*/) noexcept override {}

  Bytes summary() const override { return Bytes::copy_of(destination.stamp()); }
  bool is_published(const Bytes& summary) const override { return occupant() == summary.text(); }
  std::string occupant() const override {
    const std::string stamp = destination.stamp_of_occupant();
    return stamp.empty() || destination.is_in_bucket() ? stamp : hash_of_contents(path());
  }

  Destination destination;

 private:
  std::string unfenced_ = "attempt-0";
};

}  // namespace io

WholeFile::WholeFile(const std::string& path, const Provenance& provenance)
    : output_(std::make_shared<io::WholeOutput>(path)) {
  output_->destination.check_for(provenance);
}

Attributes WholeFile::attributes() const { return output_->destination.with_provenance({}); }

std::shared_ptr<Output> WholeFile::output() const { return output_; }

void WholeFile::write(const std::function<void(const std::string&)>& fill) const {
  const io::Destination& destination = output_->destination;
  io::StagingArea& area = destination.area();
  const auto clear_away = [&](const std::vector<std::string>& attempts) {
    for (const std::string& attempt : attempts) area.erase(area.fence(attempt));
    area.leave(true);
  };
  const std::string attempt = "attempt-" + io::random_word();
  area.begin_attempt(attempt);
  try {
    const std::unique_ptr<io::Draft> draft = area.open(attempt);
    fill(draft->path());
    for (const auto& entry : io::entries_of(draft->path())) {
      io::OpenFile(destination, entry, O_RDONLY).sync();
    }
    const std::string hash = io::hash_of_contents(draft->path());
    draft->publish();
    if (!destination.is_in_bucket()) destination.set_stamp(hash);
  } catch (...) {
    const bool is_fenced = std::ranges::count(area.attempts(), attempt) == 0;
    clear_away({attempt});
    if (is_fenced) return write(fill);
    throw;
  }
  clear_away(area.attempts());
}

}  // namespace bw
