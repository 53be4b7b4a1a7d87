"""A Dataset has one answer, that of its files, however it was opened, cut, loaded or written again."""

import sys
import typing

import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from harness import ROOT
from scipy import ndimage
from scipy.io import netcdf_file

import blockwork as bw

sys.path.append(str(ROOT / "reference"))
import grid_fields  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning", "ignore::RuntimeWarning")

DATA = ROOT.parent / "shared/data"
J, I = np.mgrid[0:40, 0:60].astype(float)  # noqa: E741
U, V = ndimage.gaussian_filter(np.random.default_rng(0).normal(size=(2, 2, 40, 60)), (0, 0, 3, 3)) * 3
LAND = (np.hypot(I - 30, J - 20) < 9) | (I < 6)


class Model(typing.NamedTuple):
    paths: list
    u: str
    options: dict = {}

    def open(self, **how):
        if len(self.paths) == 1:
            return xr.open_dataset(self.paths[0], **how)
        # NEMO's mesh has a time of its own, which is no date.
        files = [bw.open_dataset(path, **{"chunks": None} | how) for path in self.paths]
        return xr.merge([file.drop_vars("time_counter").set_coords(["nav_lon", "nav_lat"])
                         if "glamt" in file else file for file in files],
                        compat="override", join="exact")


def packed(folder, on_land=0, name="packed.nc", offset=0.4, kind="h", **attributes):
    """By default as ROMS packs: shorts that are 0 on land, under a fill value that no short can hold."""
    with netcdf_file(folder / name, "w") as file:
        for axis, length, units in ("time", 2, "days since 2000-01-01"), ("y", 40, "km"), ("x", 60, "km"):
            file.createDimension(axis, length)
            file.createVariable(axis, "d", (axis,))[:] = np.arange(length) + 2 * (axis == "time" and offset != 0.4)
            file.variables[axis].units = units
        for variable, values in ("u", U), ("v", V):
            stored = file.createVariable(variable, kind, ("time", "y", "x"))
            stored[:] = np.where(LAND, on_land, (values - offset) / 1e-4)
            stored.scale_factor, stored.add_offset = np.float32([1e-4, offset])
            for key, value in (attributes or {"_FillValue": np.float32(1e37)}).items():
                setattr(stored, key, value)
    return Model([folder / name], "u")


def two_files(folder, coordinates, levels=("depth", "depth"), units="m/s", grid_file=False):
    """As NEMO writes: u and v have files of their own, in which the axes and coordinates have the same names."""
    paths = []
    for name, values, di, dj, level in ("uo", U, 0.5, 0, levels[0]), ("vo", V, 0, 0.5, levels[1]):
        east, north = {"units": "degrees_east"}, {"units": "degrees_north"}
        own = {"2-D": {"nav_lon": (("y", "x"), (I + di + J / 9) / 10, east),
                       "nav_lat": (("y", "x"), (J + dj) / 10, north)},
               "1-D": {"x": ("x", I[0] / 10, east), "y": ("y", J[:, 0] / 10, north)}, "none": {}}[coordinates]
        paths.append(folder / f"{name}.nc")
        xr.Dataset({name: (("time", level, "y", "x"), np.where(LAND, 0, values)[:, None], {"units": units})},
                   {"time": [0, 1], level: [5.0], **own}).to_netcdf(paths[-1])
    if grid_file:
        paths.insert(0, folder / "mesh.nc")
        lon, lat = (("y", "x"), (I + J / 9) / 10), (("y", "x"), J / 10)
        xr.Dataset(dict(glamt=lon, gphit=lat, nav_lon=lon, nav_lat=lat), {"time_counter": 0}).to_netcdf(paths[0])
    return Model(paths, "uo")


def layout(name, grid="bent"):
    return lambda folder: Model(grid_fields.write(folder / name, grid_fields.GRIDS[grid], name, grid_fields.vortices),
                                grid_fields.LAYOUTS[name][2], {"components": "grid"} if grid == "mirrored" else {})


