"""One ocean, and each way in which the NetCDF library, NCO, CDO, xarray and zarr offer to store it."""

import os
import subprocess
from collections import namedtuple

import netCDF4
import numcodecs as nc
import numpy as np
import xarray as xr
import zarr

LON, LAT, DAYS = np.arange(10, 30, 0.25), np.arange(30, 45, 0.25), np.array([0, 1, 2, 3, 400.0])
LAND = (LON > 27) & (LAT[:, None] > 42)
DIMS = "time", "lat", "lon"

# `write` stores the ocean in the working directory, and returns its path. `read_back` gives u and v as that writer
# reads them. A way that may be refused has the words of the refusal, and a `remedy` that does what it says.
Way = namedtuple("Way", "write read_back refusal remedy", defaults=(None, None))
WAYS = {}


def ocean():
    u = v = 0
    for east, north, sense in (15, 35, 1), (24, 41, -1):
        x = (LON - east - 0.1 * np.arange(len(DAYS))[:, None, None]) * np.cos(np.radians(north))
        y = LAT[:, None] - north
        swirl = sense * np.exp(-x * x - y * y)
        u, v = u - y * swirl, v + x * swirl
    fields = {name: (DIMS, np.where(LAND, np.nan, one + 0.01).astype("f4"), dict(units="m s-1"))
              for name, one in dict(u=u, v=v).items()}
    return xr.Dataset(fields, dict(time=("time", DAYS, dict(units="days since 2020-01-01")),
                                   lat=("lat", LAT, dict(units="degrees_north")),
                                   lon=("lon", LON, dict(units="degrees_east"))))


def saved(data, path="source.nc", fill=1e20, format="NETCDF4", **encoding):
    data.to_netcdf(path, format=format, encoding={name: dict(_FillValue=None) for name in DIMS} | {
        name: dict(_FillValue=fill, **encoding) for name in "uv"})
    return path


