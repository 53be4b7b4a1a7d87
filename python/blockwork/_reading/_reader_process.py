"""A freshly started interpreter that reads remote arrays for the process which started it.

Unlike a fork, it has none of the script's connections, event loops or threads, so any library works in it.
It gets each array as a pickle, and so opens it afresh.
"""

import concurrent.futures
import contextlib
import functools
import os
import pickle
import socket
import subprocess
import sys
import threading
import warnings
from multiprocessing.connection import Connection
from typing import Any

from .. import _engine
from .._launching._node import HANDOVER_VARIABLE
from ._retries import repeated
from ._stamps import Chunks, Coordinate, Header, coordinates_beside, header_now, noting_chunks, stamp_of

# If a batch system's SIGTERM ended it, its worker would end too, and the job could not save first.
_START = ("import signal, sys; signal.signal(signal.SIGTERM, signal.SIG_IGN); "
          "signal.signal(signal.SIGUSR1, signal.SIG_IGN); sys.path[:] = sys.argv[2:]; "
          "from blockwork._reading._reader_process import serve; serve(int(sys.argv[1]))")


class Changed(Exception):
    """The place's stamp is not the one that the job began with."""


class ReaderProcess:
    """It starts with the first request, and ends when its connection does. Any thread may call."""

    def __init__(self) -> None:
        self._owner: int | None = None
        self._lock = threading.Lock()

    def _start(self) -> None:
        ours, theirs = socket.socketpair()
        with theirs:
            # In a session of its own, it does not get the Ctrl-C at which the workers go on to save their blocks.
            # With -P, no module in the working directory is imported before the path is set.
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-c", _START, str(theirs.fileno()), *map(str, sys.path)],
                stdin=subprocess.DEVNULL, pass_fds=[theirs.fileno()], start_new_session=True,
                env={name: value for name, value in os.environ.items() if name != HANDOVER_VARIABLE})
        self._connection, self._owner = Connection(ours.detach()), os.getpid()

    def call(self, name: str, function: Any, *arguments: Any) -> Any:
        """Runs a function of this module there. `name` is that of the input, for messages."""
        with self._lock:
            if self._owner != os.getpid():
                self._start()
            try:
                self._connection.send((function, arguments))
                self._await_reply()
                error, value = self._connection.recv()
            except BaseException as broken:
                self.stop()  # or the next request would get this one's reply
                if isinstance(broken, (EOFError, OSError)):
                    raise OSError(f"cannot read {name}: {str(broken) or 'the reading process died'}") from None
                raise
        if error is None:
            return value
        raise Changed if error == Changed.__name__ else OSError(f"cannot read {name}: {error}: {value}")

    def _await_reply(self) -> None:
        """A read may take any time while data arrives, which shows as processor time."""
        before = None
        while (used := self._processor_ticks()) != before:
            if _engine.wait_for_input(self._connection.poll):
                return
            before = used
        raise TimeoutError(_engine.describe_timeout())

    def _processor_ticks(self) -> list[bytes]:
        with open(f"/proc/{self._process.pid}/stat", "rb") as stat:
            return stat.read().rpartition(b")")[2].split()[11:13]

    def own_bytes(self) -> int:
        """The memory that it cannot share with another reader. It must be running."""
        with open(f"/proc/{self._process.pid}/statm", "rb") as statm:
            resident, shared = map(int, statm.read().split()[1:3])
        return (resident - shared) * os.sysconf("SC_PAGE_SIZE")

    def stop(self) -> None:
        if self._owner == os.getpid():
            self._owner = None
            self._process.kill()
            self._process.wait()
            self._connection.close()


_opened = functools.lru_cache(maxsize=128)(pickle.loads)


def open_array(array: bytes) -> Header | None:
    return header_now(_opened(array))


def coordinates(array: bytes, names: list[str]) -> dict[str, Coordinate]:
    return coordinates_beside(_opened(array), names)


def stamps(places: list[bytes], with_chunks: bool) -> list[tuple[str, Chunks | None]]:
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        return list(pool.map(lambda place: stamp_of(place, with_chunks), [_opened(place) for place in places]))


def read(array: bytes, place: bytes, stamp: str, has_chunks: bool, method: str, arguments: tuple,
         keywords: dict) -> tuple[Any, list]:
    """If the stamp is the same after a read, then the read saw the version that the job began with. That does not hold
    for chunks of Zarr, so their versions are returned with the cells."""
    try:
        with noting_chunks(_opened(array)) if has_chunks else contextlib.nullcontext([]) as seen:
            cells = getattr(_opened(array), method)(*arguments, **keywords)
        return cells.get_duck_array() if hasattr(cells, "get_duck_array") else cells, seen  # xarray's may still be lazy
    finally:  # a change also explains why a read failed
        if stamp and stamp_of(_opened(place))[0] != stamp:
            raise Changed


def serve(descriptor: int) -> None:
    warnings.simplefilter("ignore")  # whatever opening an array has to say, it has said in the script
    connection = Connection(descriptor)
    with contextlib.suppress(EOFError, OSError):
        while True:
            function, arguments = connection.recv()
            try:
                reply = None, repeated(functools.partial(function, *arguments))
            except Exception as error:
                reply = type(error).__name__, str(error)
            connection.send(reply)
    os._exit(0)  # libraries may wait for their threads at exit