def real(pattern, u, /, **options):
    def find(folder):
        return Model(sorted(DATA.glob(pattern)) or pytest.skip("the real data is absent"), u, options)
    return find


MODELS = {
    "roms": layout("roms"), "mitgcm": layout("mitgcm", "mirrored"), "mom6": layout("mom6-symmetric", "ring2"),
    "pop": layout("pop"), "eastward": layout("eastward"),
    "packed-roms": packed,
    "default-fill": lambda folder: packed(folder, on_land=-32767, units="m/s"),
    "missing-value": lambda folder: packed(folder, on_land=-999, missing_value=np.int16(-999)),
    "real-altimetry": real("nrt_*.nc", "ugos", u="ugos", v="vgos"),
    "real-heights": real("nrt_*.nc", "adt", ssh="adt"),
    "real-nemo": real("models/nemo-gyre/*.nc", "uoce", mask="tmask"),
    "real-pop": real("models/pop-gx1/*.nc", "urot", u="urot", v="vrot", components="east"),
    "real-mitgcm-curvilinear": real("models/mitgcm-curvilinear/*.nc", "U", u="V", v="U"),
    "real-mitgcm-latlon": real("models/mitgcm-latlon/*.nc", "U"),
}
# Merging these loses something that their files say, so no single file can have their answer.
MERGED = {
    "nemo": layout("nemo"),
    "nemo-v-first": lambda folder: Model(two_files(folder, "2-D").paths[::-1], "uo"),
    "nemo-mesh-first": lambda folder: two_files(folder, "2-D", ("depthu", "depthv"), grid_file=True),
    "nemo-mesh-alone": lambda folder: two_files(folder, "none", grid_file=True),
    "centimetres": lambda folder: two_files(folder, "1-D", units="cm/s"),
}


def in_pieces(model):
    """Cut along every axis, and joined again."""
    data = bw.open_dataset(model.paths[0]) if len(model.paths) == 1 else model.open(chunks={})
    for axis in data[model.u].dims:
        if data.sizes[axis] > 1:
            data = xr.concat([data.isel({axis: part}) for part in (slice(1), slice(1, None))], axis,
                             data_vars="minimal", coords="minimal", compat="override")
    return data


def forms(model, folder, written=True):
    yield "opened", model.open()
    yield "in chunks", model.open(chunks={})
    yield "chunked later", model.open().chunk()
    yield "sliced", model.open().isel({axis: np.arange(size) for axis, size in model.open()[model.u].sizes.items()})
    yield "in pieces", in_pieces(model)
    yield "loaded", model.open().load()
    if written:
        model.open().to_netcdf(folder / "again.nc")
        yield "written as NetCDF", xr.open_dataset(folder / "again.nc")
        for version in 2, 3:
            model.open().to_zarr(folder / f"again{version}.zarr", zarr_format=version)
            yield f"written as Zarr {version}", xr.open_zarr(folder / f"again{version}.zarr")
        yield "loaded from Zarr", xr.open_zarr(folder / "again3.zarr").load()


def census(source, **options):
    return bw.census(source, processes=1, **options)


def assert_same(table, expected, form):
    assert len(expected) > 0
    pd.testing.assert_frame_equal(table, expected, check_exact=True, obj=form)


@pytest.mark.parametrize("name", MODELS | MERGED)
def test_every_form_of_a_dataset_has_the_catalog_of_its_files(tmp_path, name):
    model = (MODELS | MERGED)[name](tmp_path)
    expected = census(model.paths, **model.options)
    for form, data in forms(model, tmp_path, written=name in MODELS):
        if name == "default-fill" and "as Zarr" in form:  # which has no default fill, so nothing marks this land
            with pytest.raises(bw.BadInput, match="mask the land"):
                census(data)
        else:
            assert_same(census(data, **model.options), expected, form)