def run(command):
    done = subprocess.run(command, shell=True, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def url(path, mode="nczarr"):
    return f"file://{os.getcwd()}/{path}#mode={mode},file" if path.endswith(".zarr") else path


def by_netcdf4(path, mode="nczarr"):
    with netCDF4.Dataset(url(path, mode)) as file:
        return [np.ma.filled(file[name][:].astype(float), np.nan) for name in "uv"]


def by_xarray(path):
    with xr.open_dataset(path, engine="zarr" if path.endswith(".zarr") else None, decode_times=False) as data:
        return [data[name].values for name in "uv"]


# The netCDF4 package.

def add_netcdf4(name, path="sea.nc", mode="nczarr", format="NETCDF4", dtype="f4", attrs={}, refusal=None, **storage):
    def write(**storage):
        with netCDF4.Dataset(url(path, mode), "w", format=format) as file:
            for name, one in reversed([*ocean().variables.items()]):
                if one.ndim == 1:
                    file.createDimension(name, one.size)
                own = storage if one.ndim > 1 else {key: storage[key] for key in ("zlib",) if key in storage}
                variable = file.createVariable(name, dtype if one.ndim > 1 else "f8", one.dims, **own)
                variable.setncatts(one.attrs | (attrs if one.ndim > 1 else {}))
                variable[:] = np.ma.masked_array(np.nan_to_num(one.values), np.isnan(one.values))
        return path

    WAYS["netCDF4 " + name] = Way(lambda: write(**storage), lambda path: by_netcdf4(path, mode), refusal,
                                  lambda path: write(compression="zstd"))


for format in "NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA", "NETCDF4_CLASSIC":
    add_netcdf4(format, format=format)
for container, place in dict(HDF5={}, nczarr=dict(path="sea.zarr"), zarr=dict(path="sea.zarr", mode="zarr")).items():
    for codec in "zstd", "bzip2", "blosc_lz", "blosc_lz4", "blosc_lz4hc", "blosc_zlib", "blosc_zstd":
        add_netcdf4(f"{container} {codec}", **place, compression=codec, fill_value=-9999)
    add_netcdf4(f"{container} szip", **place, compression="szip", refusal=place and "unknown codec 'szip'")
    for dtype in "f4", "f8":
        add_netcdf4(f"{container} shuffled {dtype}", **place, dtype=dtype, zlib=True, chunksizes=(2, 25, 33))
    add_netcdf4(f"{container} checksum", **place, dtype="f8", zlib=True, fletcher32=True, fill_value=np.nan)
    add_netcdf4(f"{container} big-endian", **place, dtype=">f4", endian="big", fill_value=1e20)
    add_netcdf4(f"{container} unfilled", **place, fill_value=False)
    for dtype, scale in ("i1", 1 / 128), ("i2", 1e-4), ("i4", 1e-8), ("i8", 1e-8):
        add_netcdf4(f"{container} packed {dtype}", **place, dtype=dtype, zlib=True, attrs=dict(scale_factor=scale),
                    fill_value=-128 if dtype == "i1" else None)
    add_netcdf4(f"{container} unsigned", **place, dtype="u2", zlib=True, attrs=dict(scale_factor=1e-4, add_offset=-3.0))
    for mode in "BitGroom", "BitRound", "GranularBitRound":
        add_netcdf4(f"{container} {mode}", **place, zlib=True, quantize_mode=mode, fill_value=1e20,
                    significant_digits=9 if mode == "BitRound" else 3)
add_netcdf4("least significant digit", zlib=True, least_significant_digit=3)


# nccopy, NCO and CDO. Each reads its file back into a plain one.

def add_command(command, path="sea.nc", back="nccopy -k nc4 {} back.nc", mode="nczarr", fill=1e20, before="",
                order=1, refusal=None, remedy=None, name=""):
    def write(before=before, order=order):
        saved(ocean().isel(lat=slice(None, None, order), lon=slice(None, None, order)), fill=fill)
        run(f"{before and before + ' source.nc &&'} {command} source.nc '{url(path, mode)}'")
        return path

    def read_back(path):
        if mode == "zarr":  # which has no types for its attributes, so that nccopy cannot copy them
            return by_netcdf4(path, mode)
        run(back.format(f"'{url(path, mode)}'"))
        return by_netcdf4("back.nc")

    WAYS[" ".join(filter(None, [command, mode * path.endswith(".zarr"), name]))] = Way(
        write, read_back, refusal, lambda path: remedy(path, write))


for options in "-k nc3", "-k nc6", "-k cdf5", "-k nc7 -d 1", "-d 5 -s -c time/2,lat/7,lon/9", "-F u,4,32,8":
    add_command("nccopy " + options)
for mode in "nczarr", "zarr":
    add_command("nccopy", "sea.zarr", mode=mode)
    add_command("ncks -O", "sea.zarr", mode=mode)
    add_command("ncks -O", "sea.zarr", mode=mode, fill=-99.0, name="with a small fill")
    add_command("ncks -O", "sea.zarr", mode=mode, fill=np.nan, name="with a fill of NaN")

for options in "-3", "-5", "-6", "-7 -L 1", "-4 -L 9 --cnk_dmn lat,7", "--mk_rec_dmn time -3", "-4 --cmp='shf|dfl,1'", \
        "-4 --cmp='f32|shf|dfl,1'":
    add_command("ncks -O " + options)
for algorithm in range(9):
    add_command(f"ncks -O -4 -L 1 --baa={algorithm} --ppc u,v={9 if algorithm == 8 else 3}")
add_command("ncks -O -4 -L 1 --ppc u,v=.3")


def mask_land(path, write):
    data = xr.load_dataset(path, decode_times=False)
    return saved(data.where(abs(data.u) <= 500), "mended.nc")


for codec in "btg,3", "gbr,3", "btr,9":
    add_command(f"ncks -O -4 --cmp='{codec}|shf|dfl,1'", remedy=mask_land,
                refusal=r"mask the land with \.where\(abs\(u\) <= ")

REFILL = "ncatted -O -a _FillValue,u,o,f,{0} -a _FillValue,v,o,f,{0}"
UNPACK = "ncpdq -O -U {} back.nc"
for packing in "flt_sht", "hgh_sht", "nxt_lsr":
    add_command(f"ncpdq -O -M {packing}", back=UNPACK, before=REFILL.format(-32767))
add_command("ncpdq -O -M flt_byt", back=UNPACK, before=REFILL.format(-128))
add_command("ncpdq -O -M flt_dbl", back=UNPACK)
add_command("ncpdq -O", back=UNPACK, name="with a missing_value left over",
            before="ncatted -O -a missing_value,u,o,f,1e20 -a missing_value,v,o,f,-1e10 source.nc && "
            + REFILL.format(-32767))
# The scale comes out as NaN only if the first cell is land.
for order, says in (1, "_FillValue of NaN"), (-1, "scale_factor -?nan"):
    add_command("ncpdq -O", back=UNPACK, fill=np.nan, order=order, name=f"with a {says}",
                refusal=says + ".*_FillValue,,o,f,-32767",
                remedy=lambda path, write: write(before=REFILL.format(-32767), order=1))

BY_CDO = "cdo -s -O -b F64 -f nc4 copy {} back.nc"
for options in "-f nc1", "-f nc2", "-f nc5", "-f nc4c -z zip_1", "-f nc4 -z zip_9 -k lines", "-f nc4 -z szip", \
        "-b F64", "-a", "-r -setreftime,1950-01-01,12:00:00,hours":
    add_command(f"cdo -s {options} -copy", back=BY_CDO)
for bits in "I8", "I16", "U8", "U16":  # With 32 bits, CDO itself fails on this ocean.
    add_command(f"cdo -s -f nc4 -b {bits} pack", back=BY_CDO)
add_command("cdo -s -f nc4 -z zip bitrounding,numbits=9", back=BY_CDO)
add_command("cdo -s setmissval,nan", back=BY_CDO)
add_command("cdo -s setmissval,-9e33", back=BY_CDO)


# xarray and zarr.

def add_xarray(name, how, refusal=None, **encoding):
    def write(**encoding):
        data, own = xr.decode_cf(ocean()), dict(encoding=dict(u=encoding, v=encoding))
        if "zarr_format" in how:
            data.to_zarr("sea.zarr", mode="w", **how, **own)
            return "sea.zarr"
        data.to_netcdf("sea.nc", **how, **own)
        return "sea.nc"

    WAYS["xarray " + name] = Way(lambda: write(**encoding), by_xarray, refusal, lambda path: write())


PACKINGS = {"plain": {}, "missing_value": dict(_FillValue=None, missing_value=-9999.0),
            "int16": dict(dtype="i2", scale_factor=np.float32(1e-4), add_offset=np.float32(0.1), _FillValue=-32768),
            "marked unsigned": dict(dtype="i2", _Unsigned="true", scale_factor=1e-4, add_offset=-3.2, _FillValue=-1),
            "marked signed": dict(dtype="u2", _Unsigned="false", scale_factor=1e-4, _FillValue=32767)}
for container, how in {"scipy": dict(engine="scipy"), "netcdf4": dict(engine="netcdf4"),
                       "h5netcdf": dict(engine="h5netcdf"), "zarr 2": dict(zarr_format=2),
                       "zarr 3": dict(zarr_format=3, consolidated=False)}.items():
    for packing, encoding in PACKINGS.items():
        if (container, packing) != ("scipy", "marked signed"):
            add_xarray(f"{container} {packing}", how, **encoding)
add_xarray("h5netcdf gzip", dict(engine="h5netcdf"), compression="gzip", shuffle=True, fletcher32=True)
add_xarray("h5netcdf lzf", dict(engine="h5netcdf"), "unknown codec lzf", compression="lzf")
add_xarray("float16", dict(zarr_format=2), "does not hold integers, float32 or float64", dtype="f2")
add_xarray("shards", dict(zarr_format=3), chunks=(1, 20, 20), shards=(2, 40, 40))


def add_zarr(name, version, refusal=None, time="f8", land=np.nan, **storage):
    def write(**storage):
        group = zarr.open_group("sea.zarr", mode="w", zarr_format=version)
        for name, one in ocean().variables.items():
            values, attrs = np.nan_to_num(one.values, nan=land), dict(one.attrs)
            if name == "time" and time != "f8":
                values, attrs = (np.datetime64("2020-01-01") + values.astype("m8[D]")).astype(time), {}
            if one.ndim > 1 and land == land:
                attrs["missing_value"] = land
            names = dict(attributes=attrs | dict(_ARRAY_DIMENSIONS=one.dims)) if version == 2 else dict(
                attributes=attrs, dimension_names=one.dims)
            own = dict(fill_value=np.nan) | storage if one.ndim > 1 else {}
            group.create_array(name, data=values, **names, **own)
        return "sea.zarr"

    def read_back(path):
        return [np.where(one == land, np.nan, one) for one in (zarr.open_group(path)[name][:] for name in "uv")]

    WAYS[f"zarr {version} {name}"] = Way(lambda: write(**storage), read_back, refusal, lambda path: write())


def of_version(version, codec):
    config = codec.get_config()
    return codec if version == 2 else dict(name="numcodecs." + config.pop("id"), configuration=config)


for version in 2, 3:
    for codec in (nc.Blosc(shuffle=2), nc.Zstd(checksum=True), nc.GZip(), nc.Zlib(), nc.LZ4(), nc.BZ2(), nc.Shuffle(2),
                  nc.CRC32C(), nc.Fletcher32()):
        add_zarr(codec.codec_id, version, compressors=[of_version(version, codec)])
    for codec in nc.LZMA(), nc.CRC32(), nc.Adler32(), nc.JenkinsLookup3(), nc.CRC32C(location="start"):
        add_zarr(f"{codec.codec_id} refused", version, "unknown codec", compressors=[of_version(version, codec)])
    for codec, land in ((nc.BitRound(9), np.nan), (nc.Quantize(3, "f4"), -9999.0), (nc.AsType("f8", "f4"), -9999.0),
                        (nc.FixedScaleOffset(0, 1024, "f4", "i2"), -16.0)):
        add_zarr(codec.codec_id, version, land=land, filters=[of_version(version, codec)])
    for time in "M8[ns]", "M8[D]", "M8[6h]":
        add_zarr(time, version, time=time)
add_zarr("delta", 2, filters=[nc.Delta("i4")])
add_zarr("F", 2, order="F", chunks=(2, 25, 33))
add_zarr("slashes", 2, chunks=(1, 10, 10), chunk_key_encoding=dict(name="v2", separator="/"))
add_zarr("transposed", 3, filters=[zarr.codecs.TransposeCodec(order=(2, 0, 1))], chunks=(2, 25, 33))
add_zarr("big-endian", 3, serializer=zarr.codecs.BytesCodec(endian="big"))
for codec in zarr.codecs.BloscCodec(), zarr.codecs.GzipCodec(), zarr.codecs.ZstdCodec(), zarr.codecs.Crc32cCodec():
    add_zarr(type(codec).__name__, 3, compressors=[codec], chunks=(1, 10, 10), shards=(5, 30, 40))
