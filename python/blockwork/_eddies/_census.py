import contextlib
import hashlib
import importlib.metadata
import importlib.util
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np

from .. import _engine
from .._fingerprint import _identity
from .._launching import _node, _notebook, _options, _pool
from .._reading import _urls
from .._writing import _provenance, _read_back
from . import _census_input, _cutoffs
from ._census_copy import digest_of
from .._reading._datasets import expanded_paths
from .._errors import BadInput, JobFailed

if TYPE_CHECKING:
    import pandas
    import xarray


def _command() -> str:
    """The blockwork command that was installed with this package, wherever PATH points."""
    files = importlib.metadata.files("blockwork") or []
    return next(str(file.locate()) for file in files if file.parts[-2:] == ("bin", "blockwork"))


# `ignore_dates` is off because dates show a missing or misplaced file; see JoinOptions in io/series.hpp and
# journal/joining-files.md.
@_pool.travels
def census(files: "str | os.PathLike | Iterable[str | os.PathLike] | xarray.Dataset" = (), *,
           u: str | None = None, v: str | None = None, blocks: Sequence[int] | None = None,
           output: str | os.PathLike | None = None, ignore_dates: bool = False, rereadable: Any = None,
           **options: Any) -> "pandas.DataFrame":
    """Lists every eddy core in an ocean's currents, and links them into tracks.

    Args:
        files: NetCDF files or Zarr stores in order of time, and a model's grid file; a pattern; or an
            `xarray.Dataset`. One that was only opened is read from its files. One that was sliced
            or computed is first copied, a slice at a time, to a temporary file (under $TMPDIR).
        u, v: the names of the velocities along x and y, if they are not the usual ones.
        blocks: how many along time, depth, y and x; chosen if left out.
        output: a .csv, .parquet, .nc or .zarr file in which to keep the catalog as well.
        ignore_dates: take the snapshots as given, although their dates fall or repeat, or those of u
            and v differ.
        rereadable: the files or folders that tasks of Dask, as from `dask.delayed`, read for a Dataset.
            They must not change while it is copied. A variable of up to 256 MB needs none.
        options: any other option of `blockwork census`, such as `smooth=8`, `ssh="adt"`,
            `mask="tmask"`, `labels="labels.zarr"`, `map="map.png"`, `measure=["thetao", "so"]`,
            `links="links.csv"`, `gap=2` or `machines=3`. Run options on a script's command line take precedence.
            With a list for `sigma` or `threshold`, each path needs `{sigma}` or `{threshold}` in it.
            `select={"time": ("2019-02", "2019-06"), "y": (-50, -30)}` reads only those ranges.
            `append=True` extends `output`, the labels and the links by the files' new snapshots.

    Returns:
        The catalog, a row for each eddy (docs/spec/census.md). Its `attrs` hold the outcome. Where
        the input has a calendar, `date` holds timestamps, or text if pandas has no such dates.
        A list for `sigma` or `threshold` gives the catalogs one after another, and a column of that name.
        Under `blockwork node`, it returns on one machine and the script ends here on the others.

    Example:
        >>> catalog = census(["run_U.nc", "run_V.nc", "mesh_mask.nc"], smooth=4)  # doctest: +SKIP
    """
    options |= dict(u=u, v=v, blocks=blocks, ignore_dates=bool(ignore_dates))
    files = files if hasattr(files, "dims") or isinstance(files, (str, os.PathLike)) else list(files)
    _check_arguments(files, options)
    if isinstance(options.get("measure"), str):
        options["measure"] = [options["measure"]]
    if isinstance(options.get("select"), Mapping):
        options["select"] = ",".join(f"{axis}={_range_text(ends)}" for axis, ends in options["select"].items()) or None
    options |= _cutoffs.listed(options)
    output = output and os.path.expanduser(output)

    def identity() -> str:
        paths = _identity.input_files(_paths_of(files, options, rereadable, is_node=True,
                                                cleanup=contextlib.ExitStack()))
        stamps = [_engine.stamps_of(list(filter(os.path.exists, paths))),
                  [_engine.Dataset([url]).rereadable().stamps() for url in filter(_identity.is_url, paths)]]
        return repr((_identity.hash_of_code(), _options.as_words(dict(options, output=output)), paths, stamps))

    written = _cutoffs.paths(options, options.get("labels"), options.get("links"), output)
    return _node.run_command_as_job(identity, written, lambda: _catalog(files, output, options, rereadable))