def cut_file(path, target, box):
    """Copies the stored numbers and their attributes, as ncks does."""
    with netCDF4.Dataset(path) as whole:
        whole.set_auto_maskandscale(False)
        with netcdf_file(target, "w", version=2) as part:
            for axis, size in whole.dimensions.items():
                part.createDimension(axis, len(range(len(size))[box.get(axis, slice(None))]))
            for name, variable in whole.variables.items():
                values = variable[tuple(box.get(axis, slice(None)) for axis in variable.dimensions)]
                stored = part.createVariable(name, "d" if values.dtype == "i8" else values.dtype, variable.dimensions)
                stored[...] = values
                stored._attributes.update({key: np.ravel(value) if not isinstance(value, str) else value.encode()
                                           for key, value in variable.__dict__.items()
                                           if np.asarray(value).dtype != "i8"})
    return target


@pytest.mark.parametrize("name", MODELS | MERGED)
def test_a_part_of_a_dataset_has_the_catalog_of_that_part_of_its_files(tmp_path, name):
    model = (MODELS | MERGED)[name](tmp_path)
    data = model.open()
    planes = {axis for variable in data.data_vars.values() if variable.ndim >= data[model.u].ndim
              for axis in variable.dims[-2:]}
    box = {axis: slice(1, -1) for axis in planes} | {axis: slice(-1, None) for axis in data.dims if axis == "time"}
    cut = [cut_file(path, tmp_path / f"cut{i}.nc", box) for i, path in enumerate(model.paths)]
    expected = census(cut, **model.options)
    assert_same(census(data.isel(box), **model.options), expected, "sliced")
    assert_same(census(model.open(chunks={}).isel(box).load(), **model.options), expected, "loaded")


@pytest.mark.parametrize("name", ["missing-value", "nemo", "real-nemo", "real-pop"])
def test_every_form_gives_the_librarys_calls_one_answer(tmp_path, name):
    model = (MODELS | MERGED)[name](tmp_path)
    expected = None
    for form, data in forms(model, tmp_path):
        field, options = data[model.u], dict(processes=1)
        found = [bw.quantile(field, [0.1, 0.9], **options), bw.reduce(field, "max", dim=field.dims[-1], **options),
                 bw.label(field > 0.01, **options)["cells"]]
        expected = expected or found
        np.testing.assert_array_equal(found[1], field.max(field.dims[-1]), form)
        for ours, first in zip(found, expected):
            # From Zarr, whose attributes are JSON, xarray unpacks in float64 what it else does in float32.
            np.testing.assert_allclose(ours, first, atol=1e-7 if "Zarr" in form else 0, rtol=0, err_msg=form)


def test_the_library_refuses_land_that_xarray_has_not_masked(tmp_path):
    """Its calls give the answer for xarray's values, and xarray masks this land only once it has written it again."""
    with pytest.raises(bw.BadInput, match="has not masked the land"):
        bw.quantile(packed(tmp_path).open().u.load(), 0.5, processes=1)
    masked = packed(tmp_path, name="masked.nc").open().u.where(~LAND)
    assert bw.quantile(masked, 1, processes=1) == masked.max()


def test_land_that_xarray_loses_by_rounding_an_int32_is_found(tmp_path):
    model = packed(tmp_path, on_land=-999999999, kind="i", _FillValue=np.int32(-999999999))
    assert_same(census(model.open().load()), census(model.paths), "loaded")
    if not model.open().u.isnull().any():  # which depends on the versions of xarray and NumPy
        with pytest.raises(bw.BadInput, match="has not masked the land"):
            bw.quantile(model.open().u, 0, processes=1)


