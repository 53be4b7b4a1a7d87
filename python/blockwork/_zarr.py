"""Writes fields of a job to a Zarr store.

Zarr's chunks are all of one size and blocks need not be, so each chunk gets one writer, to which an
exchange brings the cells that it lacks. Chunks go, whole and by rename, to a folder of drafts that
is no Zarr store. Only when the job is complete are they given metadata and the name asked for.
"""

import hashlib
import itertools
import math
import os
import shutil
import uuid
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np

from . import _fields
from ._block import Block, Outbox, finder_of
from ._errors import BadInput, JobFailed
from ._grid import Slices

try:
    import numcodecs
    import xarray
    import zarr
    import zarr.codecs
except ImportError as error:
    raise BadInput(f'write_zarr needs {error.name}: pip install ".[xarray]"') from error

if TYPE_CHECKING:
    from ._job import Job, Result

_MARK = "blockwork_job"  # the attribute by which a store is known to be ours, and whose
_ZSTD_LEVEL = 1


def _overlap(a: Slices, b: Slices) -> Slices:
    return tuple(slice(max(p.start, q.start), min(p.stop, q.stop)) for p, q in zip(a, b))


def _within(inner: Slices, outer: Slices) -> Slices:
    return tuple(slice(p.start - q.start, p.stop - q.start) for p, q in zip(inner, outer))


def _sync(path: Path) -> None:
    fd = os.open(path, os.O_RDONLY)
    try:
        os.fsync(fd)
    finally:
        os.close(fd)


def _sync_tree(root: Path) -> None:
    """A chunk has a second link among the drafts, where it was synced."""
    for path in [*root.rglob("*"), root]:
        if path.is_dir() or path.stat().st_nlink == 1:
            _sync(path)


def _write_by_rename(path: Path, contents: bytes) -> None:
    """On disk before it returns, since a commit may follow and the writer never run again."""
    path.parent.mkdir(parents=True, exist_ok=True)
    draft = path.with_name(f".{uuid.uuid4().hex}")
    draft.write_bytes(contents)
    _sync(draft)
    draft.replace(path)
    _sync(path.parent)


def _same_layout(earlier: tuple, later: tuple) -> tuple:
    if earlier != later:
        raise ValueError(f"blocks disagree about the dtypes or axes to write: {earlier} and {later}")
    return earlier


