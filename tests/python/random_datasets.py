"""Draws Datasets of every type, attribute, packing and calendar, and checks a file against one with three readers."""

import dataclasses
import datetime
import gc

import blockwork as bw
import cftime
import netCDF4
import numpy as np
import pandas as pd
import xarray as xr

STEPS, WIDTH = 6, 3
FIELDS = "year", "month", "day", "hour", "minute", "second", "microsecond"


@dataclasses.dataclass
class Case:
    given: xr.Dataset
    encoding: dict
    meant: dict  # for each variable, the values that a reader must get
    errors: dict  # by how much its encoding may change them


class Draw:
    def __init__(self, seed):
        self.random = np.random.default_rng(seed)

    def one(self, *choices):
        return choices[self.random.integers(len(choices))]

    def reals(self, shape):
        cells = self.random.uniform(-30, 30, shape).astype(self.one("f4", "f8"))
        cells = np.where(self.random.random(shape) < 0.2, cells.dtype.type(self.one(np.nan, 0)), cells)
        stale = self.one({}, dict(valid_min=0., valid_max=5.), dict(valid_range=np.int16([1, 9])))
        encoding, error = self.one(
            ({}, 0), ({}, 0), (dict(dtype="f4"), 1e-5), (dict(dtype="f4", _FillValue=1e20), 1e-5),
            (dict(dtype="f4", add_offset=273.15), 1e-4), (dict(_FillValue=-999), 0), (dict(_FillValue=np.nan), 0),
            (dict(dtype="i2", scale_factor=self.one(0.01, np.float32(0.01), -0.01), _FillValue=-32768), 0.0051),
            (dict(dtype="i4", scale_factor=np.float32(1e-6), _FillValue=1 - 2**31), 1e-5),
            (dict(dtype="u1", scale_factor=0.25, add_offset=-31, _FillValue=255), 0.126),
            (dict(dtype="i1", _FillValue=99), 0.5))
        return cells, stale | {"units": "K"}, encoding, cells, error

    def integers(self, shape):
        limits = np.iinfo(self.one("i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8"))
        ends = [limits.min, limits.min + 1, limits.max] if limits.bits == 8 else [limits.min, limits.max - 2]
        cells = self.random.choice(np.array([*ends, 0, 7], limits.dtype), shape)
        stale = self.one({}, dict(valid_max=3), dict(_FillValue=np.nan), dict(_FillValue=1e20),
                         dict(missing_value=1e20))
        return cells, stale, {}, cells, 0

    def booleans(self, shape):
        cells = np.asarray(self.random.random(shape) < 0.5)
        return cells, self.one({}, dict(_FillValue=0), dict(valid_min=5)), {}, cells, 0

    def stored_numbers(self, shape):
        cells = self.random.choice(np.int16([-9, -200, 0, 500]), shape)
        attrs = {self.one("_FillValue", "missing_value"): np.int16(-9)} | self.one(
            {}, dict(scale_factor=0.5, add_offset=3.), dict(scale_factor=0.5, valid_range=np.int16([-200, 500])))
        if "_FillValue" in attrs and "valid_range" not in attrs and self.one(True, False):
            attrs["_Unsigned"] = "true"
        values = cells.astype("u2" if "_Unsigned" in attrs else "i2") * attrs.get("scale_factor", 1.)
        return cells, attrs, {}, np.where(cells == -9, np.nan, values + attrs.get("add_offset", 0)), 0

    def durations(self, shape, start=None):
        cells = self.random.integers(-50, 50, shape) * self.random.choice([86400, 86400, 3600, 1], shape)
        cells = np.asarray(cells).astype("m8[s]").astype(f"m8[{self.one('s', 'us', 'ns')}]")
        cells = np.where(self.random.random(shape) < 0.2, np.timedelta64("NaT"), cells)
        cells = cells if start is None else np.asarray(start + cells)
        units = "seconds" if start is None else "seconds since 1999-12-31"
        encoding = self.one({}, {}, dict(units=units, dtype=self.one("i4", "f8")))
        return cells, self.one({}, dict(valid_min=5.)), encoding, cells, 0

    def dates(self, shape):
        return self.durations(shape, np.datetime64("2011-03-04", "s"))

    def text(self, shape):
        words = self.random.choice(np.array(["nan", "süd", "", "a b", "12"]), shape)
        objects = np.where(words == "", self.one(None, np.nan), words.astype(object))
        return self.one(words, objects, pd.Categorical(objects) if len(shape) == 1 else words), {}, {}, words, 0

    def nullable(self, shape):
        cells = self.random.choice([1, 2, 300, np.nan], shape)
        return pd.array(cells, "Int64") if len(shape) == 1 else cells, {}, {}, cells, 0

    def times(self):
        """The edges of steps that become finer, the encoding of their dates, and whether they can have bounds."""
        offsets = np.cumsum([0, *sorted(self.random.choice([86400, 86400, 3600, 60, 1], STEPS), reverse=True)])
        calendar = self.one(None, None, None, "noleap", "360_day", "julian", "standard")
        if calendar:
            edges = cftime.datetime(2001, 2, 27, calendar=calendar)
            edges = xr.date_range(edges.isoformat(), periods=1, calendar=calendar, use_cftime=True)[0] + np.array(
                [datetime.timedelta(seconds=int(one)) for one in offsets])
        else:
            edges = (pd.Timestamp("2001-02-27", tz=self.one(None, None, "Asia/Tokyo"))
                     + pd.to_timedelta(offsets, "s")).as_unit(self.one("s", "us", "ns"))
        encoding = self.one({}, {}, dict(units="days since 1990-01-01", dtype=self.one("i4", "i8")),
                            dict(units="seconds since 1950-1-1 6:00", dtype="f8"), dict(dtype="i4"),
                            dict(units="seconds since 2000-01-01"))
        return edges, encoding, getattr(edges, "tz", None) is None

    def case(self):
        edges, of_time, may_have_bounds = self.times()
        in_utc = np.asarray(edges if may_have_bounds else edges.tz_convert(None))
        case = Case(xr.Dataset(coords={"time": edges[:-1], "x": ("x", np.arange(WIDTH) / 7, {"valid_min": 9.})}),
                    {"time": of_time}, {"time": in_utc[:-1], "x": np.arange(WIDTH) / 7}, {})
        if may_have_bounds and self.one(True, False):
            case.meant["edges"] = np.stack([in_utc[:-1], in_utc[1:]], 1)
            self.one(case.given, case.given.coords)["edges"] = ("time", "ends"), case.meant["edges"]
            case.given.time.attrs["bounds"] = "edges"
        kinds = [self.reals, self.integers, self.stored_numbers, self.booleans, self.durations, self.dates, self.text,
                 self.nullable]
        for name in "abcd":
            kind = self.one(*kinds[:2] if name == "a" else kinds)
            dims = ("time", "x") if name == "a" else self.one(("time", "x"), ("x", "time"), ("time",), ("x",), ())
            cells, attrs, case.encoding[name], case.meant[name], case.errors[name] = kind(
                tuple(case.given.sizes[dim] for dim in dims))
            place = case.given if name == "a" else self.one(case.given, case.given, case.given.coords)
            place[name] = dims, cells, attrs
        return case


