#pragma once

// An output that is made in one go from the last of the rows that the blocks give to
// Job::write_table, as the census's map is. Unlike what `finish` writes, it is published together
// with the job's other outputs, or not at all. Link with Blockwork::io.

#include <blockwork/io/attributes.hpp>
#include <blockwork/output.hpp>

namespace bw::detail {

class TailFile {
 public:
  // Returns the file's contents, and may take any time. It runs in the launcher that writes.
  using Make = std::function<std::string(std::string_view tail, const Attributes& provenance)>;

  // The tail has up to `max_bytes`. Throws BadInput if nothing can be written to `path`.
  TailFile(const std::string& path, std::size_t max_bytes, Make make);

  // These two are for Job::write_table.
  std::shared_ptr<Output> output() const { return output_; }
  static void encode(const Bytes& rows, const EmitPiece& emit);

 private:
  std::shared_ptr<Output> output_;
};

}  // namespace bw::detail
