"""Tables and fields that a job writes while it runs. The engine does the writing; this module turns
what callbacks return, and xarray's coordinates, into plain arrays for it."""

import datetime
import functools
import os
import warnings
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from .. import _engine
from .._plans import _fields
from .._plans._block import Block
from .._fingerprint._digest import without_remarks
from .._launching._recipes import remade
from .._errors import BadInput
from .._plans._grid import Grid
from ._attribute_rules import Attributes, as_in_file
from ._encoding import is_netcdf
from ._encodings import coordinates_attribute, stored_variables, unencoded
from ._stored_numbers import refuse_hidden


def _type_of(dtype: np.dtype) -> tuple[str, int]:
    return dtype.kind, dtype.itemsize


def _attribute(value: Any) -> tuple:
    if isinstance(items := as_in_file(value), str):
        return ("S", 1), items, [], [], []
    if isinstance(items, list):
        return ("S", 1), "", [], [], items
    integers = [] if items.dtype.kind == "f" else items.astype("i8").tolist()
    return _type_of(items.dtype), "", items.astype(float).tolist(), integers, []


def _attributes(attrs: Attributes | None) -> dict[str, tuple]:
    return {str(name): _attribute(value) for name, value in (attrs or {}).items()}


def _plain(array: np.ndarray, dtype: np.dtype | None = None) -> np.ndarray:
    """In C order, aligned, and in this processor's byte order."""
    return np.require(array, (dtype or array.dtype).newbyteorder("="), ["C", "A"])


def _with_attributes(given: Any) -> tuple[Any, Attributes]:
    is_pair = isinstance(given, tuple) and len(given) == 2 and isinstance(given[1], Mapping)
    return given if is_pair else (given, {})


def absolute(path: str | os.PathLike) -> str:
    return os.fspath(path) if "://" in os.fspath(path) else str(Path(os.path.expanduser(path)).absolute())


class _Column:
    def __init__(self, name: str, kind: Any, attrs: Attributes) -> None:
        self.name, self.attrs = name, dict(attrs)
        self.labels: list[str] = []
        self.categories: Sequence[Any] = list(getattr(kind, "categories", kind if isinstance(kind, list) else []))
        if self.categories:
            self.dtype = np.min_scalar_type(-len(self.categories))
            self.labels = [str(category) for category in self.categories]
            self.attrs |= {"flag_values": np.arange(len(self.labels), dtype=self.dtype),
                           "flag_meanings": " ".join("_".join(label.split()) or "_" for label in self.labels)}
            return
        try:
            self.dtype = np.dtype(kind).newbyteorder("=")
        except TypeError:
            self.dtype = np.dtype(object)
        if self.dtype.kind == "b":  # xarray reads such bytes back as booleans
            self.labels, self.attrs["dtype"] = ["False", "True"], "bool"
        elif self.dtype.kind == "M":  # Parquet has only these three units
            unit = np.datetime_data(self.dtype)[0]
            unit, word = {"ns": ("ns", "nano"), "us": ("us", "micro"), "generic": ("us", "micro")}.get(
                unit, ("ms", "milli"))
            self.dtype = np.dtype(f"datetime64[{unit}]")
            self.attrs |= {"units": f"{word}seconds since 1970-01-01", "calendar": "proleptic_gregorian"}
        elif self.dtype.kind not in "iu" and self.dtype not in (np.float32, np.float64):
            raise BadInput(f"the column {name} cannot hold {kind}: give a type of number, bool, datetime64, or a "
                           "list of the words that it may hold")

    def stored_type(self) -> tuple[str, int]:
        return ("i", self.dtype.itemsize) if self.dtype.kind in "bM" else _type_of(self.dtype)

    def values(self, given: Any) -> np.ndarray:
        values = self._instants(given) if self.dtype.kind == "M" else _fields.unmasked(given)
        if values.ndim != 1:
            raise ValueError(f"the column {self.name} has shape {values.shape}, and must have one axis")
        if self.dtype.kind == "M":
            return _plain(values).view("i8")
        if self.categories:
            import pandas

            codes = pandas.Index(self.categories).get_indexer(values)
            if (codes < 0).any():
                raise ValueError(f"the column {self.name} holds {values[codes < 0][0]!r}, which is not in its list")
            values = codes
        if values.size and (values.dtype.kind not in "biuf" or not _fields.can_hold(self.dtype, values)):
            raise ValueError(f"the column {self.name} holds {self.dtype}, which would change its values")
        return _plain(values, self.dtype)

    def _instants(self, given: Any) -> np.ndarray:
        """Dates with a time zone become those in UTC, and masked ones become NaT."""
        if getattr(getattr(given, "dtype", None), "tz", None):
            given = given.to_numpy(f"datetime64[{given.dtype.unit}]")
        if isinstance(given, (list, tuple)) and len({one.dtype for one in given if isinstance(one, np.datetime64)}) > 1:
            # NumPy would bring them to the finest of their units, where a distant date wraps around.
            given = [self._instants([one])[0] for one in given]
        values = np.asarray(given)
        if all(isinstance(one, datetime.date) for one in values.flat):  # cftime's dates are not
            # NumPy would drop the nanoseconds of pandas' dates, and does not know its NaT.
            own = [one.to_datetime64() if hasattr(one, "to_datetime64") else np.datetime64(one) for one in values.flat]
            values = np.array([self._in_own_unit(one) for one in own], self.dtype).reshape(values.shape)
        if values.dtype.kind != "M":
            raise ValueError(f"the column {self.name} holds dates, and not {values.dtype}; for those of another "
                             "calendar, declare numbers with `units`, or a list of words")
        if np.ma.isMaskedArray(given):
            values = np.where(np.ma.getmaskarray(given), np.array("NaT", values.dtype), values)
        return self._in_own_unit(values)

    def _in_own_unit(self, values: Any) -> Any:
        instants = values.astype(self.dtype)
        if instants.astype(values.dtype).tobytes() != values.tobytes():
            raise ValueError(f"the column {self.name} holds {self.dtype}, which would change its values")
        return instants


