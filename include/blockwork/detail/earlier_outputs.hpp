#pragma once

// What the engine needs from others, to know an output that a resume has written again for the one
// that a later job has read. See src/job/earlier_output.hpp.

#include <blockwork/bytes.hpp>
#include <blockwork/input.hpp>
#include <optional>

namespace bw::detail {

// For each path, which of the program's outputs it is or lies in, counted from 1; or else 0.
std::vector<int> numbers_of_earlier_outputs(const std::vector<std::string>& paths);

// A plan's identity may hold the times and sizes of files. This one names earlier outputs by their
// numbers instead, and leaves it to the engine to compare `input`. A resume falls back on it.
struct LooseIdentity {
  std::string identity;
  Rereadable input;           // all that the job can reach, even if it is not re-readable
  std::string fingerprint{};  // set by the launch: the one that the job began with
};

// Gives one to the job that this thread launches while this lives. It may be null.
class LooseIdentityInForce {
 public:
  explicit LooseIdentityInForce(LooseIdentity* identity);
  LooseIdentityInForce(const LooseIdentityInForce&) = delete;
  ~LooseIdentityInForce();

  static LooseIdentity* get();

 private:
  LooseIdentity* outer_;
};

// For a file that the present job has just written, and that is none of its plan's outputs. On
// separate machines, a resume then sees to it as to those.
void note_written_by_job(const std::string& path);

// An Output may be one of these too.
class Sealed {
 public:
  // The hash of contents that was kept with the output as it was written, or an empty text. It is
  // not compared with them, so it counts only while the output is as it was published.
  virtual std::string recorded_seal() const = 0;
  // What Output::summary() will be once the draft that was sealed last has its name. Empty if that
  // is not known yet, as in a bucket.
  virtual Bytes summary_of_draft() const = 0;

 protected:
  ~Sealed() = default;
};

// Hashes of what a file or a store holds, however that is laid out.
struct OutputHashes {
  std::uint64_t cells = 0;  // with their names, shapes, types and the attributes that decode them
  std::map<std::string, std::uint64_t> attributes{};  // the others, as "variable:attribute"
};

bool gives_cells_their_meaning(std::string_view attribute);

// The engine cannot read NetCDF, so the library that writes it provides this. It throws BadInput.
using HashNetcdf = OutputHashes (*)(const std::string& path);
void set_netcdf_hasher(HashNetcdf hash);

}  // namespace bw::detail
