"""The interpreter that a machine of a pool keeps warm. src/session/fork_server.hpp describes what it is sent.

It loads only installed packages, and runs each job in a child. So no job sees what an earlier one has imported or set.
"""

import atexit
import contextlib
import functools
import gc
import hashlib
import importlib
import io
import os
import pickle
import socket
import struct
import sys
import traceback
from pathlib import Path
from typing import Any, NoReturn

from .. import _engine
from .._errors import BadInput, JobFailed
from .._fingerprint import _code, _identity
from .._workers._refusals import raise_if_refused
from . import _freezing, _node, _pool, _pool_jobs  # noqa: F401, since most jobs need the last


@functools.cache
def _warm_up(name: str) -> None:
    with contextlib.suppress(ImportError):
        module = importlib.import_module(name)
        _code.version_of(name)
        if name == "xarray":
            module.DataArray([0.])  # which imports Dask
    gc.freeze()  # or each child's first collection would copy all of these pages


def _load_what_client_has(payload: bytes) -> None:
    """No more, since each package makes every fork slower. If the payload cannot be read, the child says so."""
    with contextlib.suppress(OSError), open(payload, "rb") as file:
        loaded = file.readline(1000).split()
        for name in _pool.PRELOADED:
            if name.encode() in loaded:
                _warm_up(name)


def _run(payload: Path) -> Any:
    contents = payload.read_bytes()
    if hashlib.sha256(memoryview(contents)[:-32]).digest() != contents[-32:]:
        raise JobFailed(f"{payload.resolve()} is damaged; submit the job again")
    (file := io.BytesIO(contents)).readline()
    sys.path[:], directory, sys.argv, _identity.start_of_client, for_thawer = pickle.load(file)
    importlib.invalidate_caches()
    try:
        os.chdir(directory)
    except OSError as error:
        raise BadInput(f"the pool's machines cannot enter your working directory: {error}") from None
    unpickler = _freezing.Thawer(file, *for_thawer)
    task, fingerprint = _freezing.thaw(unpickler), _freezing.thaw(unpickler)
    del contents, file, unpickler
    value = task(fingerprint.check)
    raise_if_refused()
    if _identity.downloads and hasattr(value, "load"):  # Those end with this process.
        value = value.load()
    return value, fingerprint.generators.states()


def _frozen_error(error: BaseException) -> bytes:
    if not isinstance(error, (BadInput, JobFailed)):
        error.add_note("On the pool:\n" + "".join(traceback.format_tb(error.__traceback__)).rstrip())
    with contextlib.suppress(Exception):  # not every exception can be made again from its `args`
        if isinstance(pickle.loads(frozen := _freezing.frozen(error)), Exception):
            return frozen
    return _freezing.frozen(JobFailed("".join(traceback.format_exception_only(type(error), error)).rstrip()))


def _become_job(packet: bytes) -> int:
    """Returns the exit status."""
    handover, out, err, payload, result, object_server, umask = map(os.fsdecode, packet.split(b"\0"))
    os.environ[_node.HANDOVER_VARIABLE] = handover
    os.environ["BLOCKWORK_S3_OF_CLIENT"] = object_server
    os.umask(int(umask))
    for stream, path in enumerate([os.devnull, out, err]):
        os.dup2(file := os.open(path, os.O_RDWR | os.O_CREAT | os.O_APPEND, 0o600), stream)
        os.close(file)
    try:
        status, frozen = 0, _freezing.frozen(_run(Path(payload)))
    except BaseException as error:
        status, frozen = 2 if isinstance(error, BadInput) else 1, _frozen_error(error)
        Path(err).with_suffix(".why").write_text(str(error).partition("\n")[0], errors="backslashreplace")
    (draft := Path(f"{result}.draft")).write_bytes(frozen)
    draft.rename(result)
    atexit._run_exitfuncs()
    return status


def _end(status: int, agent: socket.socket) -> NoReturn:
    """The client need not wait while this process is taken down, which takes as long as a small job."""
    try:
        with contextlib.suppress(Exception):
            sys.stdout.flush()
            sys.stderr.flush()
        _engine.end_program(status)
        os.closerange(1, 3)  # NFS shows another host only what was written before that.
        agent.send(struct.pack("i", status))
    finally:
        os._exit(status)


def _fork_for(packet: bytes, agent: socket.socket) -> int:
    server = os.getpid()
    if child := os.fork():
        return child
    status = 1
    try:
        _engine.die_with_parent()
        status = _become_job(packet) if os.getppid() == server else 1
    except BaseException:
        traceback.print_exc()
    finally:
        _end(status, agent)


def serve() -> None:
    agent, child = socket.socket(fileno=os.dup(0)), 0
    while packet := agent.recv(1 << 17):
        if child:
            os.waitpid(child, 0)
        _load_what_client_has(packet.split(b"\0")[3])
        child = _fork_for(packet, agent)
        agent.send(struct.pack("i", -child))
        ended = os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)
        assert ended is not None
        agent.send(struct.pack("i", ended.si_status + (0 if ended.si_code == os.CLD_EXITED else 128)))