class Table:
    """A table for `Job.write_table`, which appears under its name once the job is complete.

    Args:
        path: ends in .csv, .parquet, .nc or .zarr. The last two hold a variable for each column.
        columns: for each name, a NumPy type of number, `bool`, `datetime64`, or a list of the words
            that the column may hold. A pair such as `("f4", {"units": "m"})` gives it attributes as well.
        dimension: the name of the variables' one dimension.
        attrs: the attributes of the whole file. A CSV has no place for any.
    """

    @remade
    def __init__(self, path: str | os.PathLike, columns: Mapping[str, Any], dimension: str = "row",
                 attrs: Attributes | None = None) -> None:
        self._file = _engine.Table(absolute(path), dimension, _attributes(attrs))
        self._rows_from_pool: int | None = None
        self._columns = [_Column(name, *_with_attributes(kind)) for name, kind in columns.items()]
        self._description = [dimension, without_remarks(attrs or {}), [  # for a job's fingerprint
            (one.name, one.dtype, one.categories, without_remarks(one.attrs)) for one in self._columns]]
        # The readers of these two formats heed the attributes.
        self._path_of_arrays = os.fspath(path) if os.fspath(path).rstrip("/").endswith((".nc", ".zarr")) else ""
        for column in self._columns:
            if column.dtype.kind == "M" and self._path_of_arrays:
                column.attrs["_FillValue"] = np.datetime64("NaT", "ns").astype("i8")
            if column.dtype.kind == "M" and os.fspath(path).endswith(".csv"):
                raise BadInput(f"the column {column.name} of a CSV cannot hold dates: write .parquet, .nc or .zarr")
            self._file.column(column.name, column.stored_type(), _attributes(column.attrs),
                              dict(enumerate(column.labels)))

    @property
    def row_count(self) -> int:
        """How many rows the file has, once the job has written it."""
        return self._file.row_count() if self._rows_from_pool is None else self._rows_from_pool

    def _arrays(self, rows: Any) -> tuple[int, list[np.ndarray]]:
        if rows is None or (hasattr(rows, "__len__") and len(rows) == 0):
            return 0, []
        names = getattr(getattr(rows, "dtype", None), "names", None) or (
            list(rows.keys()) if hasattr(rows, "keys") else None)
        if names is None:
            raise TypeError("rows are a DataFrame, a dict of arrays, a structured array or None, and not a "
                            f"{type(rows).__name__}")
        if set(names) != {column.name for column in self._columns}:
            raise ValueError(f"the rows have the columns {list(names)}, but the table has "
                             f"{[column.name for column in self._columns]}")
        arrays = [column.values(rows[column.name]) for column in self._columns]
        if len(set(map(len, arrays))) > 1:
            raise ValueError(f"the columns differ in length: {list(map(len, arrays))}")
        for column, array in zip(self._columns, arrays) if self._path_of_arrays else ():
            refuse_hidden(column.name, array, column.attrs, self._path_of_arrays)
        return len(arrays[0]), arrays


def add_stored(file: Any, variables: Mapping[Any, Any]) -> None:
    """Gives the engine's field what `stored_variables` has made."""
    for name, stored in variables.items():
        values = np.asarray(stored.values)
        kind = "V" if values.dtype.kind == "S" else None  # the engine's "S" is text
        if values.dtype.kind == "U":
            values = np.char.encode(values, "utf-8")
        file.coordinate(str(name), list(map(str, stored.dims)), (kind or values.dtype.kind, values.dtype.itemsize),
                        _plain(values).tobytes(), _attributes(stored.attrs))


def new_field(grid: Grid, path: str | os.PathLike, dims: Sequence[Any], coords: Mapping[Any, Any],
              name: str, attrs: Attributes) -> Any:
    """The engine's field on a job's grid, with one variable, which takes the type of the cells that it is given."""
    if name in dims:
        raise BadInput(f"the output's variable is named {name}, and so is a dimension: rename that")
    if name in coords:
        raise BadInput(f"the output's variable is named {name}, and so is a coordinate: rename that")
    file = _engine.Field(absolute(path), grid._decomposition, list(map(str, dims)), {})
    file.variable(name, _attributes(attrs))
    add_stored(file, stored_variables(unencoded(path, coords)))
    return file


