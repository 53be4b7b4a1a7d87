"""Opens files of tracks with other programs, and compares what those see. See track_readers.sh."""

import sys

import netCDF4
import numpy as np


def with_py_eddy_tracker(path, ours):
    import matplotlib.pyplot as plt
    from py_eddy_tracker.observations.tracking import TrackEddiesObservations

    atlas = TrackEddiesObservations.load_file(path)
    seen = atlas.virtual == 0
    assert atlas.nb_tracks == len(ours["length"]) and not seen.all() and repr(atlas)
    np.testing.assert_array_equal(atlas.nb_obs_by_track, ours["death"] - ours["birth"] + 1)
    np.testing.assert_array_equal(atlas.time[seen], ours["time"] + 18628)  # the days from 1950 to 2001
    np.testing.assert_array_equal(atlas.type_cyc[seen], -ours["polarity"])
    np.testing.assert_allclose(atlas.radius_e[seen], ours["radius"], 1e-6)
    # It has float32 positions and a slightly smaller Earth. Interpolated eddies lie off the great circle.
    whole, distances = atlas.nb_obs_by_track == ours["length"], np.bincount(atlas.track, atlas.distance_to_next())
    np.testing.assert_allclose(distances[whole], ours["distance"][whole], 1e-5, 30)
    long = atlas.extract_with_length((5, -1))
    long.plot(plt.gca(), ref=0)
    long.write_file(filename="again.nc")
    assert len(TrackEddiesObservations.load_file("again.nc")) == len(long) > 0


def with_readers_of_cf(path, ours):
    import cfdm
    import clouddrift
    import xarray

    radius, = (field for field in cfdm.read(path) if field.nc_get_variable() == "radius")
    assert radius.data.get_compression_type() == "ragged contiguous"
    np.testing.assert_array_equal(radius.data.array.count(axis=1), ours["length"])
    np.testing.assert_allclose(radius.data.array.compressed(), ours["radius"], 1e-8)
    np.testing.assert_allclose(radius.construct("latitude").data.array.compressed(), ours["y"], 1e-8)
    np.testing.assert_array_equal(radius.construct("cf_role=trajectory_id").data.array, ours["trajectory"])
    assert radius.construct("time").shape == radius.shape
    dataset = xarray.open_dataset(path)
    births = [times[0] for times in clouddrift.ragged.unpack(dataset.time.values, dataset.length.values)]
    np.testing.assert_array_equal(births, dataset.birth)


with netCDF4.Dataset("cf-nc.nc") as file:
    variables = {name: np.array(variable[:]) for name, variable in file.variables.items()}
for name in sys.argv[1:]:
    (with_readers_of_cf if name.startswith("cf") else with_py_eddy_tracker)(name, variables)
    print(name, "opens, with", len(variables["length"]), "tracks")
