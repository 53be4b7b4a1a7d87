"""A record of which a few snapshots take the census about 50 times as long as the others."""
import os
import random
from pathlib import Path

import numpy as np
from harness import SCRATCH

SHAPE = (1, 8, 1200, 1800)
CALM_FOR_EACH_BUSY = 39


def write_snapshot(path: Path, is_busy: bool) -> None:
    """A busy one is deflated noise, with eddies all over. A calm one is plain, and 98% land."""
    import netCDF4

    noise = np.random.default_rng(int(is_busy))
    axes: dict[str, tuple[np.ndarray, str]]
    axes = {"time": (np.zeros(1), "days since 2001-01-01"), "depth": (np.arange(SHAPE[1]), "m"),
            "lat": (np.linspace(-70, 70, SHAPE[2]), "degrees_north"),
            "lon": (np.arange(SHAPE[3]) * 360 / SHAPE[3], "degrees_east")}
    with netCDF4.Dataset(path, "w") as file:
        for name, (values, units) in axes.items():
            file.createDimension(name, len(values))
            file.createVariable(name, "f8", name).units = units
            file[name][:] = values
        for name in "uv":
            speeds = noise.normal(size=SHAPE[2:]) + 0.5 * noise.normal(size=SHAPE)
            if not is_busy:
                speeds[:, :, SHAPE[2] // 50:] = np.nan
            file.createVariable(name, "f8" if is_busy else "f4", list(axes), zlib=is_busy, shuffle=False)[:] = speeds


def uneven_ocean(snapshots: int) -> list[str]:
    """The census's arguments for the busy snapshots at random places, and for the same with those first."""
    folder = SCRATCH / "uneven"
    folder.mkdir(parents=True, exist_ok=True)
    paths = []
    for index in range(snapshots):
        kind = "busy" if index < snapshots // (CALM_FOR_EACH_BUSY + 1) else "calm"
        if not (original := folder / f"{kind}.nc").exists():
            write_snapshot(original, kind == "busy")
        paths.append(folder / f"{kind}{index}.nc")
        if not paths[-1].exists():
            os.link(original, paths[-1])
    orders = random.Random(1).sample(paths, snapshots), paths
    return [f"{' '.join(map(str, order))} --ignore-dates --smooth 2 --blocks {snapshots},1,4,1" for order in orders]
