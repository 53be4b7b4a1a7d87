#include <fcntl.h>

#include <blockwork/detail/tail_file.hpp>
#include <future>
#include <thread>

#include "io/output/draft_writer.hpp"
#include "io/output/files.hpp"
#include "io/output/staged_output.hpp"

namespace bw {
namespace io {
namespace {

constexpr std::size_t max_piece_bytes = 4 << 20;

// The program's own code shows no progress, and a successor would take as long over it.
std::string unhurried(const Destination& destination, const std::function<std::string()>& work) {
  std::jthread ticker;
  std::promise<void> done;  // it is destroyed first, which ends the wait
  ticker = std::jthread([&destination, end = done.get_future()] {
    while (end.wait_for(std::chrono::milliseconds(200)) == std::future_status::timeout) {
      destination.count_progress();
    }
  });
  return work();
}

struct Recipe {
  std::size_t max_bytes = 0;
  detail::TailFile::Make make;
};

class TailWriter final : public DraftWriter {
 public:
  TailWriter(const Destination& destination, const Recipe& recipe, const std::string& attempt)
      : destination_(destination), recipe_(recipe), draft_(destination.area().open(attempt)) {}

  void write(const Bytes& piece) override {
    rows_ += open_piece(piece).header.text();
    if (rows_.size() > 2 * recipe_.max_bytes) keep_tail();
  }

 private:
  void keep_tail() { rows_.erase(0, rows_.size() - std::min(rows_.size(), recipe_.max_bytes)); }

  Draft& complete() override {
    keep_tail();
    const std::string contents = unhurried(
        destination_, [&] { return recipe_.make(rows_, destination_.with_provenance({})); });
    const OpenFile file(destination_, draft_->path(), O_WRONLY | O_CREAT | O_EXCL);
    DraftWatch watch(destination_, draft_->path());
    watch.expect(0, contents);
    file.write(0, contents);
    file.sync();
    draft_->vouch_for(watch.check_whole(file, contents.size()));
    return *draft_;
  }

  const Destination& destination_;
  const Recipe& recipe_;
  const std::unique_ptr<Draft> draft_;
  std::string rows_;
};

class TailOutput final : public StagedOutput<Output> {
 public:
  TailOutput(const std::string& path, Recipe recipe)
      : StagedOutput(path, AnyFormat()), recipe_(std::move(recipe)) {}

  Bytes description() const override { return to_bytes(std::uint64_t{recipe_.max_bytes}); }

  // The rows stay in the log, so a resume can make the file again.
  Bytes stage(Bytes piece, const PieceOrigin& /*origin*/) override { return piece; }

  std::unique_ptr<OutputWriter> open(const std::string& attempt) override {
    return std::make_unique<TailWriter>(destination_, recipe_, attempt);
  }

 private:
  const Recipe recipe_;
};

}  // namespace
}  // namespace io

detail::TailFile::TailFile(const std::string& path, std::size_t max_bytes, Make make)
    : output_(std::make_shared<io::TailOutput>(path, io::Recipe{max_bytes, std::move(make)})) {}

void detail::TailFile::encode(const Bytes& rows, const EmitPiece& emit) {
  for (std::size_t at = 0; at < rows.size(); at += io::max_piece_bytes) {
    const std::size_t size = std::min(io::max_piece_bytes, rows.size() - at);
    emit(io::make_piece(rows.slice(at, size), {}, io::Use::copy));
  }
}

}  // namespace bw
