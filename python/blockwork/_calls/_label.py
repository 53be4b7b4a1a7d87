import math
import os
from collections.abc import Hashable, Iterable, Mapping
from typing import TYPE_CHECKING, Any

from .. import _engine
from .._launching import _options
from .._fingerprint._arguments import library_call
from .._errors import BadInput, warn
from .._reading._input import grid_like, periodic_names
from .._plans._label_step import LabelStep, checked_measure
from ._library import LibraryCall
from ._matching import Fields

if TYPE_CHECKING:
    import pandas
    import xarray

# These say what the field's values mean, and would be false of the ids.
_ATTRIBUTES_OF_VALUES = {"calendar", "cell_methods", "flag_masks", "flag_meanings", "flag_values", "standard_name",
                         "Unit", "units"}
# For the runs and regions of a window, and their copies on the way to the join, if the field is noise.
_WINDOW_BYTES_FOR_EACH_CELL = 32


def sliding_windows(grid: Mapping[str, Any], chunk_boundaries: list[list[int]],
                    run_options: Any) -> tuple[int, int] | None:
    """The blocks along the first axis of a window that slides, and how many such windows fit on one machine.

    None if all machines had better share each window, since it fits on none, or there are too few for them.
    """
    starts = set(chunk_boundaries[0] if chunk_boundaries else ())
    rows = 1 if not chunk_boundaries else next(
        (row for row, start in enumerate(grid["boundaries"][0][:grid["windows"]], 1) if start in starts),
        grid["windows"])
    windows = math.ceil(grid["blocks"][0] / rows)
    machines, memory_bytes = _engine.machines_and_memory(run_options)
    at_once = min(memory_bytes * windows // (math.prod(grid["cells"]) * _WINDOW_BYTES_FOR_EACH_CELL), windows)
    return (rows, at_once) if at_once > 0 and windows >= machines else None


@library_call
def label(field: "xarray.DataArray", above: float | None = None, below: float | None = None,
          periodic: Hashable | Iterable[Hashable] = (), connectivity: int = 1, min_cells: int = 1,
          measure: Mapping[str, "xarray.DataArray"] | None = None, track: Hashable | None = None,
          output: str | os.PathLike | None = None, *, blocks: Mapping[str, int] | None = None,
          fold: str | None = None, **options: Any) -> "pandas.DataFrame":
    """Finds and measures the connected regions of the cells with `above < value < below`.

    Args:
        field: of 1 to 4 dimensions, in memory or lazy. It may be larger than memory. NaN is in no region.
        above, below: numbers, which are compared with the values as NumPy would. None sets no bound,
            except that a field of booleans with neither selects its true cells.
        periodic: the dimensions across whose ends regions connect. They never connect across a hole in the
            coordinate of x or y, and a box that crosses the seam of the longitudes needs no `periodic`.
            If x is one, they also connect across a north fold that the field's 2-D coordinates show.
        connectivity: cells connect if they differ by one along at most this many dimensions, as in
            SciPy's `generate_binary_structure`.
        min_cells: smaller regions are dropped, and their cells get no label.
        measure: other fields to summarise in each region, by name. They are broadcast against `field`.
        track: a dimension, usually time, along which regions do not connect but are linked. Two regions
            at consecutive positions are on one track if each is the other's largest overlap in cells.
            A tie goes to the lowest id. Every track ends at a gap in the coordinate, which is a step of over
            five times the median of the (up to nine) steps before it.
        output: a .zarr or .nc path for the int64 variable `label`: each cell's region, or -1.
        blocks: how many blocks along some dimensions. No integer in the result depends on them.
        fold: "edge" takes a north fold for an edge.
        options: run options, such as `machines=3` or `memory="8G"`.

    Returns:
        A row for each region, sorted by `id`, which is the lowest C-order index of its cells. The other
        columns are `cells`; the `sum`, `min` and `max` of the field, in float64, or as integers if
        that would round an extreme; `first_DIM` and `last_DIM`,
        the least and greatest position along each dimension; `NAME_sum`, `NAME_min` and
        `NAME_max` for each measure, skipping NaN; and with `track`, the id of the track's first region.

    Raises:
        BadInput: before any work, for a mistake in the arguments.
        JobFailed: if the job ends without an answer. The output does not appear then.

    Example:
        >>> import blockwork as bw, xarray as xr
        >>> sst = xr.DataArray([[29., 20., 30., 31.], [20., 20., 20., 29.]], dims=("lat", "lon"))
        >>> bw.label(sst, above=28)[["id", "cells", "max"]]
           id  cells   max
        0   0      1  29.0
        1   2      3  31.0
    """
    keys = {name: f"measure[{name!r}]" for name in checked_measure(measure)}
    fields = Fields({"field": field} | {key: checked_measure(measure)[name] for name, key in keys.items()},
                    named=[track, *periodic_names(periodic)])
    if all(len(one.dims) < len(fields.dims) for one in fields.values()):
        raise BadInput(f"the field and its measures have different dimensions, {', '.join(map(str, fields.dims))} "
                       "in all: rename those that are the same, or interpolate the measures to the field's cells")
    track_axis = None if track is None else fields.axis(track, "track")
    if track is not None and track in periodic_names(periodic):
        raise BadInput(f"tracks have a first snapshot, so {track!r} cannot be periodic: leave it out of `periodic`")
    fields.adjacency.refuse_overlap(periodic_names(periodic))
    periodic = fields.adjacency.periodic(periodic_names(periodic), [dim for dim in fields.dims if dim != track])
    fields.check_names(periodic=periodic, blocks=blocks)
    chunks, run_options = [] if blocks else fields.chunk_boundaries(), _options.run_options(options)
    grid = grid_like(fields.sizes, chunks, blocks, 0, periodic, track, run_options)
    sliding = sliding_windows(grid, chunks, run_options) if track_axis == 0 else None
    call = LibraryCall("label", fields, windows=track, options=options,
                       grid=grid | {"windows": sliding[0]} if sliding else grid)
    call.job.record_settings(above=above, below=below, connectivity=connectivity, min_cells=min_cells, track=track)
    labels = None if output is None else call.output(output, "label", {
        name: value for name, value in fields.attrs.items() if name not in _ATTRIBUTES_OF_VALUES})
    with call.job.slide(windows_at_once=sliding[1]) if sliding else call.job.each_window():
        step = LabelStep(call.job, fields["field"], call.sources["field"],
                         {name: call.sources[key] for name, key in keys.items()}, above=above, below=below,
                         connectivity=connectivity, min_cells=min_cells, track_axis=track_axis,
                         keep_labels=labels is not None, dated=[*fields.values(), field], adjacency=fields.adjacency,
                         fold=fold)
        if labels is not None:
            step.use_labels(labels)
        regions = step.gather_regions()
    table = call.run().get(regions)
    if above is None and below is None and (table["min"].min(), table["max"].max()) == (0, 1):
        warn("the field looks like a mask, but it holds numbers, so without a bound its zeros are in the regions "
             "too: give above=0")
    return table