def _range_text(ends: Any) -> str:
    if isinstance(ends, slice) and ends.step is None:
        ends = ends.start, ends.stop
    return ":".join("" if end is None else str(end) for end in ends) if isinstance(ends, (tuple, list)) else str(ends)


def _check_arguments(files: Any, options: dict[str, Any]) -> None:
    """The library's other calls take DataArrays and the names of dimensions, so those are the likely mistakes."""
    if isinstance(files, list) and any(hasattr(one, "dims") for one in files):
        raise BadInput("the census takes a list of paths, or one Dataset: join them with xr.merge, or give the paths")
    if arrays := [name for name, value in options.items() if hasattr(value, "dims") and np.ndim(value) > 0]:
        raise BadInput(f"`{arrays[0]}` is the name of a variable, and not the variable, as in "
                       'census(dataset, u="ugos", v="vgos")')
    if isinstance(options["blocks"], Mapping):
        raise BadInput("the census's `blocks` are four counts, along time, depth, y and x, as in (8, 1, 2, 2)")


def _catalog(files: Any, output: str | os.PathLike | None, options: dict[str, Any],
             rereadable: Any) -> "pandas.DataFrame | None":
    """None if another machine has it."""
    if output and Path(output).suffix == ".parquet" and importlib.util.find_spec("pyarrow") is None:
        raise BadInput("a Parquet catalog is read back with pyarrow: pip install pyarrow")
    command_line, shared_name = _options.from_command_line(), _node.shared_name()
    with contextlib.ExitStack() as cleanup:
        paths = [*map(_identity.absolute, _paths_of(files, options, rereadable, shared_name is not None, cleanup))]
        run_options = _options.run_options({name: options.get(name) for name in ("dir", "share_with")})
        if not (output or shared_name or run_options.dir or run_options.command):  # nothing could be resumed
            scratch = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="blockwork-census-"))
            run_options = _options.run_options({"dir": Path(scratch, "job")})
        catalog, outcome = output or "", {}

        def run(handover: bytes, job_dir: bytes, held_dir: Callable[[], str], advice: Callable[[], bytes]) -> None:
            nonlocal catalog
            catalog = output or _scratch_catalog(shared_name, Path(os.fsdecode(job_dir)), _cutoffs.marks(options))
            words = [*paths, *_options.as_words(dict(options, output=catalog, json=True)), *command_line.given]
            if not output and shared_name is None:  # a colleague may put his own directory in its place
                cleanup.callback(os.close, held := os.open(held_dir(), os.O_PATH))
                catalog = f"/proc/self/fd/{held}/{os.path.basename(catalog)}"
            if not is_copy:
                return outcome.update(_run(words, os.fsdecode(handover), advice, prints=command_line.json))
            told = json.loads(handover)
            earlier = _EarlierCensus(held_dir(), paths, identity,
                                     _cutoffs.paths(options, catalog, *map(options.get, ("labels", "links", "map"))))
            if told["place"]["resumed"] and not told["place"]["from_start"] and (saved := earlier.outcome()):
                if command_line.json:
                    print(json.dumps(saved), flush=True)
                return outcome.update(saved)
            if told["place"]["resumed"]:  # the copy is another file in each run
                told["place"] |= dict(from_start=True, may_differ=True)
            outcome.update(_run(words, json.dumps(told), advice, prints=command_line.json))
            earlier.replace(outcome)

        is_copy = "copy_of" in options
        identity = repr(([] if is_copy else paths, _options.as_words(dict(options, output=output))))
        _engine.run_command_job(run_options, identity, run)
        if "delivered_by" in outcome:
            return None
        for path in _cutoffs.paths(options, options.get("map")):
            _engine.note_written_by_job(os.fsencode(path))
        tables = []
        for path, summary in zip(_cutoffs.paths(options, catalog), outcome.pop("summary").split(","), strict=True):
            if output is None and shared_name:
                cleanup.callback(Path(path).unlink, missing_ok=True)
            with _read_back.as_published(path, bytes.fromhex(summary)) as held:
                read = {".csv": _read_csv, ".parquet": _read_parquet}.get(Path(held).suffix, _read_variables)
                tables.append(read(held))
    table = _cutoffs.joined(options, tables)
    if "date" in table:
        with contextlib.suppress(ValueError):  # such as the 30th of February
            dates = table["date"]
            table["date"] = dates.to_numpy(None if dates.dtype.kind == "M" else str).astype("datetime64[s]")
    table.attrs.update({name: value for name, value in outcome.items() if name != "catalog"})
    return table


