"""The mean of u over time, from a Zarr store in S3. Prints the seconds from opening to the answer, and a checksum.

    time_mean.py blockwork|xarray+blockwork|dask|tensorstore BUCKET KEY
"""
import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

CORES = 16


def with_obstore(bucket, key):
    import obstore.store
    import xarray
    import zarr

    store = obstore.store.S3Store(bucket, prefix=key, endpoint=os.environ["AWS_ENDPOINT_URL"],
                                  client_options=dict(allow_http=True))
    return lambda **options: xarray.open_zarr(zarr.storage.ObjectStore(store, read_only=True), **options).u


def blockwork(bucket, key):
    import xarray  # noqa: F401, in which it gives its answer

    import blockwork as bw

    return lambda: bw.reduce(bw.open(f"s3://{bucket}/{key}", "u"), "mean", "time", processes=CORES)


def xarray_and_blockwork(bucket, key):
    import blockwork as bw

    open_u = with_obstore(bucket, key)
    return lambda: bw.reduce(open_u(), "mean", "time", processes=CORES)


def dask(bucket, key):
    """Starting its workers is not timed, and small chunks are read in groups, as its guide advises."""
    import distributed

    client = distributed.Client(n_workers=CORES, threads_per_worker=4, dashboard_address=None)
    client.run(lambda: with_obstore(bucket, key) and None)
    open_u = with_obstore(bucket, key)
    return lambda: open_u(chunks=dict(time=4, depth=1, y=-1, x=-1)).mean("time").values


def tensorstore(bucket, key):
    """It only reads, so threads sum each level with NumPy, in double precision."""
    import tensorstore as ts

    def run():
        place = dict(driver="s3", bucket=bucket, path=f"{key}/u/", endpoint=os.environ["AWS_ENDPOINT_URL"],
                     aws_region="us-east-1")
        limits = dict(s3_request_concurrency=dict(limit=256), data_copy_concurrency=dict(limit=CORES))
        u = ts.open(dict(driver="zarr", kvstore=place, context=limits), read=True).result()

        def mean_of_level(level):
            total, count = np.zeros(u.shape[2:]), np.zeros(u.shape[2:], "i4")
            for read in [u[snapshot, level].read() for snapshot in range(u.shape[0])]:
                cells = read.result()
                is_sea = cells != u.fill_value
                np.add(total, cells, out=total, where=is_sea)
                count += is_sea
            return total / np.where(count > 0, count, np.nan)

        with ThreadPoolExecutor(CORES) as pool:
            return np.stack(list(pool.map(mean_of_level, range(u.shape[1]))))

    return run


if __name__ == "__main__":
    contender, *place = sys.argv[1:]
    del sys.argv[1:]
    compute = globals()[contender.replace("+", "_and_")](*place)
    start = time.monotonic()
    mean = np.asarray(compute())
    print(json.dumps(dict(seconds=time.monotonic() - start, checksum=float(np.nanmean(np.abs(mean), dtype="f8")))))
