#pragma once

// A host notes only the dependencies of its own blocks, but any machine may give the job's result.
// So each leaves its notes beside the ledger when the job is done, and whoever takes up that result
// later compares them all. It need not wait for the others, who may be gone for good.
// A machine may die before that, so it also leaves its new notes after each commit. These interim
// notes stand in for its last ones.

#include <blockwork/detail/plan.hpp>

#include "protocol/record.hpp"
#include "protocol/registers.hpp"
#include "transport/secret.hpp"

namespace bw {

// Notes hold states of blocks, and hashes of what may be passwords, whereas a ledger in etcd or in
// a bucket may have other readers. So they go there encrypted. All jobs of a program have one key.
Secret secret_of_notes(const std::filesystem::path& secret_file);

class SharedNotes {
 public:
  using Notes = std::vector<detail::Dependency>;

  // Only the calls about interim notes may have the record of a job that is not done.
  SharedNotes(Registers& registers, const Secret& secret, const Record& record);

  // Only a machine's first call counts. It does not wait for a ledger that does not answer.
  void share(MachineId machine, const Notes& notes);

  // Adds to the machine's chain, of which `known_parts` are known to be taken. False if the ledger
  // does not answer, or after a signal to stop.
  bool share_interim(MachineId machine, const Notes& notes, std::size_t& known_parts);
  bool has_interim(MachineId machine);

  // Those of all members, but for the waived ones. Interim notes from before `first_epoch` may be
  // of work that was dropped, and without it none count. Nothing if the ledger does not answer.
  // Throws BadInput if they are of another secret.
  std::optional<Notes> read(std::optional<Epoch> first_epoch);

  // The user has said that their change does not matter, and `renewed` take their place. False if
  // the ledger does not answer.
  bool waive(const Notes& notes, const Notes& renewed);

 private:
  std::string last_chain_of(std::string_view owner) const;
  std::string interim_chain_of(std::size_t member) const;
  bool skip_to_end(const std::string& chain, std::size_t& known_parts);
  bool append(const std::string& chain, const Notes& notes, std::size_t& known_parts);
  // Returns how many parts it has, or nothing if the ledger does not answer.
  std::optional<std::size_t> read_chain(const std::string& chain, Epoch first_epoch, Notes& notes);

  Registers& registers_;
  Secret secret_;
  RunId run_;
  Epoch epoch_;
  std::size_t members_;
};

}  // namespace bw
