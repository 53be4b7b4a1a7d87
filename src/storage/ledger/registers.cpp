#include "storage/ledger/registers.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "storage/ledger/checked_value.hpp"
#include "storage/permissions.hpp"

namespace bw::storage {
namespace {

// As in the directory ledger, link(2) decides who was first, and no lock is held.
class DirectoryRegisters final : public Registers {
 public:
  explicit DirectoryRegisters(Path dir, HeldFolder above = {})
      : dir_(std::move(dir)), above_(std::move(above)) {}

  std::optional<Bytes> read(const std::string& name) override {
    if (!make_private_directory(dir_)) return std::nullopt;
    // Opening the directory makes an NFS client look again for names that it has cached as absent.
    const File dir(dir_, O_RDONLY | O_DIRECTORY);
    if (is_name_taken(dir_) == false || is_name_taken(dir_ / name) == false) return Bytes();
    const File file(dir_ / name, O_RDONLY);
    if (!file) return errno == ENOENT ? std::optional(Bytes()) : std::nullopt;
    const std::optional<Bytes> checked = file.read_whole(2 * max_value_bytes);
    return checked ? unwrap_register(version, *checked, (dir_ / name).native()) : std::nullopt;
  }

  std::optional<Bytes> propose(const std::string& name, const Bytes& value,
                               Durable durable) override {
    const bool must_sync = durable == Durable::yes;
    std::optional<Bytes> found = read(name);
    if (found && found->empty()) {
      const Path scratch = scratch_name(dir_ / name);
      const File file(scratch, O_WRONLY | O_CREAT | O_EXCL);
      // Reading it back tells who won, also where NFS repeats a link whose reply was lost.
      if (file && file.write(0, wrap_checked(version, value).text()) &&
          (!must_sync || file.sync())) {
        std::ignore = ::link(through_held(scratch).c_str(), through_held(dir_ / name).c_str());
      }
      ::unlink(through_held(scratch).c_str());
      found = read(name);
    }
    if (!found || found->empty()) return std::nullopt;
    return !must_sync || (sync_directory(dir_) && sync_ancestors(dir_)) ? found : std::nullopt;
  }

  void overwrite(const std::string& name, const Bytes& value) override {
    try_replace_file(dir_ / (name + ".beside"), value.text(), Durable::no);
  }

  std::optional<Bytes> glance(const std::string& name) override {
    return File(dir_ / (name + ".beside"), O_RDONLY).read_whole(max_value_bytes);
  }

 private:
  static constexpr std::uint64_t version = 1;
  const Path dir_;
  const HeldFolder above_;
};

}  // namespace

std::unique_ptr<Registers> open_registers(const LedgerPlace& place, const std::string& group) {
  if (place.is_in_object_store()) return object_registers(place);
  if (!place.endpoints.empty()) return etcd_registers(place);
  return std::make_unique<DirectoryRegisters>(place.dir / "registers",
                                              claim_directory(place.dir, group));
}

std::unique_ptr<Registers> directory_registers(const Path& dir) {
  return std::make_unique<DirectoryRegisters>(dir);
}

}  // namespace bw::storage
