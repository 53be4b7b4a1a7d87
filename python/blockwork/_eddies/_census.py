"""The eddy census as a job of this process. Its steps are those of `blockwork census`, in apps/census."""

import contextlib
import importlib
import importlib.util
import json
import os
import sys
import tempfile
import time
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

from .. import _engine
from .._calls._library import LibraryCall
from .._errors import BadInput
from .._fingerprint import _identity
from .._fingerprint._arguments import library_call, present_call
from .._launching import _node, _options
from .._plans._job import Job
from .._reading._datasets import expanded_paths
from . import _catalogs, _census_input, _census_keywords

if TYPE_CHECKING:
    import pandas
    import xarray


# `ignore_dates` is off because dates show a missing or misplaced file; see JoinOptions in io/series.hpp and
# journal/joining-files.md.
@library_call
def census(files: "str | os.PathLike | Iterable[str | os.PathLike] | xarray.Dataset" = (), *,
           u: str | None = None, v: str | None = None, blocks: Sequence[int] | None = None,
           output: str | os.PathLike | None = None, ignore_dates: bool = False, **options: Any) -> "pandas.DataFrame":
    """Lists every eddy core in an ocean's currents, and links them into tracks.

    Args:
        files: NetCDF files or Zarr stores in order of time, and a model's grid file; a pattern; or an
            `xarray.Dataset`. It may be in memory, or lazy and larger than memory, also if it is sliced or computed.
        u, v: the names of the velocities along x and y, if they are not the usual ones.
        blocks: how many along time, depth, y and x; chosen if left out.
        output: a .csv, .parquet, .nc or .zarr file in which to keep the catalog as well.
        ignore_dates: take the snapshots as given, although their dates fall or repeat, or those of u
            and v differ.
        options: any other option of `blockwork census`, such as `smooth=8`, `ssh="adt"`,
            `mask="tmask"`, `labels="labels.zarr"`, `map="map.png"`, `measure=["thetao", "so"]`,
            `links="links.csv"`, `gap=2` or `machines=3`. Run options on a script's command line take precedence.
            With a list for `sigma` or `threshold`, each path needs `{sigma}` or `{threshold}` in it.
            `select={"time": slice("2019-02", "2019-06"), "y": (-50, -30)}` reads only those ranges.
            With a Dataset whose files differ in a unit, `measure={"sst": "degC"}` states the one to which
            you have converted them.
            `append=True` extends `output`, the labels and the links by the files' new snapshots. If there are none,
            it needs `exist_ok=True`, as an append of `compute` does.
            `open_labels` lines the labels up with the input.

    Returns:
        The catalog, a row for each eddy (docs/spec/census.md). Its `attrs` hold the outcome. Where
        the input has a calendar, `date` holds timestamps, or text if that is not the Gregorian one.
        A list for `sigma` or `threshold` gives the catalogs one after another, and a column of that name.
        With an `output` of over 10 million rows it is a lazy DataFrame of Dask, if Dask and pyarrow are installed.
        Under `blockwork node`, it returns on one machine and the script ends here on the others.

    Example:
        >>> catalog = census(["run_U.nc", "run_V.nc", "mesh_mask.nc"], smooth=4)  # doctest: +SKIP
    """
    began = time.monotonic()
    own, options = _census_keywords.split(dict(options, u=u, v=v, blocks=blocks, output=output or None,
                                               ignore_dates=bool(ignore_dates)))
    if output and Path(output).suffix == ".parquet" and importlib.util.find_spec("pyarrow") is None:
        raise BadInput("a Parquet catalog is read back with pyarrow: pip install pyarrow")
    with _census_keywords.naming_keywords(), contextlib.ExitStack() as cleanup:
        given = _options.run_options(options)
        if not (output or given.dir or given.command or _node.shared_name()):  # nothing could be resumed
            options["dir"] = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="blockwork-census-")), "job")
        source = _input_of(files, own)
        _node.claim()
        if source.description:
            plan, result = _run(source, own, options, reads_all_headers=True)
        else:  # The first plan presumes that the files of a long record are alike.
            plan, result = _engine.with_second_plan(lambda: _run(source, own, options, reads_all_headers=False),
                                                    lambda: _run(source, own, options, reads_all_headers=True))
    plan.refuse_if_extended(given)
    catalogs = [_catalogs.Catalog(*one) for one in plan.catalogs(result)]
    for file in plan.outputs():
        if all(file.path() != one.path for one in catalogs):  # those are checked as they are read
            LibraryCall._refuse_if_replaced(file, os.fsdecode(file.path()))
    table = _catalogs.table_of(catalogs, _census_keywords.cutoffs(own))
    outcome = json.loads(_engine.outcome_as_json(result)) | {"seconds": round(time.monotonic() - began, 3)}
    object.__setattr__(table, "attrs", {name: value for name, value in outcome.items() if name != "catalog"})
    return table