def spelled(dates):
    """Alike for NumPy's dates and cftime's."""
    dates = np.ravel(dates)
    return [date and tuple(getattr(date, field) for field in FIELDS)
            for date in (dates.astype("M8[us]") if dates.dtype.kind == "M" else dates).tolist()]


def assert_values(found, meant, error, what):
    found, meant = np.asarray(found), np.asarray(meant)
    assert found.shape == meant.shape, what
    if meant.dtype.kind in "MO":
        assert spelled(found) == spelled(meant), what
    elif meant.dtype.kind == "f":
        np.testing.assert_allclose(found.astype(float), meant, rtol=0, atol=error, err_msg=what)
    elif meant.dtype.kind == "m":
        np.testing.assert_array_equal(found, meant, what)
    else:
        assert found.tolist() == meant.tolist(), what


def counted(meant, units, calendar):
    """What a reader that follows CF expects for dates or durations."""
    unit, _, epoch = units.partition(" since ")
    if epoch:
        zero = cftime.num2date(0, f"days since {epoch}", calendar)
        meant = np.array([date and cftime.datetime(*date, calendar=calendar) - zero for date in spelled(meant)],
                         "m8[us]").reshape(meant.shape)
    return meant / pd.Timedelta(1, unit).to_timedelta64()


def check_file(path, meant, errors={}):
    """Each reader has its defaults."""
    gc.collect()  # HDF5 may crash if a file with strings is opened and closed while a result still has it open
    dataset = xr.load_dataset(path)
    attrs = {name: one.attrs for name, one in xr.load_dataset(path, decode_cf=False).variables.items()}
    assert set(dataset.variables) == set(meant)
    for name, values in meant.items():
        values, error = np.asarray(values), errors.get(name, 0)
        assert_values(dataset[name], values, error, f"{name} in xarray")
        if values.dtype.kind in "MmO":
            owner = attrs["time" if name == "edges" else name]
            values = np.asarray(counted(values, owner["units"], owner.get("calendar")))
            error = 1e-15 * np.abs(np.nan_to_num(values)).max()
        if path.endswith(".nc"):
            with netCDF4.Dataset(path) as file:
                cells = file[name][...]
            assert_values(cells.astype(float).filled(np.nan) if np.ma.is_masked(cells) else cells, values, error,
                          f"{name} in netCDF4")
        if values.dtype.kind != "U":
            assert_values(bw.open(path).in_file(name).astype("f8").values, values.astype(float), error,
                          f"{name} in Blockwork")
