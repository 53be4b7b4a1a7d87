"""Stores the ocean of analytic_ocean.py in one of many ways, which a seed chooses."""

import random

import netCDF4
import numpy as np
import xarray as xr

from analytic_ocean import Ocean

SPEEDS = {"m s-1": 1, "m/s": 1, "meter second-1": 1, "cm/s": 0.01, "centimeter/s": 0.01, "mm s-1": 0.001,
          "km/day": 1000 / 86400, "knots": 1852 / 3600, None: 1}
TIMES = {"days since 2000-01-01": (1, 0), "hours since 1999-12-31 00:00:00": (24, 24),
         "seconds since 1970-01-01": (86400, 946_684_800)}
DATASETS = "Dataset", "opened Dataset"


class StoredOcean:
    """`remedies` has the options that the census may ask for. Any other refusal is one of an ordinary file."""

    def __init__(self, seed):
        self._random, self.ways, self.remedies = random.Random(seed), {"seed": seed}, {}
        self.container = self._choose("container", "NETCDF4", "NETCDF4", "NETCDF3_64BIT", "zarr 2", "zarr 3", *DATASETS)
        kind = self._choose("region", "globe", "globe", "box", "box", "turned", "plane")
        self.has_maps = kind == "turned" or self._choose("2-D coordinates", False, False, False, True)
        self.time = self._choose("time", "axis", "axis", "axis", "axis of 1", "auxiliary", "scalar", "none", "unmarked")
        self.depth = self._choose("depth", "axis", "axis", "axis of 1", "auxiliary", "none", "none", "unmarked")
        if "unmarked" in (self.time, self.depth):  # and so the only leading axis
            self.time, self.depth = ("unmarked", "none") if self.time == "unmarked" else ("none", "unmarked")
            self.remedies["leading"] = dict(leading="time" if self.time == "unmarked" else "depth")
        several = "axis", "auxiliary", "unmarked"
        has_hole = kind == "globe" and not self.has_maps and self._choose("hole", False, False, True)
        self.ocean = Ocean(self._random, kind, 4 if self.time in several else 1, 3 if self.depth in several else 1,
                           has_hole)
        self.ways |= dict(time=self.time, depth=self.depth, lon=self.ocean.lon, shape=self.ocean.shape)
        self.metres = self.metres_of_depth = 1  # in one unit of the file's coordinates
        self.overlap = 0
        self.dims = dict(time="time", depth="depth", y="y", x="x")
        self.data = self._packed(self._with_leading_axes(self._on_map()))

    def __repr__(self):
        return ", ".join(f"{way}: {choice}" for way, choice in self.ways.items())

    def _choose(self, way, *choices):
        self.ways[way] = self._random.choice(choices)
        return self.ways[way]

    def _columns(self):
        """The ocean's column that each of the file's holds, and what is added to its x."""
        ocean, columns = self.ocean, np.flatnonzero(self.ocean.is_stored)
        if ocean.kind in ("turned", "plane"):
            return columns, 0
        lon = ocean.coordinates(0, columns)[0]
        if ocean.kind == "globe":
            west = self._choose("west", 0, -180, 20, -280)
            order = np.argsort((lon - west) % 360)
            self.overlap = self._choose("overlap", 0, 0, 1, 2, 32)
            columns = np.r_[columns[order], columns[order[:self.overlap]]]
            wanted = (lon[order] - west) % 360 + west
            wanted = np.r_[wanted, wanted[:self.overlap] + 360]
            if not self.overlap and self._choose("rolled with its coordinate", False, False, True):
                wanted = wanted % 360
        else:
            west = self._choose("west", None, 0, -180)
            wanted = lon if west is None else (lon - west) % 360 + west
            if not self.has_maps and self._choose("sorted", False, True):
                columns, wanted = columns[np.argsort(wanted)], np.sort(wanted)
        return columns, wanted - ocean.coordinates(0, columns)[0]

    def _velocities(self, row_sign, column_sign):
        """The components, their standard names, and whether those say which variables they are."""
        ocean, is_plane = self.ocean, self.ocean.kind == "plane"
        named = self._choose("standard names", False, True)
        if not self.has_maps or self._choose("components", "east", "grid") == "east":
            named = named or self.has_maps
            if is_plane and named:
                self.remedies["components"] = dict(components="east")
            names = "eastward_sea_water_velocity", "northward_sea_water_velocity"
            return ocean.components(*ocean.east_north(ocean.places)), names if named else None
        if row_sign != column_sign:
            kept = self._choose("rows flipped after the run", False, True) and row_sign < 0
            self.remedies["components"] = dict(components="falling-rows" if kept else "grid")
            row_sign = 1 if kept else row_sign
        names = "sea_water_x_velocity", "sea_water_y_velocity"
        return ocean.components(column_sign * ocean.along_row, row_sign * ocean.along_column), names if named else None

    def _fields(self, row_sign, column_sign):
        velocities, standard_names = self._velocities(row_sign, column_sign)
        self.names = self._choose("names", ("u", "v"), ("uo", "vo"), ("first", "second"))
        if self.names[0] == "first" and not standard_names:
            self.remedies["u"] = dict(u="first", v="second")
        units = self._choose("units", *SPEEDS)
        fields = {}
        for c, (name, values) in enumerate(zip(self.names, velocities)):
            attrs = dict(units=units, standard_name=standard_names and standard_names[c])
            fields[name] = (list(self.dims), np.where(self.ocean.is_land, np.nan, values / SPEEDS[units]),
                            {key: text for key, text in attrs.items() if text})
        return xr.Dataset(fields | {"core": (list(self.dims), self.ocean.cores().astype("f4"))})

    def _coordinates(self):
        """Their names, those of the dimensions, and their attributes, for x and then y."""
        if self.ocean.kind == "plane":
            units = self._choose("units of x", "m", "km", "meters", "cm")
            self.metres = {"km": 1000, "cm": 0.01}.get(units, 1)
            if self.has_maps:  # only these names make maps of lengths the cells' coordinates
                self.remedies["x"] = dict(x="easting", y="northing")
            names = ("easting", "northing") if self.has_maps else ("x", "y")
            return names, ("i", "j") if self.has_maps else names, [dict(units=units)] * 2
        marked_by = self._choose("coordinates marked by", "units", "units", "name", "standard_name")
        names = self._choose("coordinates", ("lon", "lat"), ("longitude", "latitude"),
                             *[] if marked_by == "name" else [("a", "b")])
        attrs = {"units": [dict(units="degrees_east"), dict(units="degrees_north")], "name": [{}, {}],
                 "standard_name": [dict(standard_name=name, units="degrees") for name in ("longitude", "latitude")]}
        dims = self._choose("dimensions", ("x", "y"), ("i", "j"), *[] if self.has_maps else [names] * 3)
        return names, dims, attrs[marked_by]

    def _on_map(self):
        row_sign, column_sign = self._choose("rows", 1, 1, -1), self._choose("columns", 1, 1, 1, -1)
        data = self._fields(row_sign, column_sign)
        columns, turns = self._columns()
        x, y = self.ocean.coordinates(self.ocean.rows[:, columns], self.ocean.columns[:, columns])
        names, (self.dims["x"], self.dims["y"]), attrs = self._coordinates()
        precision = self._choose("type of coordinates", "f8", "f4")
        x, y = ((x + turns) / self.metres).astype(precision), (y / self.metres).astype(precision)
        maps = [(("y", "x"), x), (("y", "x"), y)] if self.has_maps else [("x", x[0]), ("y", y[:, 0])]
        data = data.isel(x=columns).assign_coords({f"of {c}": (*maps[c], attrs[c]) for c in (0, 1)})
        data = data.isel(y=slice(None, None, row_sign), x=slice(None, None, column_sign))
        if self.ways.get("components") != "grid" and self._choose("transposed", False, False, True):
            data = data.transpose(..., "x", "y")
        data = data.rename_dims({old: self.dims[old] for old in "xy" if self.dims[old] != old})
        return data.drop_vars(["of 0", "of 1"]).assign_coords({names[c]: data[f"of {c}"].variable for c in (0, 1)})

    def _with_axis(self, data, role, way, name, values, attrs):
        if way in ("none", "scalar"):
            del self.dims[role]
            data = data.squeeze(role)
            return data.assign_coords({name: ((), values[0], attrs)}) if way == "scalar" else data
        dim = self.dims[role] = {"auxiliary": {"time": "record", "depth": "k"}[role], "unmarked": "n"}.get(way, name)
        data = data.rename_dims({role: dim}) if dim != role else data
        if way == "auxiliary":
            data = data.assign_coords({dim: np.arange(len(values), dtype="i4")})
        return data.assign_coords({dim: (dim, values) if way == "unmarked" else (dim, values, attrs)}
                                  if way != "auxiliary" else {name: (dim, values, attrs)})

    def _with_leading_axes(self, data):
        units = self._choose("units of time", *TIMES)
        calendar = self._choose("calendar", "standard", "noleap" if "days" in units else "standard")
        attrs = dict(units=units, calendar=calendar)
        times = self.ocean.days * TIMES[units][0] + TIMES[units][1]
        data = self._with_axis(data, "time", self.time, self._choose("name of time", "time", "MT"), times, attrs)
        self.metres_of_depth = self._choose("metres in a unit of depth", 1, -1, 0.01)
        attrs = dict(units="cm" if self.metres_of_depth == 0.01 else "m",
                     positive="up" if self.metres_of_depth < 0 else "down")
        data = self._with_axis(data, "depth", self.depth, self._choose("name of depth", "depth", "Z", "isobath"),
                               self.ocean.depths / self.metres_of_depth, attrs)
        if "depth" in self.dims and self._choose("levels from the bottom", False, False, True):
            data = data.isel({self.dims["depth"]: slice(None, None, -1)})
        if {"time", "depth"} <= self.dims.keys() and self._choose("depth before time", False, False, False, True):
            data = data.transpose(self.dims["depth"], ...)
        if extra := self._choose("extra axis of 1", None, None, None, "member", "run"):
            data = data.expand_dims(extra, axis=self._choose("its place", 0, len(self.dims) - 2))
        return data

    def _packed(self, data):
        """From here on the Dataset holds the numbers as they are stored."""
        is_packed = self._choose("packed", False, False, True)
        marks = ["_FillValue", "missing_value"] + ["NaN"] * (not is_packed)
        if self.container not in DATASETS:  # xarray heeds none of these
            marks += ["valid_range", "unpacked valid_range"] + ["default fill"] * self.container.startswith("NETCDF")
        mark = self._choose("land marked by", *marks)
        if "valid_range" in mark:
            self.remedies["apply_valid_range"] = {"apply_valid_range": True}
        for name in self.names:
            values, attrs, most = data[name].values, dict(data[name].attrs), 1.01 * float(abs(data[name]).max())
            dtype, land, bound = (np.int16, -32768, 30000) if is_packed else (np.float32, -9e9, most)
            if is_packed:
                attrs |= dict(scale_factor=most / 29000, add_offset=most / 100)
                values = np.round((values - attrs["add_offset"]) / attrs["scale_factor"])
            land = {"NaN": np.nan, "default fill": netCDF4.default_fillvals[np.dtype(dtype).str[1:]]}.get(mark, land)
            attrs |= {"_FillValue": dict(_FillValue=dtype(land)), "missing_value": dict(missing_value=dtype(land)),
                      "valid_range": dict(valid_range=np.array([-bound, bound], dtype)),
                      "unpacked valid_range": dict(valid_range=np.float32([-most, most]))}.get(mark, {})
            data[name] = data[name].dims, np.where(np.isnan(values), land, values).astype(dtype), attrs
        return data

    def write(self, folder):
        """Returns the paths, in order of time."""
        parts = [self.data]
        if self.time == "axis" and "opened" not in self.container and self._choose("files", 1, 1, 2) == 2:
            parts = [self.data.isel({self.dims["time"]: part}) for part in (slice(3), slice(3, 4))]
        is_zarr = self.container.startswith("zarr")
        paths = [folder / f"{number}.{'zarr' if is_zarr else 'nc'}" for number in range(len(parts))]
        for part, path in zip(parts, paths):
            encoding = {name: dict(_FillValue=None) for name in part.variables if "_FillValue" not in part[name].attrs}
            if is_zarr:
                part.to_zarr(path, zarr_format=int(self.container[-1]), encoding=encoding, consolidated=False)
            else:
                part.to_netcdf(path, format="NETCDF4" if self.container in DATASETS else self.container,
                               encoding=encoding)
        return paths

    def decoded(self):
        return xr.decode_cf(self.data)
