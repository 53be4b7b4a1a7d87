#pragma once

// Where the copies are at this moment, going by what the nodes that are present say, and where more
// should go. The ledger's lists of holders are only a guide for fetching.

#include "protocol/coordinator/roll.hpp"

namespace bw {

// What one machine has made of the result: its pieces, or the last bookmark.
struct Share {
  Hash manifest;
  MachineId maker;
  std::uint64_t piece_bytes = 0;  // 0 for the bookmark
};

class Copies {
 public:
  Copies(const Roll& roll, const View& view, Generation generation);

  const std::vector<MachineId>& holders(Hash manifest) const;

  // A keeper is a member that is present and can take copies.
  std::size_t keepers() const { return keepers_.size(); }
  bool has_keeper_besides(MachineId machine) const {
    return keepers_.size() > 1 || (keepers_.size() == 1 && keepers_.front() != machine);
  }

  std::vector<MachineId> keeper_ids(bool with_hopeless) const;
  bool is_preferred(MachineId keeper) const {
    return std::ranges::binary_search(preferred_, keeper);
  }
  const LinkMonitor& links() const { return links_; }
  const Contact* contact(MachineId machine) const;  // null unless it is present

  // Those that hold every one of `shares`, and will not throw any away.
  std::vector<MachineId> holders_of_all(std::span<const Share> shares) const;

  // Has the root's machine and so many `others` fetch what they lack of `shares`.
  void gather(std::span<const Share> shares, MachineId root, std::size_t others);

  // Has `machine` fetch the first few of `shares` that it lacks.
  void bring(std::span<const Share> shares, MachineId machine);

  // Has the machines that keep being cut off fetch them too: the last try for a second holder.
  void ask_the_hopeless(std::span<const Share> shares, MachineId root);

  // One of several copies from the same source. Each is sent to another stretch of the roster.
  struct Nth {
    std::size_t index;
    std::size_t count;
  };

  // Fills in the holders of a part that `maker` has saved for the open cut. True if there are
  // `needed` of them; otherwise sends someone for a copy.
  bool secure(Part& part, std::size_t needed, MachineId maker, Nth nth);

  // Sends someone for a second copy of a committed part that has only one, or for the rest of a
  // damaged copy if it has none.
  void repair(const Part& part);

  using Errands = std::map<MachineId, std::vector<Errand>>;
  Errands take_errands() { return std::move(errands_); }

 private:
  void mend(const Part& part);
  void send_for(Hash manifest, MachineId source, Nth nth);
  std::optional<MachineId> find_keeper(MachineId source, Nth nth,
                                       const std::function<bool(MachineId)>& suits) const;

  const LinkMonitor& links_;
  std::map<Hash, std::vector<MachineId>> holders_;
  std::map<MachineId, const Contact*> present_;
  std::vector<bool> up_to_date_;      // by machine: it knows this generation
  std::vector<MachineId> keepers_;    // rising
  std::vector<MachineId> preferred_;  // those of them that are not shunned
  std::vector<MachineId> hopeless_;   // would be keepers, but keep being cut off
  Errands errands_;
};

}  // namespace bw
