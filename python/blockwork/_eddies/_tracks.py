"""From a catalog of eddies to trajectories. The steps are those of `blockwork tracks`, in apps/tracks."""

import numbers
import os
from typing import TYPE_CHECKING, Any

from .. import _engine
from .._calls._library import LibraryCall, load_xarray
from .._errors import BadInput
from .._fingerprint._arguments import library_call, present_call
from .._launching import _options
from .._plans._grid import Windows
from .._plans._job import Job
from .._writing import _outputs, _read_back

if TYPE_CHECKING:
    import xarray


def _path(keyword: str, value: Any) -> str:
    if not isinstance(value, (str, os.PathLike)):
        raise BadInput(f"`{keyword}` must be a path, not a {type(value).__name__}. bw.census keeps its tables "
                       'in files if it is given `output="eddies.parquet"` and `links="links.parquet"`')
    return _outputs.absolute(value)


@library_call
def tracks(catalog: str | os.PathLike, output: str | os.PathLike, *, min_length: int = 1,
           links: str | os.PathLike | None = None, format: str = "cf", polarity: str | None = None,
           calendar: str | None = None, xy_units: str | None = None, **options: Any) -> "xarray.Dataset":
    """Sorts a catalog of eddies into trajectories, and measures each. The catalog may be larger than memory.

    Args:
        catalog: the `output` of `census`: .csv, .parquet, .nc or .zarr.
        output: the NetCDF file to write.
        min_length: keeps the tracks that were seen in at least this many snapshots.
        links: the `links` of the same census, if that had a `gap`. Tracks are then joined across the
            snapshots in which their eddy was missed.
        format: "cf" for a contiguous ragged array of CF trajectories, or "py-eddy-tracker".
        polarity: keeps only the "cyclonic" or the "anticyclonic" tracks.
        calendar: that of a CSV's dates, such as "noleap". The other formats record it.
        xy_units: those of a CSV's x and y on a plane, such as "km". The other formats record them.
        options: run options, such as `machines=3`.

    Returns:
        The file, opened lazily (docs/spec/tracks.md). The catalog's columns lie along `obs`, track after
        track. Each track's `birth`, `death`, `length`, `distance` and `mean_speed` lie along `trajectory`.
        Times that xarray cannot decode stay numbers.

    Example:
        >>> import blockwork as bw
        >>> eddies = bw.census(synthetic=(4, 1, 128, 256), output="eddies.parquet")
        >>> atlas = bw.tracks("eddies.parquet", "tracks.nc", min_length=3)
        >>> int(atlas.length.min()), int(atlas.length.sum()) == atlas.sizes["obs"]
        (3, True)
    """
    if not isinstance(min_length, numbers.Integral) or not 1 <= min_length < 2**31:
        raise BadInput(f"`min_length` must be a whole number of snapshots from 1 up, not {min_length!r}")
    catalog, output = _path("catalog", catalog), _path("output", output)
    links = "" if links is None else _path("links", links)
    _engine.note_read_by_program([os.fsencode(path) for path in (catalog, links) if path])
    words = ["" if word is None else str(word) for word in (format, polarity, calendar, xy_units)]
    plan = _engine.TracksPlan(_engine.TracksOptions(catalog, output, links, int(min_length), *words, True),
                              _options.run_options(options))
    job = Job(blocks=plan.part_count, windows=Windows(0, plan.parts_per_window))
    plan.declare(job._plan)
    job.record_settings(call="tracks", min_length=min_length, bridges_gaps=bool(links), format=format,
                        polarity=polarity)
    job._inputs = [*present_call().rereadable, *(path for path in (catalog, links) if path and "://" not in path)]
    job._calls.append(present_call().describe())
    job._meanwhile, job._useful_processes = load_xarray, plan.part_count
    job.self_contained()
    job.run(**options)
    LibraryCall._refuse_if_replaced(plan, output)
    try:
        atlas = _read_back.open_dataset(output)
    except ValueError:  # The census knows units and calendars that xarray does not, such as "months since".
        atlas = _read_back.open_dataset(output, decode_times=False)
    LibraryCall._refuse_if_replaced(plan, output)  # from here on, the dataset sees to that itself
    return atlas