def test_dates_are_checked_in_every_form(tmp_path):
    data = MODELS["missing-value"](tmp_path).open().isel(time=[1, 0])
    data.to_netcdf(tmp_path / "backward.nc")
    expected = census(tmp_path / "backward.nc", ignore_dates=True)
    for form in data, xr.open_dataset(tmp_path / "backward.nc"):
        with pytest.raises(bw.BadInput, match="ignore.dates"):
            census(form)
        assert_same(census(form, ignore_dates=True), expected, "backward")
    assert bw.ModelGrid(tmp_path / "backward.nc", ignore_dates=True).shape[0] == 2


def test_files_that_are_packed_differently_keep_their_land_or_are_refused(tmp_path):
    paths = [*packed(tmp_path).paths, *packed(tmp_path, name="later.nc", offset=0.3).paths]
    data = xr.open_mfdataset(paths, data_vars="all")
    assert_same(census(data), census(paths), "opened")
    assert_same(census(data.isel(time=[0, 1])), census(paths[0]), "the first file")
    with pytest.raises(bw.BadInput, match="has not masked the land of u"):
        census(data.load())


def test_changed_values_are_not_packed_again(tmp_path):
    data = MODELS["missing-value"](tmp_path).open().load()
    data["u"].values[1] *= 100  # beyond what a short holds
    data["v"].values[1] *= 1e-3
    assert_same(census(data), census(data.drop_encoding()), "changed")


def test_a_merged_dataset_that_has_lost_its_stagger_is_refused(tmp_path):
    model = two_files(tmp_path, "2-D", ("depthu", "depthv"))
    model.open().to_netcdf(tmp_path / "again.nc")
    for data in (model.open() * 1, xr.open_dataset(tmp_path / "again.nc"), model.open().isel(depthu=0, depthv=0) * 1,
                 model.open().isel(y=slice(None, None, -1)), model.open().isel(x=slice(None, None, 2))):
        with pytest.raises(bw.BadInput, match='give .*stagger="after"'):
            census(data)
    assert_same(census(model.open() * 1, stagger="after"), census(model.paths), "computed")


def test_so_is_one_whose_fields_or_coordinates_were_computed(tmp_path):
    data = two_files(tmp_path, "2-D").open()
    moved = {name: (data[name].dims, data[name].values + 1, data[name].attrs) for name in ("nav_lon", "nav_lat")}
    for changed in data * 1, data.assign(uo=data.uo * 1), data.assign(vo=data.vo * 1), data.assign_coords(moved):
        with pytest.raises(bw.BadInput, match='give .*stagger="after"'):
            census(changed)


def test_coordinates_that_are_given_from_another_file_are_used(tmp_path):
    model = MODELS["eastward"](tmp_path)
    model.open()[["u", "v"]].to_netcdf(tmp_path / "flow.nc")
    data = xr.open_dataset(tmp_path / "flow.nc").assign_coords(model.open()[["lon", "lat"]].variables)
    assert_same(census(data), census(model.paths), "opened")
    assert_same(census(data.load()), census(model.paths), "loaded")


def test_merged_stores_whose_grid_is_not_the_datasets_are_refused(tmp_path):
    stores = [f"{path}.zarr" for path in two_files(tmp_path, "2-D").paths]
    for store in stores:
        xr.open_dataset(store.removesuffix(".zarr")).to_zarr(store)
    with pytest.raises(bw.BadInput, match="stagger=.none.*its files read as.*stagger=.after"):
        census(xr.merge(map(xr.open_zarr, stores), compat="override"))


def test_a_computed_field_with_two_longitudes_is_refused(tmp_path):
    """POP has those of its tracers on the same axes as those of its velocities."""
    data = MODELS["pop"](tmp_path).open().set_coords(["ULONG", "ULAT"])
    both = xr.Dataset({"TLONG": data.ULONG.variable.copy(), "TLAT": data.ULAT.variable.copy()}).merge(data)
    both["UVEL"] = both.UVEL.where(both.UVEL < 1e9).drop_encoding()
    with pytest.raises(bw.BadInput, match="which of .* is its longitude"):
        census(both)
    assert_same(census(both, x="ULONG", y="ULAT"), census(data), "computed")


