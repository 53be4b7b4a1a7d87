#include "protocol/lasting/folder_keeper.hpp"

#include <fmt/format.h>

namespace bw {
namespace {

// What the nodes that are present have said of the record's folder.
struct Witnesses {
  std::size_t present = 0;
  std::size_t seeing = 0;
  bool is_lacking_here = false;
  const Heartbeat* first_lacking = nullptr;
};

Witnesses witnesses_in(const ClusterSnapshot& cluster) {
  Witnesses witnesses;
  for (const auto& [name, peer] : cluster.detector.peers()) {
    if (!cluster.detector.present(peer)) continue;
    const FolderSighting& sighting = peer.heartbeat->store.lasting.folder;
    ++witnesses.present;
    witnesses.seeing += sighting.has_found(cluster.record) ? 1 : 0;
    if (!sighting.has_missed(cluster.record)) continue;
    if (witnesses.first_lacking == nullptr) witnesses.first_lacking = &*peer.heartbeat;
    if (name == cluster.view.coordinator.name) witnesses.is_lacking_here = true;
  }
  return witnesses;
}

// The folder may only be made by hand if nobody sees it, or there would be two of that name.
std::string describe_absence(const Witnesses& witnesses, const Record& record) {
  if (witnesses.first_lacking == nullptr) return "";
  const std::string& name = witnesses.first_lacking->node.name;
  const std::string& path = witnesses.first_lacking->store.lasting.folder.absent_path;
  if (witnesses.seeing > 0) {
    return fmt::format("{} does not see {}, though another machine does; mount the folder on both",
                       name, path);
  }
  if (!record.names_a_copy()) return "";  // A new folder is about to be made.
  return fmt::format(
      "{0} does not see {1}; mount it there. Only if it was deleted, run: mkdir -p -m 700 '{1}'",
      name, path);
}

}  // namespace

void FolderKeeper::update(const ClusterSnapshot& cluster, bool is_copy_open) {
  const Record& record = cluster.record;
  may_copy_ = !place_.has_folders();
  if (may_copy_) return;
  const Witnesses witnesses = witnesses_in(cluster);
  absence_ = describe_absence(witnesses, record);
  if (made_ == record.lasting_folder || record.names_a_copy()) made_ = {};
  if (record.names_a_copy()) {
    error_.clear();
    may_copy_ = witnesses.seeing > 0;
    return;
  }
  if (is_making_ && cluster.now - began_at_ > Timeouts::slow_copy)
    error_ = "making its folder is taking long";
  if (is_making_ || made_ != FolderId()) return;
  // The first copy fixes the folder. If only one machine sees that, it may lie on its own disk.
  const bool is_alone = witnesses.present == 1 && cluster.absences.settled;
  may_copy_ = witnesses.seeing >= (is_alone ? 1 : 2);
  if (may_copy_) return error_.clear();
  const bool needs_another = record.lasting_folder == FolderId() || witnesses.is_lacking_here;
  if (needs_another && !is_copy_open && cluster.now >= retry_at_) make_folder();
}

void FolderKeeper::make_folder() {
  is_making_ = true;
  began_at_ = context_.now;
  const FolderId id(context_.host.random() | 1);
  place_.make_folder(id, guard_.guard([this, id](std::string error) {
    is_making_ = false;
    retry_at_ = context_.now + Timeouts::disk_retry;
    if (error.empty()) made_ = id;
    error_ = std::move(error);
  }));
}

std::optional<Record> FolderKeeper::record_new_folder(const ClusterSnapshot& cluster) const {
  if (made_ == FolderId()) return std::nullopt;
  Record next = cluster.record;
  next.lasting_folder = made_;
  return next;
}

}  // namespace bw
