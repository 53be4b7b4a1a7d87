#pragma once

// The census as a plan that another program launches, as Python does.

#include <blockwork/detail/plan.hpp>
#include <blockwork/io/dataset.hpp>
#include <blockwork/io/table.hpp>

namespace census {

struct Call {
  std::vector<std::string> words;  // of `blockwork census`, but no patterns. It needs no --output.
  std::optional<bw::Dataset> dataset;  // in place of files
  std::string python;                  // the interpreter that draws a map
  bool reads_all_headers = false;      // If not, the job needs a bw::detail::SecondPlan that does.
  std::string identity{};  // of the dataset's cells, where they are not simply those of files
};

// What a finished census has made for one of its thresholds.
struct Catalog {
  std::shared_ptr<bw::Output> file;  // null without --output, and then the rest holds the rows
  std::int64_t row_count = 0;
  std::vector<bw::Column> columns{};
  std::vector<std::vector<bw::Bytes>> parts{};  // each has some rows' values of every column
  bool has_timestamps = true;  // whether its dates are Gregorian, as those of timestamps are
};

class Census {
 public:
  // Inspects the input, and chooses the layout. Throws bw::BadInput.
  static std::unique_ptr<Census> declare(const Call& call, const bw::RunOptions& options);
  static std::vector<std::string> option_names();  // such as "min-cells"

  virtual ~Census() = default;

  // Its callbacks refer to this object.
  virtual const bw::detail::Plan& plan() const = 0;
  // Adds the announcements, and the size of the cache.
  virtual void complete(bw::RunOptions& options) const = 0;
  // Call it as the job's `finish`. It checks that the catalogs are whole, and adds the notes.
  virtual void finish(bw::Result& result) const = 0;
  virtual std::vector<Catalog> catalogs(const bw::Result& result) const = 0;
  // Call it after the launch. Throws BadInput if the job had finished before, and its outputs have
  // been extended since, unless the options have `exist_ok`.
  virtual void refuse_if_extended(const bw::RunOptions& options) const = 0;
};

}  // namespace census
