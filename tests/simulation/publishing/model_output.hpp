#pragma once

#include "publishing/launcher.hpp"

namespace bw::sim::publishing {

// What libs/io does in a folder, one system call at a time.
class ModelOutput final : public Output {
 public:
  ModelOutput(Launcher& launcher, int path) : launcher_(launcher), path_(path) {}

  void enter();
  void write_chunk(const std::string& attempt, int chunk, const JobRecord& record);
  void seal(const std::string& attempt);
  void annotate();  // as the program's `finish` may
  void publish(const std::string& attempt, Epoch epoch);

  void remove_pieces_if(const std::function<bool(const StagedPiece&)>& is_garbage) override;
  void begin_attempt(const std::string& name) override;
  std::vector<std::string> attempts() const override;
  std::string fence(const std::string& attempt) override;
  void erase(const std::string& fenced) noexcept override;
  void clean_up(bool is_over) noexcept override;
  Bytes summary() const override { return to_bytes(stamp_); }
  void set_summary(const Bytes& summary) override { stamp_ = from_bytes<std::uint64_t>(summary); }
  bool is_published(const Bytes& summary) const override;
  bool is_occupied() const override;
  std::vector<Edition> drafts() const override { return drafts_; }
  void allow(const Replaceable& replaceable) override { allowed_ = replaceable.editions; }
  bool may_take_name() const override;
  const std::string& path() const override { return name_; }

 private:
  // The launcher does without these.
  Bytes description() const override { return {}; }
  void prepare(const OutputContext& /*context*/) override { std::abort(); }
  std::unique_ptr<OutputWriter> open(const std::string& /*attempt*/) override { std::abort(); }

  FileSystem& file_system() const { return launcher_.world.file_system_of(launcher_.machine); }
  Area& area() const { return file_system().areas[{launcher_.job, path_}]; }
  std::optional<Store>& draft_in(const std::string& attempt) const;  // throws if that is gone
  void die_with_request_under_way(const std::string& attempt, Epoch epoch);
  void take_name(Store store, Epoch epoch);
  void check_publication(const Store& store) const;

  Launcher& launcher_;
  const int path_;
  const std::string name_ = fmt::format("output {}", path_);
  std::uint64_t stamp_ = 0;
  std::vector<Edition> drafts_;
  std::set<std::string> allowed_;
};

}  // namespace bw::sim::publishing
