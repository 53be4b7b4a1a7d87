#pragma once

#include "io/output/staging_area.hpp"

namespace bw::io {

// The phases of publishing, for a writer of any format.
class DraftWriter : public OutputWriter {
 public:
  void seal() final {
    if (draft_ == nullptr) draft_ = &complete();
    draft_->seal();
  }

  void reserve() final {
    if (draft_ == nullptr) seal();
    draft_->reserve();
  }

  void publish() final {
    if (draft_ == nullptr) seal();
    draft_->publish();
  }

 protected:
  // Every piece has been written. Checks that nothing is missing, writes what must come last, and
  // returns the draft, which lives as long as the writer.
  virtual Draft& complete() = 0;

 private:
  Draft* draft_ = nullptr;  // once it is complete
};

}  // namespace bw::io
