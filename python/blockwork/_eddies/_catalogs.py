"""The table that `census` returns: from the job's result, from its output, or lazily."""

import importlib.util
import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from .. import _engine
from .._writing import _read_back

if TYPE_CHECKING:
    import pandas

MAX_LOADED_ROWS = 10_000_000  # which take 1.2 GB
_PARTITION_ROWS = 1 << 19
_INTEGERS = "id", "track", "snapshot", "rotation", "cells"
_POLARITIES = {-1: "anticyclonic", 0: "", 1: "cyclonic"}


class Catalog(NamedTuple):
    """As the engine gives it. Without a path it has columns: a name, a type, bytes, and the words for the values."""

    rows: int
    path: bytes
    summary: bytes
    columns: list[tuple[str, str, np.ndarray, dict[int, str]]]
    has_timestamps: bool  # if not, its dates stay text, since pandas would count other days between them


def table_of(catalogs: Sequence[Catalog], cutoffs: Mapping[str, Sequence[Any]]) -> Any:
    """One after another. Each gets a column for its value in `cutoffs`, if that has any."""
    import pandas

    added = [{name: float(values[at]) for name, values in cutoffs.items()} for at in range(len(catalogs))]
    if catalogs[0].path and sum(one.rows for one in catalogs) > MAX_LOADED_ROWS and all(
            map(importlib.util.find_spec, ("dask", "pyarrow"))):
        return _lazy_table(catalogs, added)
    tables = [_from_file(one) if one.path else _from_columns(one) for one in catalogs]
    if not cutoffs:
        return tables[0]
    tables = [table.assign(**more) for table, more in zip(tables, added)]
    # An empty one would make its columns those of objects.
    return pandas.concat([table for table in tables if len(table)] or tables[:1], ignore_index=True).astype(
        {"polarity": "category"})


def _as_dates(dates: Any) -> np.ndarray:
    return np.asarray(dates, None if dates.dtype.kind == "M" else str).astype("datetime64[s]")


def _from_columns(catalog: Catalog) -> "pandas.DataFrame":
    import pandas

    columns: dict[str, Any] = {}
    for name, dtype, cells, words in catalog.columns:
        values = cells.view(dtype)
        if name == "polarity":
            columns[name] = pandas.Categorical(values).rename_categories(words)
        elif name == "date":
            dates = np.array(list(words.values()), object)
            dates = _as_dates(dates) if catalog.has_timestamps else dates
            columns[name] = dates[np.searchsorted(list(words), values)]
        else:
            columns[name] = values.astype(np.int64 if name in _INTEGERS else float, copy=False)
    return pandas.DataFrame(columns, copy=False)


def _from_file(catalog: Catalog) -> "pandas.DataFrame":
    with _read_back.as_published(os.fsdecode(catalog.path), catalog.summary) as held:
        table = {".csv": _read_csv, ".parquet": _read_parquet}.get(Path(held).suffix, _read_variables)(held)
    if len(table) > catalog.rows:  # The script is being resumed, and a later call has extended the catalog.
        table = table.iloc[:catalog.rows].copy()
    if "date" in table and catalog.has_timestamps:
        table["date"] = _as_dates(table["date"])
    return table


def _read_csv(path: str | os.PathLike) -> "pandas.DataFrame":
    import pandas

    return pandas.read_csv(path, keep_default_na=False, na_values=["nan", "-nan"],
                           dtype={"polarity": "category"})


def _read_parquet(path: str | os.PathLike) -> "pandas.DataFrame":
    import pandas

    return pandas.read_parquet(path, engine="pyarrow").astype({"polarity": "category"})


def _read_variables(path: str | os.PathLike) -> "pandas.DataFrame":
    import pandas

    with _read_back.open_dataset(os.fspath(path), decode_times=False, mask_and_scale=False) as catalog:
        return _with_words(pandas.DataFrame({name: column.values for name, column in catalog.variables.items()}),
                           catalog["time"].attrs if "time" in catalog.variables else {})


def _with_words(table: "pandas.DataFrame", about_time: Mapping[str, str]) -> "pandas.DataFrame":
    """Gives a .nc or .zarr catalog the columns of a .csv one."""
    table["polarity"] = table["polarity"].map(_POLARITIES).astype("category")
    if "time" in table:
        times, units, calendar = table.pop("time"), about_time.get("units", ""), about_time.get("calendar", "standard")
        dates = {time: _engine.format_date(float(time), units, calendar) for time in times.unique()}
        if all(dates.values()) and _engine.format_date(0., units, calendar):  # else its units name no dates
            table["date"] = times.map(dates)
    return table


class _Rows:
    """Reads ranges of rows of a published catalog, also in another process."""

    def __init__(self, catalog: Catalog, added: Mapping[str, float]) -> None:
        self._catalog, self._added, self._reader = catalog, added, None

    def __reduce__(self) -> tuple:
        return _Rows, (self._catalog, self._added)

    def __call__(self, first: int, count: int) -> "pandas.DataFrame":
        import pandas

        path = os.fsdecode(self._catalog.path)
        with _read_back.held_as_published(path, self._catalog.summary):
            reader = self._reader = self._reader or _engine.TableReader(path)
        about, has_words = reader.columns(), Path(path).suffix in (".csv", ".parquet")
        kinds = dict.fromkeys(_INTEGERS, "i") | dict(polarity="U" if has_words else "i",
                                                     date="i" if "units" in about.get("date", ()) else "U")
        columns = reader.read(first, count, "".join(kinds.get(name, "f") for name in about))
        with _read_back.held_as_published(path, self._catalog.summary):  # again, since the reader goes by name
            table = pandas.DataFrame(dict(zip(about, columns)), copy=False)
        table = table if has_words else _with_words(table, about.get("time", {}))
        table["polarity"] = pandas.Categorical(table["polarity"], list(_POLARITIES.values()))
        if kinds["date"] == "i":
            table["date"] = table["date"].to_numpy().astype("datetime64[ms]")
        if "date" in table and self._catalog.has_timestamps:
            table["date"] = _as_dates(table["date"])
        return table.assign(**self._added)


def _read_part(part: tuple[_Rows, int, int]) -> "pandas.DataFrame":
    return part[0](*part[1:])


def _lazy_table(catalogs: Sequence[Catalog], added: Sequence[Mapping[str, float]]) -> Any:
    import dask.dataframe

    parts = [(rows, first, min(_PARTITION_ROWS, catalog.rows - first))
             for catalog, rows in zip(catalogs, map(_Rows, catalogs, added))
             for first in range(0, catalog.rows, _PARTITION_ROWS)]
    return dask.dataframe.from_map(_read_part, parts, meta=parts[0][0](0, 1).iloc[:0], label="catalog")