class _EarlierCensus:
    """A finished census of a copy. To run it again would replace the outputs that the script's later jobs have read."""

    def __init__(self, job_dir: str, copies: list[str], options: str, outputs: list[Any]) -> None:
        self._file = Path(job_dir, ".blockwork-census.json")
        self._outputs = [_identity.absolute(path) for path in outputs if path]
        self._identity = [_identity.hash_of_code(), options, *map(digest_of, copies)]

    def _state(self) -> str | None:
        if not all(map(os.path.exists, self._outputs)):  # as in a bucket
            return None
        return hashlib.sha256(ascii([self._identity, _engine.stamps_of(self._outputs)]).encode()).hexdigest()

    def outcome(self) -> dict[str, Any] | None:
        """None unless it had the same cells, options and code, and its outputs are as it left them."""
        with contextlib.suppress(OSError, ValueError):
            state, outcome = json.loads(self._file.read_text())
            if state is not None and state == self._state():
                return outcome
        return None

    def replace(self, outcome: dict[str, Any]) -> None:
        with contextlib.suppress(OSError):  # a resume then runs it again
            self._file.unlink(missing_ok=True)
            with open(self._file, "x") as file:
                json.dump([self._state(), outcome], file)


def _paths_of(files: Any, options: dict[str, Any], rereadable: Any, is_node: bool,
              cleanup: contextlib.ExitStack) -> list[str | os.PathLike]:
    if not hasattr(files, "data_vars"):
        if hasattr(files, "dims"):
            raise BadInput("the census takes a Dataset with u and v or a height, not one DataArray")
        return list(expanded_paths(files))

    def folder_for_copy() -> str:
        if is_node:
            raise BadInput("on separate machines, a Dataset must be just as it was opened, since each would "
                           "make a copy of its own; write it to a shared path first, and pass that")
        options["copy_of"] = list(dict.fromkeys(_provenance.input_paths([], [files])))  # no output may replace these
        return cleanup.enter_context(tempfile.TemporaryDirectory(prefix="blockwork-census-"))

    options["ignore_valid_range"] = True  # a Dataset keeps xarray's values, also where its files are read
    return list(_census_input.files_for(files, options, folder_for_copy, rereadable))


def _read_csv(path: str | os.PathLike) -> "pandas.DataFrame":
    import pandas

    return pandas.read_csv(path, keep_default_na=False, na_values=["nan", "-nan"],
                           dtype={"polarity": "category"})


def _read_parquet(path: str | os.PathLike) -> "pandas.DataFrame":
    import pandas

    return pandas.read_parquet(path, engine="pyarrow").astype({"polarity": "category"})


def _read_variables(path: str | os.PathLike) -> "pandas.DataFrame":
    """A .nc or .zarr catalog, with the columns of a .csv one."""
    import pandas

    with _read_back.open_dataset(os.fspath(path), decode_times=False, mask_and_scale=False) as catalog:
        table = pandas.DataFrame({name: column.values for name, column in catalog.variables.items()})
        flags = catalog["polarity"].attrs
        words = dict(zip(flags["flag_values"], flags["flag_meanings"].replace("undefined", "").split(" ")))
        table["polarity"] = table["polarity"].map(words).astype("category")
        if "time" in table:
            times, about = table.pop("time"), catalog["time"].attrs
            units, calendar = about.get("units", ""), about.get("calendar", "standard")
            dates = {time: _engine.format_date(float(time), units, calendar) for time in times.unique()}
            if all(dates.values()) and _engine.format_date(0., units, calendar):  # else its units name no dates
                table["date"] = times.map(dates)
    return table


