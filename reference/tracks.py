"""The executable form of docs/spec/tracks.md, in pandas. It shares no code with `blockwork tracks`."""

import numpy as np
import pandas as pd

EARTH_RADIUS_METRES = 6_371_000


def bridged(eddies: pd.DataFrame, links: pd.DataFrame) -> pd.DataFrame:
    """The catalog, in which each track that continues another across a gap has that one's name."""
    ranked = links.sort_values(["gap", "overlap", "id", "next"], ascending=[True, False, True, True])
    bridges = ranked[~ranked.id.duplicated() & ~ranked.next.duplicated() & (ranked.gap > 0)].sort_values("next")
    names: dict[int, int] = {}
    for earlier, later in zip(eddies.set_index("id").track[bridges.id], bridges.next):
        names[later] = names.get(earlier, earlier)
    return eddies.assign(track=[names.get(track, track) for track in eddies.track])


def tracks(eddies: pd.DataFrame, min_length: int = 1,
           metres: tuple[float, float] | None = None) -> tuple[pd.DataFrame, pd.DataFrame]:
    """The rows along `obs` and along `trajectory`.

    `eddies.time` counts seconds or snapshots. On a plane, `metres` has the sizes of the units of x and y.
    """
    obs = eddies[eddies.groupby("track").id.transform("size") >= min_length].sort_values("track", kind="stable")
    if metres:
        points = np.stack([obs.x * metres[0], obs.y * metres[1]])
    else:
        east, north = np.radians(obs.x), np.radians(obs.y)
        points = np.stack([np.cos(north) * np.cos(east), np.cos(north) * np.sin(east), np.sin(north)])
    chords = np.linalg.norm(np.diff(points, prepend=points[:, :1]), axis=0) * obs.track.duplicated().to_numpy()
    steps = chords if metres else 2 * EARTH_RADIUS_METRES * np.arcsin(chords / 2)
    each = obs[["track", "time"]].assign(step=steps).groupby("track").agg(
        length=("time", "size"), birth=("time", "first"), death=("time", "last"), distance=("step", "sum"))
    each["mean_speed"] = each.distance / (each.death - each.birth).abs()
    return obs, each.rename_axis("trajectory")
