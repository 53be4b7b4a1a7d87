"""An atlas of eddies as closed contours. The steps are those of `blockwork contours`, in apps/contours."""

import contextlib
import itertools
import os
import sys
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any

from .. import _engine
from .._calls._library import LibraryCall, load_xarray
from .._errors import BadInput
from .._fingerprint import _identity
from .._fingerprint._arguments import library_call, present_call
from .._launching import _node, _options
from .._plans._job import Job
from .._reading._datasets import expanded_paths
from .._writing import _outputs, _read_back
from . import _census_keywords

if TYPE_CHECKING:
    import xarray


@library_call
def contours(files: str | os.PathLike | Iterable[str | os.PathLike], output: str | os.PathLike | None = None, *,
             tracks: str | os.PathLike | None = None, **options: Any) -> "dict[str, xarray.Dataset]":
    """Lists the eddies that closed contours of the sea's height outline, as AVISO's META atlas does, and tracks them.

    Args:
        files: NetCDF files or Zarr stores, in order of time: a path, a pattern or a list. The grid is regular
            in degrees.
        output: the NetCDF files for every eddy of every snapshot, such as "eddies_{polarity}.nc".
        tracks: those for the tracks, such as "tracks_{polarity}.nc". Give this, or `output`, or both.
        options: those of `blockwork contours`, and run options: `ssh="sla"`, `step=0.005`, `min_length=30`,
            `select={"y": (-50, -30)}`, `map="eddies.png"` or `machines=3`.

    Returns:
        The files, opened lazily (docs/spec/contours.md). Those of `output` have the keys "anticyclonic" and
        "cyclonic", and those of `tracks` have "anticyclonic_tracks" and "cyclonic_tracks".

    Example:
        >>> atlas = contours("adt_*.nc", "eddies_{polarity}.nc")  # doctest: +SKIP
        >>> atlas["cyclonic"].amplitude.max()  # doctest: +SKIP
    """
    names = _engine.Atlas.option_names()
    own = {name: options.pop(name) for name in sorted(options) if name.replace("_", "-") in names}
    own |= _census_keywords.selection(own)
    patterns = {name: _outputs.absolute(path) for name, path in dict(output=output, tracks=tracks).items() if path}
    picture = {"map": _outputs.absolute(path)} if (path := own.pop("map", None)) else {}
    with _census_keywords.naming_keywords(names):
        run_options, paths = _options.run_options(options), _paths_of(files)
        _node.claim()
        words = [*paths, *_options.as_words(own | patterns | picture)]
        atlas = _engine.Atlas.declare([*map(os.fsencode, words)], os.fsencode(sys.executable), run_options)
        for line in atlas.announcements():
            with contextlib.suppress(BrokenPipeError):  # Ctrl-C ends a `tee` too
                print("blockwork:", _census_keywords.with_keywords(line.decode(errors="replace"), names),
                      file=sys.stderr)
        job = Job(blocks=1)
        atlas.give_plan_to(job._plan)
        # The outputs' paths do not count, since machines may have other folders.
        job._identity += [*paths, *_options.as_words(own), *patterns, *picture]
        job.record_settings(call="contours", options=" ".join(_options.as_words(own)))
        job._is_self_contained, job._inputs = True, present_call().rereadable
        job._meanwhile, job._useful_processes = load_xarray, job.grid.block_count * job.grid.window_count
        job._run_here(run_options, lambda result: atlas.finish(result._result))
    keys = (polarity + ("_tracks" if name == "tracks" else "")
            for name, polarity in itertools.product(patterns, ("anticyclonic", "cyclonic")))
    return {key: _open(file) for key, file in zip(keys, atlas.outputs())}


def _paths_of(files: Any) -> list[str]:
    files = [files] if isinstance(files, (str, os.PathLike)) or hasattr(files, "dims") else list(files)
    if not files or not all(isinstance(one, (str, os.PathLike)) for one in files):
        raise BadInput("contours takes the paths of files: save a Dataset with .to_netcdf or .to_zarr, and give that")
    return [*map(_identity.absolute, expanded_paths(files, in_lists_too=True))]


def _open(file: Any) -> "xarray.Dataset":
    path = os.fsdecode(file.path())
    LibraryCall._refuse_if_replaced(file, path)
    eddies = _read_back.open_dataset(path)
    LibraryCall._refuse_if_replaced(file, path)  # from here on, the dataset sees to that itself
    return eddies
