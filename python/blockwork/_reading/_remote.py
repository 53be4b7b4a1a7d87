"""Arrays that are neither in memory nor in a local file, such as those on S3, OPeNDAP or Icechunk.

Their libraries work through connections, event loops and threads, which a fork does not have. So a worker
leaves every read of such an array to a `ReaderProcess` of its own.
"""

import contextlib
import dataclasses
import pickle
import sys
from collections.abc import Callable, Container, Iterable, Iterator
from typing import Any

from .. import _engine
from .._workers import _state
from . import _reader_process
from .._errors import BadInput, JobFailed, warn
from ._reference_stores import digest_of_references, is_of_references
from ._references import has_references, refuse_if_unsound
from ._stamps import GONE, Chunks, Version, header_of, is_other_header, place_of, without_secrets
from ._xarray import close_at_exit, path_of

_SELECTIONS_OF_ZARR = [f"{kind}_selection" for kind in ("basic", "block", "coordinate", "mask", "orthogonal")]

_redirected: list[Any] = []  # in a worker, the job's remote arrays


@dataclasses.dataclass
class _Place:
    name: str
    pickled: bytes  # what `stamp_of` takes
    is_watched_by_engine: bool
    listed_as: tuple[str, str] | None  # of a Zarr array that the engine has listed: its URL, and its keys' prefix
    etag: str = ""  # of a file that the engine watches
    stamp: str = ""  # by one request
    whole_stamp: str = ""
    chunks: Chunks | None = None  # of a Zarr array, as the job began

    def had(self, key: str, version: Version | None) -> bool:
        if self.listed_as:
            etag = _engine.listed_etag(self.listed_as[0], key.removeprefix(self.listed_as[1]))
            if etag is None or version is None:
                return etag is None and version is None
            return version != GONE and not _is_other(etag, version.stamp)
        listed = self.chunks.get(key)
        return listed.is_same(version) if listed and version else listed is version


def _is_other(etag: str, stamp: str) -> bool:
    """Whether a stamp has another ETag than the engine saw. A server may add to one for a compressed reply."""
    return ("'etag'" in stamp or "'e_tag'" in stamp) and etag.strip('"') not in stamp


def pickle_of(value: Any) -> bytes:
    """Cloudpickle, which comes with Dask, can also send a class that the script defines."""
    with contextlib.suppress(ImportError):
        import cloudpickle

        return cloudpickle.dumps(value)
    return pickle.dumps(value)


def _redirected_array(number: int) -> Any:
    return _redirected[number]


