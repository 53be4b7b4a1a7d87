"""The client's side of a pool: it sends a call to the machines, and returns or raises what that did there."""

import functools
import hashlib
import importlib.util
import os
import pickle
import sys
import time
from collections.abc import Callable, Mapping
from typing import Any, TypeVar

from .. import _engine
from .._errors import BadInput, JobFailed
from .._fingerprint import _identity
from .._fingerprint._orders import Orders, own_functions
from .._fingerprint._task_arguments import arguments_in
from . import _notebook, _options

Function = TypeVar("Function", bound=Callable[..., Any])

PRELOADED = ("blockwork", "cloudpickle", "numpy", "pandas", "xarray", "dask.array", "netCDF4", "zarr")
_SERVER = "import sys; sys.path[:] = sys.argv[1:]; from blockwork._launching._server import serve; serve()"


class Pool:
    """The machines that `connect` has chosen. In a `with` statement, it is closed at the end."""

    def __init__(self, dir: str) -> None:
        self.dir = dir

    @property
    def machines(self) -> int:
        """How many it has now. Raises BadInput if it has none."""
        return _engine.size_of_pool(self.dir)[0]

    def cancel(self, job: int | None = None) -> bool:
        """Cancels the calls that other threads of this process have sent, or else a job whose client has died.

        Args:
            job: the number of another client's job, as a waiting client is shown it. Only that one is then cancelled.

        Returns:
            Whether there was such a job.
        """
        return _engine.cancel_own_on_pool(self.dir) if job is None else _engine.cancel_on_pool(self.dir, job)

    def close(self) -> None:
        """Later jobs run on this host again. The pool itself goes on."""
        if _options.defaults.get("pool") == self.dir:
            del _options.defaults["pool"]

    def __enter__(self) -> "Pool":
        return self

    def __exit__(self, *details: Any) -> None:
        self.close()

    def __repr__(self) -> str:
        try:
            machines, workers = _engine.size_of_pool(self.dir)
        except BadInput:
            machines = workers = 0
        return f"<blockwork.Pool in {self.dir}: {machines} machines, {machines * workers} workers>"


def connect(dir: str | os.PathLike) -> Pool:
    """Runs all later jobs of this process on a pool, as `pool=dir` does for one. `pool=False` keeps one here.

    The census and the library's calls are sent as their arguments. A function of your own is sent only
    with `self_contained`, since the machines do not see what this process has set inside a package.

    Args:
        dir: the directory that `blockwork pool --dir` was given.

    Returns:
        The pool. Raises BadInput if none is running there.

    Example:
        >>> pool = connect("~/pool")  # doctest: +SKIP
    """
    path = _identity.absolute(dir)
    _engine.size_of_pool(path)
    _options.defaults["pool"] = path
    return Pool(path)


def _search_path() -> list[str]:
    return [os.path.abspath(folder) for folder in sys.path]


def _key_of_server() -> str:
    """A machine's interpreter serves for as long as nothing is installed beside what it has loaded."""
    specs = [importlib.util.find_spec(name.partition(".")[0]) for name in PRELOADED]
    folders = [os.path.dirname(spec.origin) for spec in specs if spec and spec.origin]
    return ascii([sys.executable, *((path, os.stat(path).st_mtime_ns)
                                    for folder in folders for path in (folder, os.path.dirname(folder)))])


def _with_task(freezer: Any, task: Any) -> Any:
    try:
        freezer.dump(task)
    except (TypeError, NotImplementedError, pickle.PicklingError) as error:
        raise BadInput(f"the job cannot be sent to a pool ({error}): make that object inside your function, or "
                       "run this job here, with pool=False") from None
    return freezer


def _payload(task: Any, job: Any, is_self_contained: bool) -> tuple[bytes, Any]:
    """Also returns the generators that the job may draw from."""
    from ._freezing import Fingerprint, FreezerOfCalls  # cloudpickle is imported only when it is needed

    left_out = job._left_out if job else ()
    orders = Orders(roots := [task, job and job._variables.callbacks], left_out)
    freezer = _with_task(FreezerOfCalls(job, orders), task)
    if functions := own_functions(freezer.code):
        first, orders = orders, Orders(roots := [*roots, *functions, *arguments_in(freezer.layers)], left_out)
        if orders.digests(repr) != first.digests(repr):
            freezer = _with_task(FreezerOfCalls(job, orders), task)
    if freezer.code and not is_self_contained:
        raise BadInput(f"`{freezer.code[0].__name__}` is your own code, and a pool's machines do not see what this "
                       "process has set in a package or in its environment. If the job takes nothing from there, say "
                       f"so with {'self_contained=True' if job is None else 'job.self_contained()'}")
    steps = job and (job._calls, job._identity)
    freezer.dump(fingerprint := Fingerprint(freezer, left_out, steps, roots, orders))
    head = " ".join(sys.modules.keys() & PRELOADED).encode() + b"\n" + pickle.dumps((
        _search_path(), os.getcwd(), sys.argv if _options._is_script() else [""],
        time.time() - _identity.age_of_process_seconds(), freezer.for_thawer(fingerprint.imports)))
    (checksum := hashlib.sha256(head)).update(body := freezer.file.getbuffer())
    return b"".join([head, body, checksum.digest()]), fingerprint.generators


def send(options: Any, task: Callable[[Callable[[Any], None]], Any], is_self_contained: bool, job: Any = None) -> Any:
    """Calls `task(check)` on every machine, and returns what it did on the one that ran it to its end.

    Before it runs a job, the task calls `check` with the description of the steps of `job`, or with None.
    """
    payload, generators = _payload(task, job, is_self_contained)
    server = [sys.executable, "-c", _SERVER, *_search_path()]
    with _notebook.ProgressBar() as bar:
        status, out, err, result = _engine.run_on_pool(options, server, _key_of_server(), payload,
                                                       bar.show if _notebook.is_in_notebook() else None)
        said = err.decode(errors="backslashreplace")
        print(out.decode(errors="backslashreplace"), end="", flush=True)
        if not result or (status != 0 and not isinstance(pickle.loads(result), Exception)):
            reason = said.strip().removeprefix("blockwork: ") or "the job has ended without a result"
            raise (BadInput if status == 2 else JobFailed)(reason)
        print(said, end="", file=sys.stderr)
        if status != 0:
            raise pickle.loads(result)
    value, states = pickle.loads(result)
    generators.restore(states)
    return value


def _call(function: Callable, arguments: tuple, keywords: Mapping[str, Any], check: Callable[[Any], None]) -> Any:
    check(None)
    return function(*arguments, **keywords)


def travels(function: Function) -> Function:
    """For a public function that runs jobs, and takes run options. With a pool, the whole call is made there."""
    @functools.wraps(function)
    def call(*arguments: Any, **keywords: Any) -> Any:
        options = _options.of_pool(keywords)
        if options is None:
            return function(*arguments, **keywords)
        return send(options, functools.partial(_call, call, arguments, keywords), bool(keywords.get("self_contained")))

    return call  # type: ignore[return-value]