def _scratch_catalog(shared_name: str | None, job_dir: Path, marks: str) -> Path:
    """In the job's directory it stays, since a resume of the script reads it again."""
    if shared_name is not None:  # the machines of a job must all be given the same arguments
        return Path(f".blockwork-census-{hashlib.sha256(shared_name.encode()).hexdigest()[:16]}{marks}.csv")
    return job_dir / f".blockwork-census{marks}.csv"


def _run(words: list[str], handover: str, advice: Callable[[], bytes], prints: bool) -> dict[str, Any]:
    environment = os.environ | {_node.HANDOVER_VARIABLE: handover, "BLOCKWORK_NOTE_SUMMARY": "1"}
    if in_notebook := _notebook.is_in_notebook():
        environment["BLOCKWORK_PROGRESS_AS_JSON"] = "1"
    said = ""
    with (_urls.environment_for(words) as keys,
          subprocess.Popen([_command(), "census", *words], env=environment | keys, text=True,
                           stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                           preexec_fn=_engine.die_with_parent) as job,
          _passing_on_signals(job, in_notebook) as received, _notebook.ProgressBar() as bar):
        assert job.stdout and job.stderr
        try:
            for line in job.stderr:
                if in_notebook and line.startswith("{"):
                    bar.show(**json.loads(line))
                else:
                    with contextlib.suppress(BrokenPipeError):  # Ctrl-C ends a `tee` too
                        print(said := line, end="", file=sys.stderr)
            printed = job.stdout.read()
        except BaseException:
            job.terminate()
            if in_notebook:  # where nothing can be resumed, so there is no point in waiting for it to save
                _stop_at_once(job)
            raise
    if job.returncode == 0:  # a writer that has stalled may have had to take its first answer back
        printed = printed.removesuffix("\n").rpartition("\n")[2] + "\n"
    if prints:
        print(printed, end="", flush=True)
    if job.returncode != 0:
        reason = said.strip().removeprefix("blockwork: ")
        if job.returncode < 0 and received and not in_notebook:  # it has no handler while it inspects its input
            reason = os.fsdecode(advice())
        elif job.returncode < 0:
            reason = f"the census was ended by a signal: {signal.strsignal(-job.returncode)}"
        raise (BadInput if job.returncode == 2 else JobFailed)(reason)
    outcome = json.loads(printed)
    if outcome["state"] == "left":
        if signal.SIGINT in received:
            raise JobFailed(os.fsdecode(advice()))
        sys.stdout.flush()
        os._exit(0)  # not even `except BaseException` may take the script past a job that is not done
    return outcome


def _stop_at_once(job: subprocess.Popen) -> None:
    """A second signal lets the census remove its temporary files and wait for its workers."""
    job.send_signal(signal.SIGINT)
    try:
        job.wait(1.5)
    except subprocess.TimeoutExpired:
        job.kill()
        job.wait()


@contextlib.contextmanager
def _passing_on_signals(job: subprocess.Popen, in_notebook: bool) -> Iterator[dict[int, float]]:
    """So that the census saves its work when the script is told to stop, as a `Job` does. Gives the signals so far."""
    received: dict[int, float] = {}
    may_echo = os.getppid() != 0 and os.getpgid(os.getppid()) == os.getpgrp()  # as `timeout` sends each signal twice

    def pass_on(number: int, frame: Any) -> None:
        if may_echo and number in received and time.monotonic() - received[number] < 1:
            return
        # Only SIGINT counts as a second request. The first may be a Ctrl-C that has also come as SIGTERM.
        job.send_signal(number if number in received else signal.SIGTERM)
        received[number] = time.monotonic()
        _engine.note_stop_request()

    numbers = [signal.SIGTERM] if in_notebook else [signal.SIGTERM, signal.SIGINT]
    is_main = threading.current_thread() is threading.main_thread()
    before = {number: signal.signal(number, pass_on) for number in numbers if is_main}
    try:
        yield received
    finally:
        for number, handler in before.items():
            signal.signal(number, signal.SIG_DFL if handler is None else handler)
