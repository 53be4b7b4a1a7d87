import importlib.metadata
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

from ._errors import BadInput, JobFailed
from ._options import as_words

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
            `synthetic=(4, 2, 256, 512)` or `machines=3`.

    Returns:
        The catalog, a row for each eddy (docs/spec/census.md). Its `attrs` hold the outcome.
    """
    import pandas

    if output is not None and Path(output).suffix != ".csv":
        raise BadInput(f"output must end in .csv, and {output} does not")
    paths = [files] if isinstance(files, (str, os.PathLike)) else list(files)
    with tempfile.TemporaryDirectory(prefix="blockwork-census-") as scratch:
        catalog = output or Path(scratch, "catalog.csv")
        if output is None:  # then there is nothing that a resume could write
            options.setdefault("dir", Path(scratch, "job"))
        words = as_words(dict(options, u=u, v=v, blocks=blocks, output=catalog, json=True))
        outcome = _run([*map(os.path.abspath, paths), *words])
        table = pandas.read_csv(catalog, keep_default_na=False, na_values=["nan", "-nan"],
                                dtype={"polarity": "category"})
    table.attrs.update({name: value for name, value in outcome.items() if name != "catalog"})
    return table


def _run(words: list[str]) -> dict[str, Any]:
    # A resume of the calling script is not a resume of this job.
    environment = {name: text for name, text in os.environ.items() if name != "BLOCKWORK_HANDOVER"}
    said = ""
    with subprocess.Popen([_command(), "census", *words], env=environment, text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as job:
        assert job.stdout and job.stderr
        try:
            for said in job.stderr:
                print(said, end="", file=sys.stderr)
            printed = job.stdout.read()
        except BaseException:
            job.terminate()
            raise
    if job.returncode != 0:
        reason = said.strip().removeprefix("blockwork: ")
        raise (BadInput if job.returncode == 2 else JobFailed)(reason)
    return json.loads(printed)