@contextlib.contextmanager
def _refusing(name: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        raise BadInput(f"each worker must open {name} afresh, but that fails ({error}). Open it read-only, by its "
                       "URL or through fsspec; or load it; or copy it to a local file") from None


class RemoteInput(contextlib.AbstractContextManager):
    """The remote ones among a job's arrays. Raises BadInput if a worker could not open one.

    The engine reads those whose URLs are in `watched`, and checks them for changes. They are only made safe, in
    case a callback reads one for itself.
    """

    def __init__(self, arrays: Iterable[Any], watched: Container[str], etag_of: Callable[[str], str]) -> None:
        self._etag_of = etag_of
        self._reader = _reader_process.ReaderProcess()
        self._places: dict[Any, _Place] = {}
        self._arrays: list[tuple[Any, bytes, _Place]] = []
        self._read_unseen: dict[Any, _Place] = {}
        for array in arrays:
            close_at_exit(array)
            if found := place_of(array):
                self._add(array, *found, is_watched=path_of(array) in watched)

    def _add(self, array: Any, name: str, where: Any, is_watched: bool) -> None:
        key = where if isinstance(where, (str, tuple)) else id(array)
        if (is_referenced := is_of_references(array)) and not is_watched:
            refuse_if_unsound(array)
        with _refusing(name := without_secrets(name)):
            is_listed = is_watched and where is array and not has_references(array)
            listed_as = (path_of(array), f"{array.path}/") if is_listed else None
            place = self._places.get(key) or _Place(name, pickle_of(where), is_watched, listed_as)
            if not is_watched:
                self._places[key] = place
            elif is_referenced:
                place.stamp = digest_of_references(array)
            elif listed_as is None:
                place.etag = self._etag_of(path_of(array) or "")
            # netCDF4's own variables have no pickle. Its library connects again, and their reads pass us by.
            if not type(array).__module__.startswith("netCDF4"):
                self._arrays.append((array, pickle_of(array), place))
            elif not is_watched:
                self._read_unseen[key] = place

    def __enter__(self) -> "RemoteInput":
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(self._reader.stop)
            unwatched_by_engine = [entry for entry in self._arrays if not entry[2].is_watched_by_engine]
            for entry in {type(entry[0]): entry for entry in unwatched_by_engine}.values():  # to refuse at once
                self._check_header(*entry)
            for place, stamp, whole in zip(self._places.values(), self._stamps(False), self._stamps(True)):
                place.stamp, (place.whole_stamp, place.chunks) = stamp[0], whole
            for entry in {id(entry[2]): entry for entry in unwatched_by_engine}.values():
                self._check_header(*entry)
            if unwatched := [place.name for place in self._places.values() if not place.whole_stamp]:
                warn(f"{unwatched[0]} cannot be watched for changes: make sure that nobody writes to it during the job")
            on_failure.pop_all()
        return self

    def _check_header(self, array: Any, pickled: bytes, place: _Place) -> None:
        """Workers open the new file, but would unpack it by the attributes of the one that the script opened."""
        with _refusing(place.name):
            then, now = header_of(array), self._reader.call(place.name, _reader_process.open_array, pickled)
        if is_other_header(then, now):
            raise BadInput(f"{place.name} was replaced after the script had opened it: open it again")

    def __exit__(self, *_: Any) -> None:
        self._reader.stop()

    @property
    def stamps(self) -> list[tuple[str, str, str]]:
        """For the fingerprint."""
        return sorted((place.name, place.stamp, place.whole_stamp) for place in self._places.values())

    @property
    def reader_bytes(self) -> int:
        """What each worker's reader will take, if it needs one. The script's own has opened the same arrays."""
        return self._reader.own_bytes() if self._places else 0

    @property
    def can_change_unseen(self) -> bool:
        """Whether a change can escape the check after each read, as one of a chunk that was read earlier does."""
        return bool(self._read_unseen) or any(place.whole_stamp not in ("", place.stamp)
                                              for place in self._places.values())

    def _stamps(self, with_chunks: bool, places: list[_Place] | None = None) -> list[tuple[str, Chunks | None]]:
        places = places or list(self._places.values())
        if not places:
            return []
        name = places[0].name + (" or another remote input" if len(places) > 1 else "")
        try:
            return self._reader.call(name, _reader_process.stamps, [place.pickled for place in places], with_chunks)
        except OSError as error:  # a store that cannot be reached is not bad input
            raise JobFailed(str(error)) from None

    def check_unchanged(self) -> None:
        """Call before an output is published, and before the result is used."""
        for place, (now, _) in zip(self._places.values(), self._stamps(True)):
            if place.whole_stamp not in ("", now):
                raise _changed(place)

    def _check_unseen_reads(self, only: str | None = None) -> None:
        """The file may be put back before a resume, so what was read from another must not be saved."""
        places = [place for url, place in self._read_unseen.items() if place.stamp and only in (None, url)]
        for place, (now, _) in zip(places, self._stamps(False, places) if places else ()):
            if now != place.stamp:
                raise _changed(place)

    def _check_before_reads_of_netcdf4(self) -> None:
        """Its variables cannot be changed, but each read begins with a call of this function."""
        def checking(*arguments: Any, **keywords: Any) -> Any:
            if (group := arguments[3] if len(arguments) > 3 else keywords.get("grp")) is not None:
                self._check_unseen_reads(only=group.filepath())
            return plain(*arguments, **keywords)

        module = sys.modules["netCDF4._netCDF4"]
        if plain := getattr(module, "_StartCountStride", None):  # tests/python/test_remote.py would notice
            module._StartCountStride = checking

    def start_worker(self) -> None:
        """Changes the class of the worker's copy of each array, so that all routes to its cells are covered."""
        self._reader = _reader_process.ReaderProcess()
        _state.check_before_saving(self._check_unseen_reads)
        if self._read_unseen:
            self._check_before_reads_of_netcdf4()
        for array, pickled, place in self._arrays:
            kind = type(array)
            selections = _SELECTIONS_OF_ZARR if kind.__module__.startswith("zarr") else []
            reads = [f"get_{one}" for one in selections] or ["__getitem__"]
            members = {method: self._read_by(method, pickled, place) for method in reads}
            members |= {f"set_{one}": _refuse_writing for one in selections}
            # A copy, or an array in a restored state, must not go back to reading for itself.
            members["__reduce_ex__"] = lambda _, protocol, number=len(_redirected): (_redirected_array, (number,))
            object.__setattr__(array, "__class__", type(kind)(kind.__name__, (kind,), members | {"__slots__": ()}))
            _redirected.append(array)

    def _read_by(self, method: str, pickled: bytes, place: _Place) -> Any:
        def read(_: Any, *arguments: Any, **keywords: Any) -> Any:
            if keywords.get("out") is not None:
                raise BadInput(f"{place.name} is remote, and cannot be read with `out`: use what the call returns")
            try:
                cells, seen = self._reader.call(place.name, _reader_process.read, pickled, place.pickled, place.stamp,
                                                place.chunks is not None or place.listed_as is not None,
                                                method, arguments, keywords)
            except _reader_process.Changed:
                raise _changed(place) from None
            if not all(place.had(key, version) for key, version in seen):
                raise _changed(place)
            if place.etag and _is_other(place.etag, self._stamps(False, [place])[0][0]):
                raise _changed(place)
            return cells

        return read


def _refuse_writing(*_: Any, **__: Any) -> None:
    raise BadInput("a callback cannot write to a remote array that the script has opened: use write_field")


def _changed(place: _Place) -> BadInput:
    return BadInput(f"{place.name} changed during the job: open it again, and start a new job")
