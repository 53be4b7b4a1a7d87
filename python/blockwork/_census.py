import contextlib
import hashlib
import importlib.metadata
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

from . import _engine, _node, _options
from ._errors import BadInput, JobFailed

if TYPE_CHECKING:
    import pandas


def _command() -> str:
    """The blockwork command that was installed with this package, wherever PATH points."""
    files = importlib.metadata.files("blockwork") or []
    return next(str(file.locate()) for file in files if file.parts[-2:] == ("bin", "blockwork"))


def census(files: str | os.PathLike | Iterable[str | os.PathLike] = (), *, u: str = "u",
           v: str = "v", blocks: Sequence[int] | None = None,
           output: str | os.PathLike | None = None, **options: Any) -> "pandas.DataFrame":
    """Lists every eddy core in NetCDF files of currents, and links them into tracks.

    Args:
        files: joined along time, in this order.
        u, v: the names of the velocities along x and y.
        blocks: how many along time, depth, y and x; chosen if left out.
        output: a .csv file in which to keep the catalog as well.
        options: any other option of `blockwork census`, such as `smooth=8`, `min_cells=10`,
            `synthetic=(4, 2, 256, 512)` or `machines=3`. Run options on a script's command line
            take precedence.

    Returns:
        The catalog, a row for each eddy (docs/spec/census.md). Its `attrs` hold the outcome.
        Under `blockwork node`, it returns on one machine and the script ends here on the others.
    """
    import pandas

    if output is not None and Path(output).suffix != ".csv":
        raise BadInput(f"output must end in .csv, and {output} does not")
    paths = [files] if isinstance(files, (str, os.PathLike)) else list(files)
    command_line, shared_name = _options.from_command_line(), _node.claim()
    with contextlib.ExitStack() as cleanup:
        catalog = output or _scratch_catalog(shared_name, options, cleanup)
        words = _options.as_words(dict(options, u=u, v=v, blocks=blocks, output=catalog, json=True))
        outcome = _run([*map(os.path.abspath, paths), *words, *command_line.given],
                       is_node=shared_name is not None, prints=command_line.json)
        if "delivered_by" in outcome:  # what follows is for the one machine that has the catalog
            sys.exit(0)
        if output is None:
            cleanup.callback(Path(catalog).unlink, missing_ok=True)
        table = pandas.read_csv(catalog, keep_default_na=False, na_values=["nan", "-nan"],
                                dtype={"polarity": "category"})
    table.attrs.update({name: value for name, value in outcome.items() if name != "catalog"})
    return table


def _scratch_catalog(shared_name: str | None, options: dict[str, Any],
                     cleanup: contextlib.ExitStack) -> Path:
    if shared_name is not None:  # the machines of a job must all be given the same arguments
        return Path(f".blockwork-census-{hashlib.sha256(shared_name.encode()).hexdigest()[:16]}.csv")
    scratch = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="blockwork-census-"))
    options.setdefault("dir", Path(scratch, "job"))  # there is nothing that a resume could write
    return Path(scratch, "catalog.csv")


def _run(words: list[str], is_node: bool, prints: bool) -> dict[str, Any]:
    environment = dict(os.environ)
    if not is_node:  # a resume of the calling script is not a resume of this job
        environment.pop(_node.HANDOVER_VARIABLE, None)
    said = ""
    with (subprocess.Popen([_command(), "census", *words], env=environment, text=True,
                           stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                           preexec_fn=_engine.die_with_parent) as job,
          _passing_on_sigterm(job)):
        assert job.stdout and job.stderr
        try:
            for said in job.stderr:
                print(said, end="", file=sys.stderr)
            printed = job.stdout.read()
        except BaseException:
            job.terminate()
            raise
    if prints:
        print(printed, end="", flush=True)
    if job.returncode != 0:
        reason = said.strip().removeprefix("blockwork: ")
        raise (BadInput if job.returncode == 2 else JobFailed)(reason)
    return json.loads(printed)


@contextlib.contextmanager
def _passing_on_sigterm(job: subprocess.Popen) -> Iterator[None]:
    """So that the census saves its work when the script is told to stop, as a `Job` does."""
    if threading.current_thread() is not threading.main_thread():
        yield
        return
    before = signal.signal(signal.SIGTERM, lambda number, frame: job.terminate())
    try:
        yield
    finally:
        signal.signal(signal.SIGTERM, before or signal.SIG_DFL)
