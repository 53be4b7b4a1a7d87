#pragma once

#include "protocol/context.hpp"

namespace bw {

// The coordinator's look at what another machine has uploaded. A machine on which the shared folder
// is not mounted writes to its own disk, and gets no error.
class UploadCheck {
 public:
  enum class Finding : std::uint8_t {
    pending,
    seen,
    absent,
    unknown,  // The place does not answer here, which says nothing against the uploader.
  };

  UploadCheck(NodeContext& context, LastingPlace& place, const BlobLocation& index)
      : context_(context), began_at_(context.now) {
    place.read({index}, guard_.guard([this](const std::optional<std::vector<Blob>>& blobs) {
      finding_ = !blobs ? Finding::unknown : blobs->empty() ? Finding::absent : Finding::seen;
    }));
  }

  Finding finding() const {
    const bool has_stalled = context_.now - began_at_ > context_.timeouts().upload_stalled();
    return finding_ == Finding::pending && has_stalled ? Finding::unknown : finding_;
  }

 private:
  NodeContext& context_;
  Time began_at_;
  Finding finding_ = Finding::pending;
  CallbackGuard guard_;
};

}  // namespace bw