def test_a_mask_that_open_mfdataset_repeats_is_the_first_files(tmp_path):
    data = MODELS["missing-value"](tmp_path).open().assign(sea=(("y", "x"), (J < 30).astype("i1")))
    for t in 0, 1:
        data.isel(time=[t]).to_netcdf(tmp_path / f"day{t}.nc")
    paths = sorted(tmp_path.glob("day*"))
    loaded = xr.open_mfdataset(paths, data_vars="all").load()
    assert_same(census(loaded, mask="sea"), census(paths, mask="sea"), "loaded")


@pytest.mark.parametrize("name", ["roms", "pop"])
def test_a_dataset_whose_velocities_no_longer_follow_its_axes_is_refused(tmp_path, name):
    data = MODELS[name](tmp_path).open()
    backward = {axis: slice(None, None, -1) for axis in data.dims if axis[0] in "xy"}
    changed = [data.isel(backward), data.isel({axis: backward[axis] for axis in backward if axis[0] == "y"}).load()]
    for form, says in zip(changed, ("reversed or transposed", "is mirrored")):
        with pytest.raises(bw.BadInput, match=says):
            census(form)
    if name == "pop":
        assert_same(census(data.transpose(..., "x", "y")), census(data), "transposed")
    assert len(census(changed[0], components="grid")) > 0


@pytest.mark.parametrize("name", ["packed-roms", "default-fill"])
def test_arithmetic_on_land_that_xarray_has_not_masked_is_refused(tmp_path, name):
    model = MODELS[name](tmp_path)
    data = model.open()
    for form in data * 2, bw.open_dataset(*model.paths).mean("time"), data.where(data.y > 1):
        with pytest.raises(bw.BadInput, match="does not mask the land of u"):
            census(form)
    masked = data.where(xr.DataArray(~LAND, dims=("y", "x"))) * 2
    assert list(census(masked)["id"]) == list(census(model.paths)["id"])


def test_a_stagger_is_missed_also_if_the_coordinates_were_computed(tmp_path):
    data = MERGED["nemo-mesh-alone"](tmp_path).open()
    for form in data * 1, data.assign(uo=data.uo * 1), MERGED["nemo"](tmp_path).open() * 1:
        with pytest.raises(bw.BadInput, match='give .*stagger="after"'):
            census(form)


def test_a_dataset_is_refused_for_what_its_files_would_be(tmp_path):
    data = MODELS["eastward"](tmp_path).open().set_coords(["lon", "lat"])
    days = [data.isel(time=[0]), data.isel(time=[1])]
    joined = dict(dim="time", data_vars="all", coords="all")
    assert_same(census(xr.concat(days, **joined)), census(data), "joined")
    with pytest.raises(bw.BadInput, match="lat has other values in snapshot 1"):
        census(xr.concat([days[0], days[1].assign_coords(lat=data.lat.copy(data=-data.lat.values))], **joined))
    assert_same(census(data.rename_vars(time="date")), census(data), "dated beside the axis")
    with pytest.raises(bw.BadInput, match="the dates of 'u' fall"):
        census(data.isel(time=[1, 0]).rename_vars(time="date"))


def test_merged_stores_are_refused_also_once_sliced_or_loaded(tmp_path):
    model = two_files(tmp_path, "2-D")
    for path in model.paths:
        xr.open_dataset(path).to_zarr(f"{path}.zarr")

    def merged():
        return xr.merge([xr.open_zarr(f"{path}.zarr") for path in model.paths], compat="override")

    for form in merged().isel(x=slice(50)), merged().load(), merged().load() * 1, merged().drop_encoding():
        with pytest.raises(bw.BadInput, match='give .*stagger="after"'):
            census(form)
    assert_same(census(merged().load(), stagger="after"), census(model.paths), "loaded")


