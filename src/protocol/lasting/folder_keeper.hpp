#pragma once

#include "protocol/coordinator/cluster_snapshot.hpp"

namespace bw {

// Gives the run its folder in a lasting place that has folders, and says whether a copy may begin.
//
// A machine on which the place is not mounted can write beneath the mount point, and gets no error.
// So only a coordinator makes a folder, under a name that nobody has used, and the record names it.
// A machine that finds that name therefore has the same storage as the one that made it.
class FolderKeeper {
 public:
  FolderKeeper(NodeContext& context, LastingPlace& place) : context_(context), place_(place) {}

  // Call it before each decision. No folder is made while a copy is open.
  void update(const ClusterSnapshot& cluster, bool is_copy_open);
  // The record that names a folder which has just been made, if that is of use.
  std::optional<Record> record_new_folder(const ClusterSnapshot& cluster) const;

  bool may_copy() const { return may_copy_; }
  // Says which machine lacks the folder, or why none can be made. It is empty if all is well.
  const std::string& trouble() const { return error_.empty() ? absence_ : error_; }

 private:
  void make_folder();

  NodeContext& context_;
  LastingPlace& place_;
  bool is_making_ = false;
  Time began_at_{};
  FolderId made_;  // and not recorded yet
  Time retry_at_{};
  bool may_copy_ = false;
  std::string error_;
  std::string absence_;
  CallbackGuard guard_;
};

}  // namespace bw
