#pragma once

// Each output of a job has one private staging area beside it. It holds the pieces that the blocks
// have stored there, and each writer's attempt to make the output from them. All that depends on
// the kind of storage is behind these interfaces. Their calls throw JobFailed.

#include <blockwork/output.hpp>
#include <filesystem>
#include <optional>
#include <span>

#include "base/require.hpp"
#include "io/output/checksum.hpp"

namespace bw::io {

namespace fs = std::filesystem;

// Some bytes of a piece: they have either travelled in the log, or lie in the staging area.
struct Part {
  Bytes bytes;         // if they have travelled
  std::string file{};  // otherwise, the name of the staged file that has them
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  Hash hash{};
};

struct Slice {
  Part part;
  std::uint64_t offset = 0;  // into the part
  std::uint64_t size = 0;
};

// A file of a draft that is known to have had the right bytes.
struct CheckedFile {
  Checksum checksum;
  std::string size_and_time;  // that it had then; while it keeps them, it is not read again
};

// How closely an earlier output is looked at. See may_go_by_times() in seal.hpp.
enum class Scrutiny : std::uint8_t { at_the_start, in_full };

// Whatever has an output's name now. See replacing.hpp.
struct Occupant {
  std::string obstacle{};  // why no output can take its place, whoever wrote it; or empty
  bool is_empty = false;
  std::function<bool(const std::string& input)> holds{};  // it is that input, or contains it
  std::function<bool(Scrutiny)> is_intact{};              // its contents match its seal
  // It differs from that of any other output that has had the name, or that has been changed.
  std::string stamp{};
  std::string version{};  // is_intact() gives the same answer for as long as this is the same
  // A `finish` was given it, so a change may be its work or the user's.
  bool is_lent = false;
  std::function<std::string()> recorded_seal{};  // in a folder; see detail::Sealed
  std::function<std::string()> note{};  // of a CSV, which has no place for it; see succession.hpp
  // What its seal says that it is; see edition_id(). It is empty if it has no seal.
  std::function<std::string()> sealed_as{};
  bool is_unborn = false;  // a store in a bucket that has no root yet, so that no reader sees it

  static constexpr const char* unsealed = "unsealed-";
  std::string edition() const {
    if (is_empty || is_unborn) return "";
    const std::string id = sealed_as ? sealed_as() : "";
    return id.empty() ? unsealed + stamp : id;
  }
};

// The output while it is being made in an attempt. Nobody else writes to it, and nobody can open it
// until it is published. Destroying it removes whatever has not been published.
class Draft {
 public:
  virtual ~Draft() = default;

  // Where the writer may make the output itself. There is nothing under this name at first. The
  // writer syncs what it makes, which on NFS also settles its time.
  virtual const fs::path& path() = 0;
  // Says that the writer has read that file back, so that it need not be read for its seal.
  virtual void vouch_for(const CheckedFile& /*file*/) {}

  // Or else it hands over the output's parts, which are checked if they were staged. Threads may
  // call these at once. The first adds a file to an output that has many. The second is for a
  // single file in an object store, whose ranges must all have bytes_of_range(), except the last.
  static constexpr std::int64_t range_bytes = 8 << 20;
  virtual std::int64_t bytes_of_range(std::int64_t /*index*/) const { return range_bytes; }
  virtual void put(const std::string& /*key*/, const Part& /*part*/) { BW_REQUIRE(false); }
  virtual void put_range(std::int64_t /*index*/, const Part& /*part*/) { BW_REQUIRE(false); }
  // Has another machine make such a range. If this returns false, put_range() is still needed.
  virtual bool join_range(std::int64_t /*index*/, std::span<const Slice> /*slices*/) {
    return false;
  }

  // For Parquet in an object store, which has its seal inside. The first comes before any range,
  // and the second after all that are full.
  virtual void expect_footer() { BW_REQUIRE(false); }
  virtual void put_footer(const Bytes& /*rest_of_rows*/, const Bytes& /*footer*/) {
    BW_REQUIRE(false);
  }

  // Both take over bytes of the output that now has the name, without reading them. The first is
  // called at most once, with some of its files. The second is like join_range().
  virtual void keep(std::span<const std::string> /*keys*/) { BW_REQUIRE(false); }
  virtual bool keep_range(std::int64_t /*index*/, std::int64_t /*offset*/) { return false; }

  // As those of OutputWriter. All ask whether replacing.hpp allows it.
  virtual void seal() = 0;
  virtual void reserve() { seal(); }
  virtual void publish() = 0;
};

class StagingArea {
 public:
  virtual ~StagingArea() = default;

  virtual std::string output_name() const = 0;  // without its folder
  virtual std::optional<Occupant> occupant() const = 0;
  virtual Edition place() const = 0;  // without an id
  // Gives a vacant name back to an output that some writer has only moved aside.
  virtual void restore_occupant() const {}
  virtual Hash checksum(const Bytes& bytes) const = 0;  // of a staged part
  virtual std::size_t threads() const = 0;  // that a writer needs to keep the storage busy

  // As those of detail::GivesErrands, once it has been entered.
  virtual bool has_errands() const = 0;
  virtual Bytes run_errand(const Bytes& errand) const = 0;

  // ---- In a launcher

  // Says that this machine sees the area. Throws BadInput if the area cannot be trusted.
  virtual void enter() = 0;
  virtual void leave(bool is_over) noexcept = 0;  // the area goes too, if that leaves it empty

  // As those of Output.
  virtual void begin_attempt(const std::string& name) = 0;
  virtual std::unique_ptr<Draft> open(const std::string& attempt) = 0;
  virtual std::vector<std::string> attempts() const = 0;
  virtual std::string fence(const std::string& attempt) = 0;
  virtual void erase(const std::string& fenced) noexcept = 0;

  // As those of Output. The second returns the new stamp, if the output has changed.
  virtual void lend() = 0;
  virtual std::optional<std::string> take_back(const std::function<void()>& confirm) = 0;

  // Returns fewer bytes than were asked for if the file is shorter, and none if it is missing. Any
  // thread may call it.
  virtual Bytes load(const std::string& file, std::uint64_t offset, std::uint64_t size) const = 0;
  virtual void remove_files_if(const std::function<bool(const std::string& file)>& is_garbage) = 0;

  // ---- In a worker

  virtual void on_members(const std::vector<std::uint64_t>& /*members*/) {}  // see Output::on_run
  // Whether every live machine sees the area, and it lies on none of their disks. Only then may it
  // hold the one copy of a piece.
  virtual bool is_shared() = 0;
  // Whether to stage a piece of this size, given that the output will be a copy of it.
  virtual bool is_worth_copying(std::uint64_t bytes) const = 0;

  // Makes these files durable. A name is a folder, a slash and the file's own name, and is never
  // used again.
  using File = std::pair<std::string, Bytes>;
  virtual void store(std::span<const File> files) = 0;
};

std::string random_word();
std::string short_hash(std::string_view text);

}  // namespace bw::io
