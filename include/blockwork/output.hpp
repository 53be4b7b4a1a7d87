#pragma once

// Output files that appear whole or not at all, whenever the program or its machine dies.

#include <blockwork/hash.hpp>
#include <blockwork/messages.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace bw {

// Throws BadInput unless a file can be made at `path`, and leaves nothing behind. Call it before
// Job::run, so that a mistyped path does not cost a whole run.
void check_writable(const std::string& path);

// Calls `write` with the name of an empty temporary file beside `path`, which it fills and closes.
// That file then replaces `path`, and is on disk under that name when this returns. Throws
// JobFailed, or whatever `write` throws, and then removes the temporary file. It replaces any plain
// file, whereas a WholeFile (io/whole_file.hpp) replaces only what a job wrote. Inside `finish`, it
// throws instead if another machine has taken over.
void write_by_rename(const std::string& path, const std::function<void(const std::string&)>& write);

// How an output was made. It is the same on every machine of a job.
struct Provenance {
  std::vector<std::string> command{};  // without the run options, which change no answer
  std::map<std::string, std::string> settings{};
  std::vector<std::string> inputs{};  // no output may replace one of these
};

// ---- For those who add a file format. Analysts use io/table.hpp and io/field.hpp.

// Hands the engine a piece of an output: some bytes, best no more than a few megabytes.
using EmitPiece = std::function<void(Bytes)>;

// One version of an output, at the place that it has or is to take.
struct Edition {
  std::string path{};  // absolute
  std::string site{};  // the same on machines that are known to share that path's storage
  std::string id{};    // the same only for outputs with equal contents; empty for no output
};

// What a job may replace under an output's name.
struct Replaceable {
  std::set<std::string> editions{};  // their ids
  // Until the job is published, it may also replace an output that has lost its seal during a
  // `finish`. It then keeps that under another name.
  bool is_published = false;
  Bytes summary{};  // of what it has published, which `finish` may have changed; or empty
};

// Makes one output file from its pieces, under a temporary name. If it is destroyed before
// publish() has returned, it removes what it made. Its calls throw JobFailed.
class OutputWriter {
 public:
  virtual ~OutputWriter() = default;

  // Called with each piece once, in order. Calls may come from different threads, one at a time.
  virtual void write(const Bytes& piece) = 0;

  // Returns once it has no more need of the staged files of the pieces that it has been given.
  virtual void catch_up() {}

  // The job is done and every piece has been written: completes, syncs and checks the file, and
  // does all else that may fail, but leaves an earlier output as it is. All of a job's outputs are
  // sealed before any is published. It may be called again, and then only checks.
  virtual void seal() {}

  // Keeps other jobs that are about to publish to this path from doing so, and checks once more.
  // All of a job's outputs are reserved before any is published.
  virtual void reserve() {}

  // Gives the file its name. It seals and reserves it first, if need be.
  virtual void publish() = 0;
};

// For a table whose chunks the blocks make themselves. Job::write_table then keeps a block's pieces
// until a scan has numbered the rows, and has them sent on by a redistribution. A job that slides
// emits its pieces as they are, and then the writer makes the chunks.
class RowChunker {
 public:
  // All count rows from the start of the table.
  struct Place {
    std::int64_t step_begin = 0;  // of the rows that all blocks give in this step
    std::int64_t step_end = 0;
    std::int64_t first = 0;  // of this block's
  };

  virtual std::int64_t count_rows(const Bytes& piece) const = 0;
  virtual void send(std::span<const Bytes> pieces, const Place& place, std::uint32_t block_count,
                    RoutedOutbox<Bytes>& outbox, const EmitPiece& emit) const = 0;
  virtual void receive(Inbox<Bytes>& inbox, const EmitPiece& emit) const = 0;

 protected:
  ~RowChunker() = default;
};

// Who is running a job, as seen from one launcher.
struct OutputContext {
  std::string job;      // a word that is the same on every machine and after a resume
  std::string machine;  // the launcher's name, which is unique within the job
  // A random number by which the record knows this launcher's node, or 0 on local machines.
  std::uint64_t instance = 0;
  RunId run{};  // known from Output::on_run on
  // The words of jobs that --from-start has dropped. Their writers may only have stalled.
  std::vector<std::string> dropped_jobs{};
  // In a large job, only the machines through which the others join try out an object store.
  bool tries_storage = true;
};

// Where and when a piece was emitted.
struct PieceOrigin {
  Epoch epoch;  // the worker's, at that time
  BlockId block;
  std::int64_t window = 0;
};

