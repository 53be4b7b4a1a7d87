#include "census/input/inspection.hpp"

#include <sched.h>

#include <algorithm>
#include <blockwork/serialize.hpp>
#include <deque>

#include "census/input/forked.hpp"

namespace census {
namespace {

// Opening a NetCDF-4 file takes milliseconds, which for years of daily files is longer than the
// census. So they are shared out among processes.
constexpr std::size_t least_files_for_a_process = 4;
constexpr std::size_t most_processes = 16;

std::size_t count_processes(std::size_t files) {
  cpu_set_t allowed;
  const std::size_t cores =
      sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : most_processes;
  return std::max<std::size_t>(std::min({files / least_files_for_a_process, cores, most_processes}),
                               1);
}

Inspection inspect_file(const std::string& path, const Components<std::string>& names,
                        bool is_first) {
  const FileStamp stamp = FileStamp::of(path);
  const std::optional<ClassicHeader> classic = ClassicHeader::read(path);
  const NetcdfFile file(path);
  const int u = find_variable(file, names[0]);
  FileAxes grid = read_axes(file, {u, find_variable(file, names[1])});
  if (is_first) refuse_if_curvilinear(file, u, grid.axes);
  const Components<Variable> variables{inspect_variable(file, classic, names[0], grid),
                                       inspect_variable(file, classic, names[1], grid)};
  InputFile found{path, stamp, 0, grid.axes.shape(), grid.stored, variables};
  return {std::move(grid.axes), {std::move(found)}};
}

void append(Inspection& whole, Inspection later, const std::string& first_path) {
  if (later.files.empty()) return;
  for (InputFile& file : later.files) file.first_snapshot += whole.axes.snapshots;
  join_axes(whole.axes, later.axes, first_path, later.files[0].path);
  std::ranges::move(later.files, std::back_inserter(whole.files));
}

}  // namespace

Inspection inspect_files(std::span<const std::string> paths, const Components<std::string>& names) {
  Inspection whole = inspect_file(paths[0], names, /*is_first=*/true);
  Inspection bare_grid{.axes = whole.axes};
  bare_grid.axes.snapshots = 0;
  bare_grid.axes.time.values.clear();

  const std::span<const std::string> rest = paths.subspan(1);
  const std::size_t shares = count_processes(rest.size());
  const auto inspect_share = [&](std::size_t share) {
    Inspection part = bare_grid;
    for (std::size_t i = rest.size() * share / shares; i < rest.size() * (share + 1) / shares;
         ++i) {
      append(part, inspect_file(rest[i], names, /*is_first=*/false), paths[0]);
    }
    return part;
  };
  std::deque<Forked> children;
  for (std::size_t share = 1; share < shares; ++share) {
    children.emplace_back([&] { return bw::to_bytes(inspect_share(share)); });
  }
  for (std::size_t share = 0; share < shares; ++share) {
    const std::optional<bw::Bytes> found = share > 0 ? children[share - 1].result() : std::nullopt;
    append(whole, found ? bw::from_bytes<Inspection>(*found) : inspect_share(share), paths[0]);
  }
  return whole;
}

}  // namespace census