def test_a_lazy_dataset_remembers_its_files_after_drop_encoding(tmp_path):
    with pytest.raises(bw.BadInput, match='give .*stagger="after"'):
        census(two_files(tmp_path, "2-D").open(chunks={}).drop_encoding())
    for how in {}, {"chunks": {}}:
        with pytest.raises(bw.BadInput, match="does not mask the land of u"):
            census(MODELS["packed-roms"](tmp_path).open(**how).drop_encoding())


def test_a_fill_value_shows_in_a_dataset_that_has_lost_all_its_sources(tmp_path):
    data = xr.Dataset({name: (("time", "y", "x"), np.where(LAND, netCDF4.default_fillvals["f8"], values) * 2)
                       for name, values in (("u", U), ("v", V))},
                      {"x": ("x", I[0], {"units": "km"}), "y": ("y", J[:, 0], {"units": "km"})})
    with pytest.raises(bw.BadInput, match="holds a fill value"):
        census(data)


def nemo_on_common_axes(folder):
    """The real files as NEMO wrote them before 4.2, when u and v had the same names for their axes."""
    model = MODELS["real-nemo"](folder)
    paths = []
    for path, name, grid in zip(model.paths, ("uoce", "voce"), "UV"):
        names = {f"{stem}_grid_{grid}": stem for stem in ("x", "y", "nav_lon", "nav_lat")}
        data = xr.open_dataset(path)[[name]].rename(names | {f"depth{grid.lower()}": "depth"})
        data.drop_encoding().to_netcdf(folder / path.name)
        paths.append(folder / path.name)
    return Model(paths, "uoce")


def c_grid_with_coasts(folder, step=1):
    """Each face is dry if a cell on either side of it is."""
    model = two_files(folder, "2-D")
    for path, name, axis in zip(model.paths, ("uo", "vo"), (1, 0)):
        data = xr.load_dataset(path)
        data[name].values[..., np.roll(LAND, -step, axis)] = 0
        data.to_netcdf(path)
    return model


def without_sources(data):
    return data.load().drop_encoding()


def under_other_names(data):
    """No name is NEMO's any more."""
    u, v = (name for name in data.data_vars if name[0] in "uv")
    return data.drop_attrs(deep=False).rename({u: "u", v: "v", "nav_lon": "lon", "nav_lat": "lat"})


@pytest.mark.parametrize("make", [nemo_on_common_axes, c_grid_with_coasts])
@pytest.mark.parametrize("disguise", [lambda data: data, under_other_names], ids=["as named", "renamed"])
def test_a_lost_stagger_is_refused_in_memory_and_in_a_file_that_xarray_wrote(tmp_path, make, disguise):
    model = make(tmp_path)
    data = disguise(without_sources(model.open()))
    data.to_netcdf(tmp_path / "merged.nc")
    data.to_zarr(tmp_path / "merged.zarr")
    expected = census(model.paths)
    for form in data, tmp_path / "merged.nc", tmp_path / "merged.zarr", xr.open_dataset(tmp_path / "merged.nc"):
        with pytest.raises(bw.BadInput, match="stagger.*after"):
            census(form)
        assert_same(census(form, stagger="after"), expected, "merged")


def test_nemos_names_are_trace_enough_in_open_water(tmp_path):
    data = without_sources(MERGED["nemo-v-first"](tmp_path).open().isel(x=slice(40, None)))
    data.assign_attrs(title="ocean V grid variables").to_netcdf(tmp_path / "titled.nc")
    data.rename(uo="uoce", vo="voce").to_netcdf(tmp_path / "named.nc")
    data.assign_coords(depthu=5, depthv=5).to_netcdf(tmp_path / "levels.nc")
    for form in data, *(tmp_path / f"{name}.nc" for name in ("titled", "named", "levels")):
        with pytest.raises(bw.BadInput, match="NEMO's names"):
            census(form)
    census(data, components="east")  # velocities that were turned were first put on the cells


