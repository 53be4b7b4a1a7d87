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
from .._fingerprint import _identity, _orders
from . import _notebook, _options

Function = TypeVar("Function", bound=Callable[..., Any])

PRELOADED = ("blockwork", "cloudpickle", "numpy", "pandas", "xarray", "dask.array", "netCDF4", "zarr")
_SERVER = "import sys; sys.path[:] = sys.argv[1:]; from blockwork._launching._server import serve; serve()"

_in_any_order: set[str] = set()  # the pools for which `connect` has been given that word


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
        _in_any_order.discard(self.dir)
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


def connect(dir: str | os.PathLike, any_order: bool = False) -> Pool:
    """Runs all later jobs of this process on a pool, as `pool=dir` does for one. `pool=False` keeps one here.

    The census and the library's calls are sent as their arguments. A function of your own is sent only
    with `self_contained`, since the machines do not see what this process has set inside a package.

    Args:
        dir: the directory that `blockwork pool --dir` was given.
        any_order: your word that no answer depends on the order of a set, or on `hash` of a string. Your own code
            needs that, unless Python was started with PYTHONHASHSEED, which the machines then take over.

    Returns:
        The pool. Raises BadInput if none is running there.

    Example:
        >>> pool = connect("~/pool")  # doctest: +SKIP
    """
    if any_order not in (True, False):
        raise BadInput(f"`any_order` must be True or False, and not {any_order!r}")
    path = _identity.absolute(dir)
    _engine.size_of_pool(path)
    (_in_any_order.add if any_order else _in_any_order.discard)(path)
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


def _allows_any_order(pool: str) -> bool:
    return _identity.absolute(pool) in _in_any_order or _orders.is_any_order_allowed()


def _refuse_without_words(code: Any, job: Any, is_self_contained: bool, is_any_order: bool) -> None:
    needs = []
    if not is_self_contained:
        needs.append("a pool's machines do not see what this process has set in a package or in its environment. If "
                     "the job takes nothing from there, say so with "
                     + ("self_contained=True" if job is None else "job.self_contained()"))
    if not is_any_order and not _orders.can_pass_seed_on():
        needs.append("a set of strings has another order on a pool's machines. Start Python with PYTHONHASHSEED=0, "
                     "which they take over. Or, if no answer depends on such an order, say so with "
                     "bw.connect(..., any_order=True)")
    if needs:
        raise BadInput(f"`{code.__name__}` is your own code, and {'. Also, '.join(needs)}")


def _payload(task: Any, job: Any, is_self_contained: bool, is_any_order: bool) -> tuple[bytes, Any]:
    """Also returns the generators that the job may draw from."""
    from ._freezing import Fingerprint, FreezerOfCalls, refuse_other_orders  # cloudpickle is imported only when needed

    freezer = _with_task(FreezerOfCalls(job), task)
    if freezer.code:
        _refuse_without_words(freezer.code[0], job, is_self_contained, is_any_order)
    if compares_orders := bool(freezer.code) and not is_any_order:
        refuse_other_orders(map(_orders.words_for, freezer.sets.reordered))
    steps = job and (job._calls, job._identity)
    freezer.dump(fingerprint := Fingerprint(freezer, job._left_out if job else (), steps, compares_orders))
    head = " ".join(sys.modules.keys() & PRELOADED).encode() + b"\n" + pickle.dumps((
        _search_path(), os.getcwd(), sys.argv if _options._is_script() else [""],
        time.time() - _identity.age_of_process_seconds(), freezer.for_thawer(fingerprint.imports)))
    (checksum := hashlib.sha256(head)).update(body := freezer.file.getbuffer())
    return b"".join([head, body, checksum.digest()]), fingerprint.generators


def send(options: Any, task: Callable[[Callable[[Any], None]], Any], is_self_contained: bool, job: Any = None) -> Any:
    """Calls `task(check)` on every machine, and returns what it did on the one that ran it to its end.

    Before it runs a job, the task calls `check` with the description of the steps of `job`, or with None.
    """
    payload, generators = _payload(task, job, is_self_contained, _allows_any_order(options.pool))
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
