"""The finite-time Lyapunov exponent (FTLE) of a double gyre, from particles. It draws ftle.png.

Particles start on a lattice. Where neighbors end far apart, a ridge of the FTLE marks a barrier
between two bodies of water. The flow is made up, so that the example needs no file.
"""
import matplotlib.pyplot as plt
import numpy as np
import xarray as xr
from scipy.integrate import solve_ivp

import blockwork as bw


def double_gyre(time, x, y):
    sway = 0.25 * np.sin(2 * np.pi * time / 10)
    phase = np.pi * (sway * x**2 + (1 - 2 * sway) * x)
    return (-0.1 * np.pi * np.sin(phase) * np.cos(np.pi * y),
            0.1 * np.pi * np.cos(phase) * np.sin(np.pi * y) * (2 * sway * x + 1 - 2 * sway))


def axis(name, first, last, count):
    return xr.DataArray(np.linspace(first, last, count), {name: np.linspace(first, last, count)})


u, v = double_gyre(axis("time", 0, 12, 121), axis("x", 0, 2, 201), axis("y", 0, 1, 101))

# The analysis: the greatest stretching of the map from the start to the end.
ends = bw.advect(u, v, x=axis("x0", 0.005, 1.995, 400), y=axis("y0", 0.005, 0.995, 200), step=0.1, duration=12)
gradient = np.moveaxis([[ends[to].differentiate(by) for by in ("x0", "y0")] for to in "xy"], (0, 1), (2, 3))
ftle = ends.x.copy(data=np.log(np.linalg.norm(gradient, 2, axis=(2, 3))) / 12).rename("FTLE")
print(f"the greatest FTLE is {float(ftle.max()):.2f}")

# SciPy follows some of the particles through the exact flow. Those on a ridge drift apart from it.
some = ends.isel(x0=slice(20, None, 40), y0=slice(20, None, 40)).stack(particle=[...])
exact = solve_ivp(lambda time, at: np.concatenate(double_gyre(time, *at.reshape(2, -1))), (0, 12),
                  np.concatenate([some.x0, some.y0]), rtol=1e-9).y[:, -1].reshape(2, -1)
assert np.median(np.hypot(some.x - exact[0], some.y - exact[1])) < 0.005 and ftle.max() > 0.3

figure, axes = plt.subplots(figsize=(5.4, 2.4), layout="constrained")
ftle.plot(ax=axes, cmap="magma", vmin=0)
axes.set(title="FTLE over 12 units of time", xlabel="x", ylabel="y")
figure.savefig("ftle.png", dpi=80)
