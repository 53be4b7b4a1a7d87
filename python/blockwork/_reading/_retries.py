"""Repeats a request of fsspec or urllib that has met a passing fault, for as long as the engine would its own."""

import asyncio
import gc
import time
from collections.abc import Awaitable, Callable
from typing import Any

from .. import _engine


def _is_passing(error: BaseException | None) -> bool:
    """fsspec raises FileNotFoundError from any failure to ask about a file. S3's libraries repeat by themselves."""
    while error is not None and not isinstance(error, GivenUp):
        status = getattr(error, "status", None)
        if isinstance(status, int):
            return status >= 500 or status == 429
        kinds = {kind.__name__ for kind in type(error).__mro__}
        if kinds & {"ConnectionError", "TimeoutError", "ClientConnectionError", "ClientPayloadError"}:
            return not kinds & {"ClientSSLError", "ServerFingerprintMismatch"}
        error = error.__cause__ or error.__context__
    return False


class GivenUp(OSError):
    """Unlike a FileNotFoundError, it is not taken for an absent chunk."""


def _pauses_seconds() -> list[float]:
    """They add up to the timeout for input."""
    pauses: list[float] = []
    _engine.wait_for_input(lambda seconds: bool(pauses.append(seconds)))
    return pauses


def _next_pause(error: Exception, pauses: list[float]) -> float:
    if not _is_passing(error):
        raise error
    if not pauses:  # the error's text may hold a signature
        raise GivenUp(f"{_engine.describe_timeout()} ({type(error.__cause__ or error).__name__})") from None
    return pauses.pop()


def pause_after_failure(seconds: float) -> None:
    """Call it once the error has been let go.

    The attempt may have left objects of HDF5 as garbage. If fsspec's thread collected those, it would wait for h5py's
    lock, which the next attempt holds while it waits for that thread.
    """
    time.sleep(seconds)  # first, since that thread may still hold the error
    gc.collect()


def repeated(ask: Callable[[], Any]) -> Any:
    pauses = _pauses_seconds()
    while True:
        try:
            return ask()
        except Exception as error:
            pause = _next_pause(error, pauses)
        pause_after_failure(pause)


async def repeated_async(ask: Callable[[], Awaitable]) -> Any:
    pauses = _pauses_seconds()
    while True:
        try:
            return await ask()
        except Exception as error:
            await asyncio.sleep(_next_pause(error, pauses))