// A piece whose bytes a worker has stored beside the output, in place of sending them.
struct StagedPiece {
  PieceOrigin origin;
  Hash hash;  // of what Output::stage returned for it
};

// A file that a job writes while it runs. Blocks emit pieces, which the engine keeps as safe as a
// checkpoint and brings, in order and once each, to a launcher that gives them to an OutputWriter.
// A writer may be dropped and another opened, here or on another machine, at any time.
class Output {
 public:
  virtual ~Output() = default;

  virtual const std::string& path() const = 0;
  // For the job's fingerprint: all that says what its pieces mean. That leaves out its folder,
  // which may differ between machines.
  virtual Bytes description() const = 0;
  virtual const RowChunker* row_chunker() const { return nullptr; }  // it lives as long as this

  // Called before the job has left any trace. Throws BadInput if it may not write this output.
  virtual void check_for(const Provenance& /*job*/) {}
  // Called in every launcher before it starts its workers. Throws BadInput.
  virtual void prepare(const OutputContext& context) = 0;

  // Called in a launcher once it has the run's first record, and in a worker in each epoch. There
  // `members` has the OutputContext::instance of each live machine, unless the job has only one
  // host.
  virtual void on_run(RunId /*run*/, const std::vector<std::uint64_t>& /*members*/) {}

  // Called in a worker with each piece that it emits, and returns what the log is to hold. If what
  // is stored beside the output outlasts any machine, that is only a note of where the bytes are.
  virtual Bytes stage(Bytes piece, const PieceOrigin& /*origin*/) { return piece; }
  // A block that runs again stages the same bytes under another name. If this gives one hash for
  // both pieces, a writer that has had the first can go on without the second.
  virtual std::optional<Hash> contents_of(const Bytes& /*piece*/) const { return std::nullopt; }
  // The same for every staged piece, whether or not a writer could do without it.
  virtual std::optional<Hash> digest_of(const Bytes& piece) const { return contents_of(piece); }
  virtual void remove_pieces_if(const std::function<bool(const StagedPiece&)>& /*is_garbage*/) {}

  // A writer works in an attempt: a place of its own beside the output, with a name that begins
  // with "attempt-" and cannot be guessed. These throw JobFailed.
  virtual void begin_attempt(const std::string& /*name*/) {}
  virtual std::unique_ptr<OutputWriter> open(const std::string& attempt) = 0;
  virtual std::vector<std::string> attempts() const { return {}; }  // the fenced ones too
  // Makes sure that nothing more is published from an attempt, even if its writer is alive, and
  // returns its new name. Only then may it be erased.
  virtual std::string fence(const std::string& attempt) { return attempt; }
  virtual void erase(const std::string& /*fenced*/) noexcept {}

  // A count that rises while a writer is getting somewhere, so that one which is only slow is not
  // taken for stuck. Any thread may call it.
  virtual std::uint64_t progress() const { return 0; }
  // Called as that launcher ends, to remove what prepare() made. If `is_over`, it does so for the
  // job's other launchers too. It removes no piece and no attempt.
  virtual void clean_up(bool is_over) noexcept = 0;

  // What the program can learn about the finished file, such as its number of rows. The machine
  // that wrote it passes that on to the others, if they are to run a later job of the same program.
  virtual Bytes summary() const { return {}; }
  virtual void set_summary(const Bytes& /*summary*/) {}
  // Whether the file that now has the output's name is the one that this summary describes.
  virtual bool is_published(const Bytes& /*summary*/) const { return false; }
  // Whether the name has anything, other than an empty file or folder.
  virtual bool is_occupied() const { return false; }

  // What had the output's name when this process checked it, and what its sealed drafts would be.
  virtual Edition found() const { return {}; }
  virtual std::vector<Edition> drafts() const { return {}; }
  // The first limits what its writers replace. The second asks that of what has the name now.
  virtual void allow(const Replaceable& /*replaceable*/) {}
  virtual bool may_take_name() const { return true; }

  // The program's `finish` may add to the published file, between these two calls. The second makes
  // that a part of the output, but first calls `confirm`, which throws if it is too late for that.
  virtual void lend() {}
  virtual void take_back(const std::function<void()>& /*confirm*/) {}
  virtual bool was_amended(const Bytes& /*summary*/) const { return false; }
};

// The file that `path` names. A rename would replace a symbolic link, and leave the old output in
// the file behind it, so the user's own links are followed. Throws BadInput for another account's.
std::string behind_links(const std::string& path);

}  // namespace bw