def cells_for_engine(array: np.ndarray, has_ghosts: bool) -> tuple:
    return _plain(array), _type_of(array.dtype), has_ghosts


def _for_xarray(attrs: Attributes) -> dict[str, Any]:
    in_file = {str(name): as_in_file(value) for name, value in attrs.items()}
    return {name: one[0] if isinstance(one, np.ndarray) and one.size == 1 else one for name, one in in_file.items()}


def write_from_memory(array: Any, file: Any, path: str | os.PathLike, encoding: Mapping[Any, Any]) -> None:
    """Has xarray write a small DataArray or Dataset, as it is to be stored, to the engine's WholeFile for `path`."""
    given = array if hasattr(array, "data_vars") else array.to_dataset()
    stored = stored_variables(unencoded(path, given.variables, encoding=encoding))
    for name, one in stored.items():
        one.attrs = _for_xarray(one.attrs)
        one.encoding |= coordinates_attribute(name, given.variables, given.coords)
        if is_netcdf(path) and one.dtype in (np.int8, np.uint8):
            one.attrs.setdefault("_FillValue", False)  # which turns filling off, so that no byte counts as missing
    dataset = type(given)({str(name): one for name, one in stored.items() if name not in given.coords},
                          {str(name): one for name, one in stored.items() if name in given.coords},
                          _for_xarray(given.attrs) | file.attributes())
    # Whatever Zarr's own settings say. In a bucket, the key of a chunk that is left out may have a tombstone.
    to_zarr = functools.partial(dataset.to_zarr, zarr_format=3, write_empty_chunks=True)
    with warnings.catch_warnings(action="ignore"):  # that Zarr 3 has not yet specified all that xarray writes
        file.write(dataset.to_netcdf if is_netcdf(path) else to_zarr)


def declare_loop(file: Any, dimension: str, iterations: int, period: int) -> None:
    """The dimension's coordinate is the iteration in which each position is written."""
    file.along_loop(dimension, iterations, period)
    written_in = np.minimum(np.arange(period, iterations + period, period), iterations) - 1
    file.coordinate(dimension, [dimension], _type_of(written_in.dtype), written_in.tobytes(), {})


def declare_field(grid: Grid, path: str | os.PathLike, like: Any, attrs: Attributes | None,
                  fields: Mapping[str, Any], finder_of: Callable) -> tuple[Any, Callable]:
    """The engine's field, and the callback that gives a block's arrays for it."""
    if not fields:
        raise BadInput("name a field to write, as in write_field(path, heat='heat')")
    if like is not None and not (like.ndim == len(grid.cells) and grid._dimensions.spans(like)):
        raise BadInput(f"`like` has shape {like.shape}, but the grid {grid.cells}")

    def dimensions(order_of: Callable) -> list[str]:
        if like is not None:
            return [str(like.dims[axis]) for axis in order_of(like)]
        return [str(name) for name in grid._dimensions.declared] or [
            f"axis_{axis}" for axis in range(len(grid.cells))]

    file = _engine.Field(absolute(path), grid._decomposition, dimensions(grid._dimensions.order),
                         _attributes(attrs))
    finders, coords = {}, getattr(like, "coords", {})  # a variable of bw.open has none
    for name, given in fields.items():
        if name in coords:
            raise BadInput(f"{name} is a coordinate of `like`: give the field another name")
        field, field_attrs = _with_attributes(given)
        file.variable(name, _attributes(field_attrs))
        finders[name] = finder_of(field)
    if like is not None:
        add_stored(file, stored_variables(unencoded(path, coords)))

    def arrays_of(state: Any, shape: list[int], ghost_shape: list[int], lent: Any) -> tuple[list, list]:
        arrays = []
        for name, finder in finders.items():
            cells = finder(lent, state)
            if like is not None and hasattr(cells, "dims"):
                grid._dimensions.match(like)  # whose names may be the only ones that the job knows
                cells = grid._dimensions.in_place(cells, lambda: Block(grid, lent).bounds, like)
            array = _fields.unmasked(grid._dimensions.arranged(cells))
            if list(array.shape) not in (shape, ghost_shape):
                raise ValueError(f"the field {name} has shape {array.shape}, but its block {tuple(shape)}, "
                                 f"or {tuple(ghost_shape)} with ghosts")
            if like is not None:
                grid._dimensions.check_order(cells, shape, like)
            if array.dtype.kind not in "biufc":
                raise ValueError(f"the field {name} holds {array.dtype}, not numbers")
            own = array[tuple(slice((wide - length) // 2, (wide + length) // 2)
                              for wide, length in zip(array.shape, shape))]
            refuse_hidden(name, own, _with_attributes(fields[name])[1], os.fspath(path))
            arrays.append(cells_for_engine(array, list(array.shape) != shape))
        # The job may have learned the order of its dimensions only by reading.
        return dimensions(grid._dimensions.match), arrays

    return file, arrays_of
