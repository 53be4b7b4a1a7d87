#pragma once

// The one way in which every format's bytes get from the blocks to the writer.
//
// A format emits a piece as a small header and some parts. Where the staging area outlasts any
// machine and all see it, the worker stores the parts there, and only their sizes and checksums
// go into the log. Otherwise the parts travel in the log too. The writer gets the same Piece either
// way.
//
// A staged file is complete and synced before the log names it, and its name is never used again.
// So a worker that has been evicted and returns can add only files that nobody wants.

#include "io/output/destination.hpp"

namespace bw::io {

inline constexpr std::string_view pieces_prefix = "pieces-";  // of their folders in a staging area

// What the writer will do with the parts.
enum class Use : std::uint8_t {
  copy,   // it copies them into the output, so they are staged as one file
  adopt,  // each becomes a file of the output, so each is staged as one
};

Bytes make_piece(Bytes header, std::vector<Bytes> parts, Use use);

struct Piece {
  Bytes header;
  std::vector<Part> parts;
};
Piece open_piece(const Bytes& piece);

// Throws JobFailed if the part was staged, and is missing or damaged. Any thread may call it.
Bytes read_part(const Destination& destination, const Part& part);
Bytes read_slices(const Destination& destination, std::span<const Slice> slices);  // joins them
[[noreturn]] void fail_for_bad_part(const Destination& destination, const Part& part,
                                    std::size_t bytes_found);

// A worker's side. It remembers only where this process stores its files.
class PieceStager {
 public:
  // Returns the piece as it is if its parts must travel, as they also do if the storage is full.
  Bytes stage(const Destination& destination, Bytes piece, const PieceOrigin& origin);

 private:
  std::string folder_;
  std::uint64_t pieces_ = 0;
};

// For Output::contents_of. Parts that are adopted in a folder have none. A draft that kept its
// links to the earlier files would need room for both, and linking the new ones costs little.
std::optional<Hash> contents_of_staged(const Destination& destination, const Bytes& piece);
std::optional<Hash> digest_of_staged(const Bytes& piece);  // for Output::digest_of

// The piece that a staged file belongs to, from the file's name. Nothing if it is another run's,
// whose commit may need it.
std::optional<StagedPiece> piece_of_file(const std::string& file, RunId run);

}  // namespace bw::io