def test_coasts_show_a_stagger_on_the_faces_before_too(tmp_path):
    with pytest.raises(bw.BadInput, match="coasts lie on different faces"):
        census(under_other_names(without_sources(c_grid_with_coasts(tmp_path, step=-1).open())))


@pytest.mark.parametrize("name", [name for name in MODELS if name not in ("packed-roms", "default-fill")])
def test_a_dataset_that_has_lost_only_its_sources_keeps_its_eddies(tmp_path, name):
    model = MODELS[name](tmp_path)
    options = model.options | {"real-pop": dict(x="lon2d", y="lat2d")}.get(name, {})
    expected = census(model.paths, **options)
    found = census(without_sources(model.open()), **options)
    assert len(expected) > 0 and list(found["cells"]) == list(expected["cells"])


@pytest.mark.parametrize("name", ["packed-roms", "default-fill"])
def test_packed_land_shows_in_a_dataset_that_has_lost_all_its_sources(tmp_path, name):
    data = without_sources(MODELS[name](tmp_path).open())
    for form in data, data.mean("time", keep_attrs=True) * 100:
        with pytest.raises(bw.BadInput, match="patch with a sharp edge"):
            census(form)
    assert len(census(data.where(xr.DataArray(~LAND, dims=("y", "x"))))) > 0


def test_so_it_does_in_a_file_of_roms_that_xarray_wrote(tmp_path):
    data = without_sources(MODELS["roms"](tmp_path).open())
    data.to_netcdf(tmp_path / "masked.nc")
    assert len(census(tmp_path / "masked.nc")) > 0
    data.assign(u=data.u.where(data.u.x_u > 9, 0.4)).to_netcdf(tmp_path / "unmasked.nc")
    with pytest.raises(bw.BadInput, match="'u' is 0.4 all over a patch"):
        census(tmp_path / "unmasked.nc")


def test_water_that_flows_evenly_is_not_taken_for_land():
    swirl = np.exp(-((I - 30) ** 2 + (J - 20) ** 2) / 18)
    fields = {"u": 0.1 - (J - 20) * swirl, "v": 0.05 + (I - 30) * swirl}
    data = xr.Dataset({name: (("y", "x"), values.astype("f4")) for name, values in fields.items()},
                      {"x": ("x", I[0], {"units": "km"}), "y": ("y", J[:, 0], {"units": "km"})})
    assert len(census(data)) == 1


@pytest.mark.parametrize("change", [
    lambda data: (data * (1 + data.x / 7 + data.y / 9)).where(data.y > 1),
    lambda data: data.rename(u="uo", v="vo") * (1 + data.x / 7 + data.y / 9),
    lambda data: data.coarsen(time=2).mean(), lambda data: data.coarsen(x=2).mean(),
    lambda data: data.assign({name: data[name].copy(data=data[name].values * 2) for name in "uv"})],
    ids=["region", "renamed", "mean in time", "mean in space", "copy"])
def test_unmasked_land_is_refused_after_any_change(tmp_path, change):
    data = MODELS["default-fill"](tmp_path).open()
    with pytest.raises(bw.BadInput, match="mask"):
        census(change(data))
    assert len(census(change(data.where(xr.DataArray(~LAND, dims=("y", "x")))))) > 0


@pytest.mark.parametrize("change", [lambda lon: lon % 360 - 360, lambda lon: (lon + 1e-9).astype("f4"),
                                    lambda lon: lon + 100], ids=["wrapped", "rounded", "shifted"])
def test_a_reversed_grid_is_refused_also_if_its_longitudes_were_changed(tmp_path, change):
    data = MODELS["pop"](tmp_path).open()
    data["ULONG"] = data.ULONG.copy(data=change(data.ULONG.values))
    assert len(census(data)) > 0
    with pytest.raises(bw.BadInput, match="is mirrored"):
        census(data.isel(y=slice(None, None, -1)))
