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

Attributes = Mapping[str, Any]


def _type_of(dtype: np.dtype) -> tuple[str, int]:
    return dtype.kind, dtype.itemsize


def _attribute(value: Any) -> tuple:
    """Numbers keep their type, and a list of texts stays one. Anything else becomes a text."""
    items = np.ravel(value) if not isinstance(value, (str, Mapping)) else np.array([])
    if items.size > 0 and items.dtype.kind in "iu":
        return _type_of(items.dtype), "", items.astype(float).tolist(), items.astype("i8").tolist(), []
    if items.size > 0 and items.dtype.kind == "f":
        return _type_of(np.promote_types(items.dtype, "f4")), "", items.astype(float).tolist(), [], []
    if np.ndim(value) > 0 and items.size > 0 and all(isinstance(item, str) for item in items):
        return ("S", 1), "", [], [], list(map(str, items))
    return ("S", 1), value.decode(errors="replace") if isinstance(value, bytes) else str(value), [], [], []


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
        for column in self._columns:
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
        return len(arrays[0]), arrays


def _storable(coordinate: Any) -> Any:
    """Without the encoding of its old file. Intervals and pandas' other own types become text."""
    import pandas
    import xarray

    values, attrs = np.asarray(coordinate.values), dict(coordinate.attrs)
    if isinstance(coordinate.dtype, pandas.DatetimeTZDtype):  # the times of CF are in UTC
        instants = pandas.to_datetime(values.ravel(), utc=True).tz_localize(None).to_numpy()
        return xarray.Variable(coordinate.dims, instants.reshape(values.shape),
                               attrs | {"time_zone": str(coordinate.dtype.tz)})
    if values.dtype.kind == "T":  # text without a width, as from Zarr 3
        values = np.array(values.tolist(), str)
    if values.dtype == object and pandas.api.types.infer_dtype(values.ravel()) == "bytes":
        values = values.astype(bytes)
    if values.dtype == object and pandas.api.types.infer_dtype(values.ravel()) in ("integer", "floating"):
        values = np.array(values.tolist())
    if not isinstance(coordinate.dtype, np.dtype) and values.dtype.kind not in "biuf":
        values = values.astype(str)
        attrs.pop("_FillValue", None)  # bins have the attributes of the numbers that were binned
    return xarray.Variable(coordinate.dims, values, attrs)


def _is_stacked(name: Any, coordinate: Any) -> bool:
    """No file can hold a MultiIndex. Its levels are coordinates too, and those are written."""
    return coordinate.dims == (name,) and coordinate.to_index().nlevels > 1


def add_coordinates(file: Any, coords: Mapping[Any, Any]) -> None:
    """As xarray would store them: times become numbers with units."""
    import xarray

    for name, coordinate in coords.items():
        if _is_stacked(name, coordinate):
            continue
        stored = xarray.conventions.encode_cf_variable(_storable(coordinate), name=name)
        values = np.asarray(stored.values)
        kind = "V" if values.dtype.kind == "S" else None  # the engine's "S" is text
        if values.dtype.kind not in "biufcS":
            values = np.char.encode(values.astype(str), "utf-8")
            stored.attrs.pop("_FillValue", None)  # a number, which bins inherit in older versions of xarray
        file.coordinate(str(name), list(map(str, stored.dims)), (kind or values.dtype.kind, values.dtype.itemsize),
                        _plain(values).tobytes(), _attributes(stored.attrs))


def declare_variable(file: Any, name: str, attrs: Attributes, coords: Mapping[Any, Any]) -> None:
    """Gives the engine's field its one variable, which takes the type of the cells that it is given."""
    if name in coords:
        raise BadInput(f"the output's variable is named {name}, and so is a coordinate: rename that")
    file.variable(name, _attributes(attrs))
    add_coordinates(file, coords)


def new_field(grid: Grid, path: str | os.PathLike, dims: Sequence[Any], coords: Mapping[Any, Any],
              name: str, attrs: Attributes) -> Any:
    """The engine's field on a job's grid, with one variable."""
    if name in dims:
        raise BadInput(f"the output's variable is named {name}, and so is a dimension: rename that")
    file = _engine.Field(absolute(path), grid._decomposition, list(map(str, dims)), {})
    declare_variable(file, name, attrs, coords)
    return file


def cells_for_engine(array: np.ndarray, has_ghosts: bool) -> tuple:
    return _plain(array), _type_of(array.dtype), has_ghosts


def write_from_memory(array: Any, file: Any, path: str | os.PathLike) -> None:
    """Has xarray write a small DataArray or Dataset to the engine's WholeFile for `path`."""
    array = array.reset_index([name for name, coordinate in array.coords.items() if _is_stacked(name, coordinate)])
    array = array.assign_coords({name: _storable(coordinate) for name, coordinate in array.coords.items()})
    dataset = array if hasattr(array, "data_vars") else array.to_dataset()
    halves = {name: one.astype(np.float32) for name, one in dataset.items() if one.dtype == np.float16}
    dataset = dataset.drop_encoding().assign(halves).assign_attrs(file.attributes())  # NetCDF lacks float16
    # Whatever Zarr's own settings say. In a bucket, the key of a chunk that is left out may have a tombstone.
    to_zarr = functools.partial(dataset.to_zarr, zarr_format=3, write_empty_chunks=True)
    with warnings.catch_warnings(action="ignore"):  # that Zarr 3 has not yet specified all that xarray writes
        file.write(dataset.to_netcdf if os.fspath(path).endswith(".nc") else to_zarr)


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
        add_coordinates(file, coords)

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
            arrays.append(cells_for_engine(array, list(array.shape) != shape))
        # The job may have learned the order of its dimensions only by reading.
        return dimensions(grid._dimensions.match), arrays

    return file, arrays_of
