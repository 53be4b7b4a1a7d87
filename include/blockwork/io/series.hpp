#pragma once

// Joins files along time. Dataset::variable, bw.open and the census all do so through this class,
// which compares what the files say about themselves. Link with Blockwork::io.
//
//   what differs between the files                     what happens
//   format, chunks, type, packing, _Unsigned           each file is unpacked by its own
//   the epoch or the unit of a time                    it is converted to those of the first file
//   the name of a dimension, the spelling of units     nothing
//   the order of the axes, a coordinate, other units   BadInput, with the file and the remedy
//   the calendar; dates that fall or repeat            the same, unless `ignore_dates` is set
//   anything, if their times cannot be read            likewise
//
// What a file leaves unsaid contradicts nothing.

#include <blockwork/io/units.hpp>
#include <blockwork/io/variable.hpp>
#include <span>
#include <string>
#include <vector>

namespace bw {

class DataFile;

struct JoinOptions {
  // Takes the snapshots in the order given, whatever their dates.
  // That admits dates that fall or repeat; it is not a gain in speed. It is off because dates are
  // what shows a missing or misplaced file: without that check, one census had 130 of 4,113 eddies
  // right. Turn it on for an ensemble, or for dates known to be wrong (journal/joining-files.md).
  bool ignore_dates = false;
  // Variables that must be alike in all the files, beside the coordinates that the files declare.
  std::vector<std::string> coordinates{};
};

// The snapshots of one variable, from one or more files. Make it before the job runs.
class Series {
 public:
  // Each part is a view of the whole of one file's variable, whose time is at `axis`. That may be a
  // new axis, from Variable::with_axes. Throws BadInput for the first part that does not fit.
  Series(const std::vector<Variable>& parts, int axis, const JoinOptions& options = {});

  const Variable& values() const { return values_; }

  // The time of each snapshot, or NaN, in the units of the first file that has any.
  const std::vector<double>& times() const { return times_; }
  // By how much rounding may have changed each of those.
  const std::vector<double>& time_errors() const { return errors_; }
  bool has_converted_times() const;  // whether any file has other units
  const std::string& time_units() const { return time_units_; }
  const std::string& calendar() const { return calendar_; }
  // The date of each snapshot by its own file's calendar, as format_date gives it. There are none
  // unless every snapshot has one.
  std::vector<std::string> dates() const;

  // As gaps_in_time gives them. There are none with `ignore_dates`.
  const std::vector<std::int64_t>& gaps() const { return gaps_; }

  // Throws BadInput unless each snapshot has the date of the other series' snapshot in its place.
  void check_same_dates(const Series& other);

  // Lines for the user: on a gap in the dates, on times without units that are out of order, and on
  // why times give no dates.
  const std::vector<std::string>& warnings() const { return warnings_; }

 private:
  struct FileDates {
    std::vector<double> values;
    std::string units;
    std::string calendar;
  };

  void read_times(const std::vector<Variable>& parts);
  void explain_lack_of_dates();
  void check_dates_rise();
  void look_for_gaps();
  void object(std::size_t snapshot, const std::string& reason);
  std::string date(std::size_t snapshot) const;
  const std::string& path(std::size_t snapshot) const;

  int axis_;
  bool ignore_dates_;
  Variable values_;
  std::vector<FileDates> of_files_;
  std::vector<double> times_;
  std::vector<double> errors_;
  std::vector<std::int64_t> gaps_;
  std::string time_units_;
  std::string calendar_;
  std::vector<std::string> warnings_;
};

// As gaps_in_time, for the coordinate of one axis of any view of one or more files. Nothing if they
// have none there.
std::optional<std::vector<std::int64_t>> gaps_along(const Variable& variable, int axis);

// Throws BadInput if one of the files lacks the variable although it belongs among those that have
// it, so that later snapshots would move up. Files of another kind may lack it: a grid file, or
// those that hold other variables for the same dates.
void check_no_file_lacks(std::span<const DataFile> files, const std::string& name);

}  // namespace bw
