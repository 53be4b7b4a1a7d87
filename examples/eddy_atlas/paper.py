import numpy as np
import pandas as pd
import xarray as xr
import blockwork as bw

# Run this again when next month's files have come. The census then goes on where it stopped.
bw.census("ocean_*.nc", output="eddies.parquet", append=True, exist_ok=True,
          links="links.csv", gap=2, labels="labels.zarr", measure="sst")
tracks = bw.tracks("eddies.parquet", "tracks.nc", links="links.csv", min_length=5).load().reset_coords()
lifetimes, speeds = tracks.death - tracks.birth, tracks.mean_speed
links = pd.read_csv("links.csv")
splits, merges = links.id[links.id.duplicated()].unique(), links.next[links.next.duplicated()].unique()
temperature = tracks.sst_mean.groupby(tracks.polarity).mean()
frequency = bw.reduce(xr.open_zarr("labels.zarr").eddy.notnull(), "mean", dim="time")
sst = xr.open_mfdataset("ocean_*.nc").sst
radii = xr.Dataset(coords=dict(north=np.linspace(-3, 3, 25), east=np.linspace(-3, 3, 25)))
lat = tracks.y + radii.north * tracks.radius / 111e3
lon = tracks.x + radii.east * tracks.radius / 111e3 / np.cos(np.radians(tracks.y))
lon -= 360 * np.round((lon - sst.lon.mean()) / 360)  # an eddy may reach across the seam
composites = sst.sel(time=tracks.time, lat=lat, lon=lon, method="nearest").groupby(tracks.polarity).mean().compute()
