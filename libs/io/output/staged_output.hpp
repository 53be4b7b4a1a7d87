#pragma once

#include <fmt/format.h>

#include <blockwork/detail/earlier_outputs.hpp>
#include <blockwork/errors.hpp>

#include "io/output/piece.hpp"
#include "io/output/succession.hpp"

namespace bw::io {

// Those that count in a job's fingerprint. Texts often say when and where the program ran.
inline Attributes without_remarks(Attributes attributes) {
  std::erase_if(attributes, [](const auto& entry) {
    return entry.second.type == DataType::text && entry.first != "units";
  });
  return attributes;
}

struct OutputSummary {
  std::int64_t rows = 0;
  std::string stamp;
  bool is_amended = false;         // by `finish`
  std::set<std::string> drafts{};  // their ids
};

// What tables and fields have in common, in every format. `Interface` is Output or derives from it.
template <class Interface>
class StagedOutput : public Interface,
                     public detail::Sealed,
                     public detail::GivesErrands,
                     public Successor {
 public:
  explicit StagedOutput(const std::string& path) : destination_(path) {
    if (destination_.format() != Format::other) return;
    throw BadInput(fmt::format(
        "the name of an output must end in .csv, .parquet, .nc or .zarr, and '{}' does not", path));
  }

  struct AnyFormat {};
  StagedOutput(const std::string& path, AnyFormat /*unused*/) : destination_(path) {}

  const Destination& destination() const { return destination_; }

  const std::string& path() const final { return destination_.path(); }
  std::uint64_t progress() const final { return destination_.progress(); }
  void check_for(const Provenance& provenance) override { destination_.check_for(provenance); }

  void set_succession(detail::Succession succession) override {
    destination_.set_succession(std::move(succession));
  }

  void record_own_setting(const std::string& name, const std::string& value) final {
    destination_.record_own_setting(name, value);
  }

  void prepare(const OutputContext& context) final {
    destination_.prepare(context);
    destination_.area().enter();
  }

  void on_run(RunId run, const std::vector<std::uint64_t>& members) final {
    destination_.set_run(run);
    destination_.area().on_members(members);
  }

  Bytes stage(Bytes piece, const PieceOrigin& origin) override {
    return stager_.stage(destination_, std::move(piece), origin);
  }

  std::optional<Hash> contents_of(const Bytes& piece) const final {
    return contents_of_staged(destination_, piece);
  }
  std::optional<Hash> digest_of(const Bytes& piece) const final { return digest_of_staged(piece); }

  void remove_pieces_if(const std::function<bool(const StagedPiece&)>& is_garbage) final {
    destination_.area().remove_files_if([&](const std::string& file) {
      const std::optional<StagedPiece> piece = piece_of_file(file, destination_.context().run);
      return piece && is_garbage(*piece);
    });
  }

  bool has_errands() const final { return destination_.area().has_errands(); }
  void set_runners(detail::ErrandRunners runners) final {
    destination_.set_runners(std::move(runners));
  }
  Bytes run_errand(const Bytes& errand) const final {
    return destination_.area().run_errand(errand);
  }

  void begin_attempt(const std::string& name) final { destination_.area().begin_attempt(name); }
  std::vector<std::string> attempts() const final { return destination_.area().attempts(); }
  std::string fence(const std::string& attempt) final { return destination_.area().fence(attempt); }
  void erase(const std::string& fenced) noexcept final { destination_.area().erase(fenced); }
  void clean_up(bool is_over) noexcept final { destination_.area().leave(is_over); }

  Bytes summary() const final {
    return to_bytes(OutputSummary{row_count_, destination_.stamp(),
                                  amended_stamp_ == destination_.stamp(),
                                  destination_.ids_of_drafts()});
  }

  void set_summary(const Bytes& bytes) final {
    auto summary = from_bytes<OutputSummary>(bytes);
    row_count_ = summary.rows;
    if (summary.is_amended) amended_stamp_ = summary.stamp;
    destination_.set_stamp(other_stamp_of(summary).value_or(summary.stamp));
    for (const std::string& id : summary.drafts) destination_.add_draft(id);
  }

  bool is_published(const Bytes& summary) const final {
    const std::optional<Occupant> occupant = destination_.area().occupant();
    const std::string stamp = occupant ? occupant->stamp : "";
    const auto own = from_bytes<OutputSummary>(summary);
    return !stamp.empty() && (stamp == own.stamp || other_stamp_of(own));
  }

  std::string recorded_seal() const final {
    const std::optional<Occupant> occupant = destination_.area().occupant();
    return occupant && occupant->recorded_seal ? occupant->recorded_seal() : "";
  }

  Bytes summary_of_draft() const final {
    const std::string& stamp = destination_.stamp_of_draft();
    return stamp.empty()
               ? Bytes()
               : to_bytes(OutputSummary{row_count_, stamp, false, destination_.ids_of_drafts()});
  }

  bool is_occupied() const final {
    const std::optional<Occupant> occupant = destination_.area().occupant();
    return occupant && !occupant->is_empty;
  }

  Edition found() const final { return destination_.found(); }
  std::vector<Edition> drafts() const final { return destination_.drafts(); }
  void allow(const Replaceable& replaceable) final {
    Replaceable all = replaceable;
    if (!all.summary.empty())
      all.editions.insert(Occupant::unsealed + from_bytes<OutputSummary>(all.summary).stamp);
    destination_.allow(std::move(all));
  }

  bool may_take_name() const final { return destination_.may_take_name(); }

  void lend() final { destination_.area().lend(); }

  void take_back(const std::function<void()>& confirm) final {
    amended_stamp_ = destination_.area().take_back(confirm);
    if (amended_stamp_) destination_.set_stamp(*amended_stamp_);
  }

  bool was_amended(const Bytes& summary) const final {
    return from_bytes<OutputSummary>(summary).is_amended;
  }

 protected:
  // The stamp is left out, since a resume may find that the job has been published already.
  Bytes with_succession(Bytes description) const {
    const detail::Succession& succession = destination_.succession();
    if (!succession.replaced_stamp) return description;
    return to_bytes(description, succession.note_in_fingerprint.value_or(succession.note),
                    succession.kept);
  }

  Destination destination_;
  std::int64_t row_count_ = 0;  // of a table, once it is complete

 private:
  // That of what has the name now, if it counts as this publication although its stamp differs.
  std::optional<std::string> other_stamp_of(const OutputSummary& own) const {
    if (auto stamp = stamp_of_sequel(destination_, own.stamp, own.drafts)) return stamp;
    if (own.is_amended || own.stamp.empty()) return std::nullopt;
    return stamp_of_restored(destination_, own.stamp, own.drafts);
  }

  PieceStager stager_;
  std::optional<std::string> amended_stamp_;
};

}  // namespace bw::io