class ZarrOutput:
    def __init__(self, job: "Job", path: str | os.PathLike, like: Any,
                 fields: Mapping[str, _fields.Field]) -> None:
        self._grid = grid = job.grid
        self.path = Path(path).absolute()
        self._like = like
        self._fields = {name: finder_of(field, grid) for name, field in fields.items()}
        if not fields:
            raise BadInput("name a field to write, as in write_zarr(path, heat='heat')")
        if like is not None and not (like.ndim == len(grid.cells) and grid._dimensions.spans(like)):
            raise BadInput(f"`like` has shape {like.shape}, but the grid {grid.cells}")
        for name in fields:
            if like is not None and name in like.coords:
                raise BadInput(f"{name} is a coordinate of `like`: give the field another name")
        # The block at each position writes the chunk at the same one. The last few may have none.
        self._chunk = tuple(math.ceil(c / b) for c, b in zip(grid.cells, grid.blocks))
        job.exchange(grid.links(self._other_writers), self._send, self._write)
        self._layout = job.merge(self._layout_of, _same_layout)

    def prepare(self, identity: str) -> None:
        """The folder of drafts is named for the code and the input, so that a resume finds it."""
        self._job = hashlib.sha256(identity.encode()).hexdigest()[:16]
        self._drafts = self.path.with_name(f"{self.path.name}.partial-{self._job}")
        if not os.access(self.path.parent, os.W_OK):
            raise BadInput(f"cannot write in {self.path.parent}")
        self._job_of_existing_store()

    def publish(self, result: "Result") -> None:
        """Does nothing if a finished job was resumed, or another machine gets there first."""
        try:
            if not self._is_published():
                self._make_store(*result.get(self._layout))
        except (OSError, JobFailed):
            if not self._is_published():
                raise

    def _is_published(self) -> bool:
        return not self._drafts.exists() and self._job_of_existing_store() == self._job

    def _make_store(self, types: dict[str, str], dimensions: list) -> None:
        store = self.path.with_name(f"{self._drafts.name}-{uuid.uuid4().hex[:8]}")
        try:
            self._describe(store, types, dimensions)
            self._link_chunks(store)
            zarr.open_group(store).attrs[_MARK] = self._job
            _sync_tree(store)
            if self._job_of_existing_store() is not None:
                self.path.rename(self._drafts / f"replaced-{uuid.uuid4().hex}")
            store.rename(self.path)
        finally:
            shutil.rmtree(store, ignore_errors=True)
        _sync(self.path.parent)
        self._drafts.rename(store)  # at once, so that nobody finds half of the drafts
        shutil.rmtree(store, ignore_errors=True)

    def _job_of_existing_store(self) -> str | None:
        if not self.path.exists():
            return None
        try:
            return str(zarr.open_group(self.path, mode="r").attrs[_MARK])
        except (KeyError, OSError, ValueError):
            raise BadInput(f"{self.path} exists and is not an earlier job's output; remove it, "
                           "or choose another path") from None

    def _chunks_under(self, bounds: Slices) -> Iterator[tuple[int, ...]]:
        return itertools.product(*(range(along.start // size, (along.stop - 1) // size + 1)
                                   for along, size in zip(bounds, self._chunk)))

    def _bounds_of_chunk(self, position: tuple[int, ...]) -> Slices:
        return tuple(slice(i * size, (i + 1) * size) for i, size in zip(position, self._chunk))

    def _other_writers(self, block: int) -> set[int]:
        return set(map(self._grid.block_at, self._chunks_under(self._grid.bounds(block)))) - {block}

    def _own_cells(self, state: Any, block: Block) -> dict[str, np.ndarray]:
        arrays = {}
        for name, finder in self._fields.items():
            array = _fields.unmasked(finder(block._lent, state))
            if array.shape not in (block.shape, block.ghost_shape):
                raise ValueError(f"the field {name} has shape {array.shape}, but its block "
                                 f"{block.shape}, or {block.ghost_shape} with ghosts")
            if array.dtype.kind not in "biufc":
                raise ValueError(f"the field {name} holds {array.dtype}, not numbers")
            arrays[name] = array if array.shape == block.shape else array[block.interior]
        return arrays

    def _layout_of(self, state: Any, block: Block) -> tuple[dict[str, str], list]:
        """The types, and the dimensions, whose order the job may have learned only by reading."""
        types = {name: array.dtype.name for name, array in self._own_cells(state, block).items()}
        if self._like is None:
            return types, [f"axis_{axis}" for axis in range(len(self._grid.cells))]
        return types, [self._like.dims[axis] for axis in self._grid._dimensions.match(self._like)]

    def _piece(self, arrays: dict, block: Block, writer: int) -> tuple[Slices, dict]:
        """The cells of `block` that lie in a writer's chunk, and where in it."""
        chunk = self._bounds_of_chunk(self._grid.position(writer))
        common = _overlap(chunk, block.bounds)
        cells = {name: array[_within(common, block.bounds)] for name, array in arrays.items()}
        return _within(common, chunk), cells

    def _send(self, state: Any, outbox: Outbox, block: Block) -> None:
        arrays = self._own_cells(state, block) if outbox.links else {}
        for writer in outbox.links:
            outbox.send(writer, self._piece(arrays, block, writer))

    def _write(self, state: Any, inbox: list, block: Block) -> None:
        pieces = [piece for _, piece in inbox]
        if block.position in self._chunks_under(block.bounds):
            pieces.append(self._piece(self._own_cells(state, block), block, block.id))
        for name in self._fields if pieces else ():
            chunk = np.zeros(self._chunk, pieces[0][1][name].dtype.newbyteorder("<"))
            for place, cells in pieces:
                chunk[place] = cells[name]
            _write_by_rename(self._drafts / self._key(name, block.position),
                             numcodecs.Zstd(_ZSTD_LEVEL).encode(chunk))

    @staticmethod
    def _key(name: str, position: tuple[int, ...]) -> Path:
        return Path(name, "c", *map(str, position))

    def _describe(self, store: Path, types: dict[str, str], dimensions: list) -> None:
        like, cells = self._like, self._grid.cells
        frame = xarray.Dataset(coords=None if like is None else like.coords).drop_encoding()
        frame.to_zarr(store, zarr_format=3, consolidated=False)
        for name, dtype in types.items():
            zarr.create_array(store, name=name, shape=cells, chunks=self._chunk, dtype=dtype,
                              compressors=zarr.codecs.ZstdCodec(level=_ZSTD_LEVEL),
                              dimension_names=dimensions)

    def _link_chunks(self, store: Path) -> None:
        """Zarr would read a missing chunk as zeros. The drafts stay, in case this is cut short."""
        whole = tuple(slice(0, count) for count in self._grid.cells)
        for name, position in itertools.product(self._fields, self._chunks_under(whole)):
            key = self._key(name, position)
            (store / key).parent.mkdir(parents=True, exist_ok=True)
            try:
                os.link(self._drafts / key, store / key)
            except FileNotFoundError:
                raise JobFailed(f"{self._drafts / key} is missing: write to a file system that all "
                                "machines share, and run the job again") from None