def _input_of(files: Any, own: dict[str, Any]) -> _census_input.CensusInput:
    stated = _census_keywords.take_stated_units(own)
    if hasattr(files, "data_vars"):
        if own.get("apply_valid_range"):
            raise BadInput("a Dataset keeps xarray's values, so `apply_valid_range` needs the paths of its files: give "
                           "those, or mask the values with .where()")
        own["ignore_valid_range"] = True  # a Dataset keeps xarray's values, also where its files are read
        return _census_input.input_for(files, own, present_call().rereadable, stated)
    if stated:
        raise BadInput("files are measured in the units that they state, so `measure` takes only names with paths: "
                       f"give measure={own['measure']!r}, or a Dataset that you have converted")
    if hasattr(files, "dims"):
        raise BadInput("the census takes a Dataset with u and v or a height, not one DataArray")
    files = files if isinstance(files, (str, os.PathLike)) else list(files)
    if isinstance(files, list) and any(hasattr(one, "dims") for one in files):
        raise BadInput("the census takes a list of paths, or one Dataset: join them with xr.merge, or give the paths")
    return _census_input.CensusInput(expanded_paths(files, in_lists_too=True))


def _run(source: _census_input.CensusInput, own: dict[str, Any], options: dict[str, Any],
         reads_all_headers: bool) -> tuple[Any, Any]:
    """Returns the engine's Census and its Result."""
    run_options, paths = _options.run_options(options), list(map(_identity.absolute, source.paths))
    description = source.description
    with description.sampling() if description else contextlib.nullcontext():
        is_noted = any(own.get(name) for name in ("append", "labels", "links"))
        plan = _engine.Census.declare([*map(os.fsencode, [*paths, *_options.as_words(own)])],
                                      description and description.for_engine(), os.fsencode(sys.executable),
                                      reads_all_headers, run_options,
                                      description.digest_of_cells() if description and is_noted else "")
    for line in plan.announcements(run_options):
        with contextlib.suppress(BrokenPipeError):  # Ctrl-C ends a `tee` too
            print(f"blockwork: {_census_keywords.with_keywords(line.decode(errors='replace'))}", file=sys.stderr)
    job = Job(blocks=1)
    plan.give_plan_to(job._plan)
    # As in other calls, only the formats of the outputs count, since machines may have other folders.
    formats = {name: Path(own[name]).suffix for name in _census_keywords.OUTPUTS if isinstance(own.get(name), str)}
    job._identity += [*paths, *_options.as_words(dict(sorted((own | formats).items())))]
    job.record_settings(call="census", options=" ".join(_options.as_words(own | dict.fromkeys(formats))))
    job._is_self_contained = not description or present_call().is_self_contained
    job._inputs = present_call().rereadable
    if description:
        description.declare_in(job)
    job._useful_processes = job.grid.block_count * job.grid.window_count
    job._meanwhile = lambda: importlib.import_module("pandas")
    return plan, job._run_here(run_options, lambda result: result.notes.update(plan.finish(result._result)))._result
