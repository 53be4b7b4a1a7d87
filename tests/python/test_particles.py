"""bw.advect against the same integration with SciPy's interpolator, and against exact paths."""

import sys
from pathlib import Path

import blockwork as bw
import numpy as np
import pytest
import xarray as xr
from scipy.interpolate import RegularGridInterpolator

METERS_PER_DEGREE = 6_371_000 * np.pi / 180
SMALL = {"machines": 1, "processes": 2}


@pytest.fixture(autouse=True)
def job_directories_in_scratch(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def serial_paths(u, v, x, y, start, end, steps, periods=(None, None), sphere=False):
    """The positions after each step. `u` and `v` are over (time, y, x), with times as numbers."""
    axes = [u[dim].values.astype(float) for dim in u.dims]
    velocity = np.nan_to_num(np.stack([u.values, v.values], -1).astype(float))
    for axis, period in enumerate(periods, 1):
        if axes[axis][1] < axes[axis][0]:
            axes[axis], velocity = axes[axis][::-1], np.flip(velocity, axis)
        if period:
            axes[axis] = np.append(axes[axis], axes[axis][0] + period)
            velocity = np.concatenate([velocity, velocity.take([0], axis)], axis)
    interpolate = RegularGridInterpolator(axes, velocity, bounds_error=False)

    def slope(time, at):
        y, x = (c if p is None else (c - a[0]) % p + a[0] for c, p, a in zip(at[::-1], periods, axes[1:]))
        uv = interpolate((np.full_like(x, np.clip(time, axes[0][0], axes[0][-1])), y, x)).T
        return uv / METERS_PER_DEGREE / [np.cos(np.radians(at[1])), np.ones_like(x)] if sphere else uv

    dt, path = (end - start) / steps, [np.array([x, y], float)]
    for time in start + dt * np.arange(steps):
        at = path[-1]
        k1 = slope(time, at)
        k2 = slope(time + dt / 2, at + dt / 2 * k1)
        k3 = slope(time + dt / 2, at + dt / 2 * k2)
        path.append(at + dt / 6 * (k1 + 2 * k2 + 2 * k3 + slope(time + dt, at + dt * k3)))
    return np.array([at + 0 * slope(start, at) for at in path])  # NaN outside the grid


def random_flow(random, shape=(5, 23, 31), dtype="f8", falling=False):
    y = np.cumsum(random.uniform(0.5, 1.5, shape[1]))
    coords = {"time": np.cumsum(random.uniform(1, 2, shape[0])), "y": y[::-1] if falling else y,
              "x": np.arange(shape[2]) * 0.5}
    land = random.random(shape[1:]) < 0.1
    return [xr.DataArray(np.where(land, np.nan, mean + random.normal(size=shape) / 4).astype(dtype), coords)
            for mean in (2, -0.5)]


@pytest.mark.parametrize("seed", range(12))
def test_random_flows_blocks_and_seams(seed):
    random = np.random.default_rng(seed)
    shape = (int(random.integers(2, 9)), *random.integers(8, 40, 2))
    u, v = random_flow(random, shape, random.choice(["f4", "f8"]), falling=seed % 3 == 0)
    x, y = random.uniform(-1, shape[2] / 2, 300), random.uniform(0, shape[1], 300)
    start, end = u.time.values[[0, -1] if seed % 4 else [-1, 0]]
    steps = [3, 40][seed // 2 % 2]  # a long step crosses several blocks
    how = {"step": abs(end - start) / steps, "start": start, "end": end, "record_every": 1,
           "periodic": "x" if seed % 2 else (), **SMALL}
    found = bw.advect(u, v, x, y, blocks={"y": int(random.integers(1, 8)), "x": int(random.integers(2, 8))}, **how)
    expected = serial_paths(u, v, x, y, start, end, steps, (None, shape[2] / 2 if seed % 2 else None))
    np.testing.assert_allclose(np.stack([found.x, found.y], 1), expected, atol=1e-7)
    assert np.isfinite(expected[1]).any()
    xr.testing.assert_identical(found, bw.advect(u, v, x, y, blocks={"y": 1, "x": 1}, **how))


def test_the_error_falls_with_the_fourth_power_of_the_step():
    cells = np.linspace(-2, 2, 9)
    y, x = xr.broadcast(xr.DataArray(cells, {"y": cells}), xr.DataArray(cells, {"x": cells}))
    errors = [float(abs(bw.advect(-y, x, [1], [0], step=step, duration=2, **SMALL).x - np.cos(2))[0])
              for step in (0.1, 0.05)]
    assert 15 < errors[0] / errors[1] < 17


@pytest.mark.parametrize("calendar", ["standard", "noleap"])
def test_the_sphere_from_a_file_with_dates(tmp_path, calendar):
    random = np.random.default_rng(1)
    coords = {"time": xr.date_range("2001-02-26", periods=6, calendar=calendar),
              "lon": np.arange(0, 360, 10.0), "lat": np.arange(-60, 61, 10.0)}
    flow = xr.Dataset({name: (list(coords), mean + 100 * random.normal(size=(6, 36, 13)), {"units": "cm s-1"})
                       for name, mean in [("u", 3000), ("v", 0)]}, coords)
    flow.expand_dims(depth=[5.0]).to_netcdf(tmp_path / "flow.nc", encoding={"u": {"zlib": True}})
    stored = xr.open_dataset(tmp_path / "flow.nc")
    found = bw.advect(stored.u, stored.v, flow.lon, flow.lat[2:-2], step="3h", start="2001-02-27", duration="3D",
                      periodic="lon", **SMALL)
    assert found.x.dims == ("lat", "lon") and found.time == flow.time[4] and found.x.max() > 400
    in_si = (flow / 100).assign_coords(time=np.arange(6) * 86400).transpose("time", "lat", "lon")
    x, y = (seeds.ravel() for seeds in np.meshgrid(flow.lon, flow.lat[2:-2]))
    expected = serial_paths(in_si.u, in_si.v, x, y, 86400, 4 * 86400, 24, (None, 360), sphere=True)[-1]
    np.testing.assert_allclose([found.x.values.ravel(), found.y.values.ravel()], expected, atol=1e-8)


def test_a_flow_larger_than_memory(jobs, script):
    """Its speed is the time. Of its 6 snapshots the blocks hold 4 at once, which take 540 MB."""
    job = jobs.spawn([sys.executable, script("""
        import blockwork as bw, numpy as np, xarray as xr
        coords = {"time": np.arange(6.0), "y": np.arange(2900.0), "x": np.arange(2900.0)}
        u = xr.DataArray(np.broadcast_to(np.arange(6, dtype="f4")[:, None, None], (6, 2900, 2900)), coords)
        found = bw.advect(u, u, [1440], [10], step=0.5, blocks={"y": 8, "x": 8})
        np.testing.assert_allclose([found.x[0], found.y[0]], [1440 + 5**2 / 2, 10 + 5**2 / 2])
        """), "--processes", "2", "--memory", "600M"], Path.cwd())
    assert job.wait() == 0 and "went through the disk" in job.stderr, job.stderr


@pytest.mark.parametrize("options", [
    {"blocks": {"y": 256, "x": 256}, **SMALL},
    *({"blocks": {"y": 8, "x": 8}, "machines": 3, "processes": 1, "kill": kill, "commit": commit}
      for kill, commit in [("m1@1", "auto"), ("m0@3", "auto"), ("m2@6", "every")])])
def test_65536_blocks_or_a_death_change_no_bit(options):
    random = np.random.default_rng(2)
    u, v = random_flow(random, (3, 256, 256))
    x, y = random.uniform(0, 128, 2000), random.uniform(0, 256, 2000)
    found, expected = (bw.advect(u, v, x, y, step=0.2, periodic="x", **how) for how in (options, SMALL))
    xr.testing.assert_identical(found, expected)


def test_as_a_step_of_the_analysts_own_job():
    u, v = random_flow(np.random.default_rng(3))
    job = bw.Job.like(u, blocks={"y": 2, "x": 2}, **SMALL)
    job.load(lambda block: None)
    positions = job.advect(u, v, [1, 2], [15, 16], step=0.1)
    xr.testing.assert_identical(job.run().get(positions), bw.advect(u, v, [1, 2], [15, 16], step=0.1, **SMALL))


@pytest.mark.parametrize("change, how, says", [
    (lambda f: f.expand_dims(depth=2), {}, "select one level"),
    (lambda f: f.drop_vars("x"), {}, "x has no coordinate"),
    (lambda f: f.isel(time=0), {}, "give a `duration`"),
    (lambda f: f.rename(x="lon"), {}, "unknown unit"),
    (lambda f: f.rename(x="lon").assign_attrs(units="N m-2"), {}, "m/s or cm/s"),
    (lambda f: f.isel(x=[0, 2, 1]), {}, "rise or fall"),
    (lambda f: f, {"end": 99}, "lasts only"),
    (lambda f: f, {"step": "1h"}, "plain number"),
    (lambda f: f, {"periodic": "time"}, "in order"),
    (lambda f: f, {"x": [1, 2, 3]}, "matching shapes")])
def test_a_mistake_is_refused(change, how, says):
    u, v = map(change, random_flow(np.random.default_rng(4)))
    with pytest.raises(bw.BadInput, match=says):
        bw.advect(u, v, **{"x": [1, 2], "y": [3, 4], "step": 0.1, **how})


def test_units_of_length_overrule_a_name_like_longitude(tmp_path):
    metres = {dim: (dim, [0, 500.0, 1000], {"units": "m"}) for dim in ("offshore", "longshore")}
    u = xr.DataArray(np.ones((3, 3)), metres, attrs={"units": "m/s"})
    ends = bw.advect(u, 0 * u, x=[10], y=[10], step=1, duration=100, processes=1, dir=tmp_path / "job")
    assert float(ends.x[0]) == pytest.approx(110)


@pytest.mark.parametrize("names, speed", [(("lat", "lon"), ""), (("phi", "lambda"), "m/s")])
def test_radians_are_not_taken_for_degrees_or_metres(tmp_path, names, speed):
    def end_on(axis):
        u = xr.DataArray(np.ones((3, 3)), {dim: (dim, axis, {"units": "radians"}) for dim in names},
                         attrs={"units": speed})
        return bw.advect(u, 0 * u, x=[0], y=[0], step=100, duration=100, sphere=True if axis[-1] > 1 else None,
                         processes=1, dir=tmp_path / "job").x[0]

    with pytest.raises(bw.BadInput, match="radians"):
        end_on(np.radians([-40., 0, 40]))
    assert end_on([-40., 0, 40]) == pytest.approx(np.degrees(100 / 6371e3))  # np.degrees has kept the attribute


def test_a_band_at_the_equator_is_in_degrees_if_its_longitudes_are(tmp_path):
    left_over = {"units": "radians"}
    u = xr.DataArray(np.ones((3, 3)), [("lat", [-5., 0, 5], left_over), ("lon", [120., 200, 280], left_over)])
    ends = bw.advect(u, 0 * u, x=[200], y=[0], step=100, duration=100, processes=1, dir=tmp_path / "job")
    assert ends.x[0] - 200 == pytest.approx(np.degrees(100 / 6371e3))


def eastward_flow(calendar="standard"):
    coords = {"time": xr.date_range("2000-01-01", periods=3, calendar=calendar), "lat": [-10., 0, 10],
              "lon": np.arange(0, 360, 90.)}
    u = xr.DataArray(np.ones((3, 3, 4)), coords)
    return u, 0 * u


def test_a_particle_whose_position_is_masked_is_nan():
    x = np.ma.masked_equal([20., -999], -999)
    found = bw.advect(*eastward_flow(), x, 0, step="6h", periodic="lon", **SMALL)
    np.testing.assert_allclose(found.x, [20 + 2 * 86400 / METERS_PER_DEGREE, np.nan])


@pytest.mark.parametrize("start, hours", [("2000-01-02T06:00:00+02:00", 20), ("2000-01-02 06:00 -0130", 16.5),
                                          ("2000-01-02T06:00Z", 18), ("2000-01-02", 24),
                                          ("2000-01-02 06+02", 20)])
def test_a_time_zone_counts_in_a_models_calendar_too(start, hours):
    found = bw.advect(*eastward_flow("noleap"), [20], [0], step="6h", start=start, **SMALL)
    np.testing.assert_allclose(found.x, 20 + hours * 3600 / METERS_PER_DEGREE)
