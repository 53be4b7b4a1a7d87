"""Web servers that give no strong ETag, or that answer a range of a whole file with status 200."""

import email.utils
import http.server
import itertools
import os
import re
import subprocess
import sys
import time

import pytest
import xarray as xr
from harness import blockwork
from web_server import running

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
LONG_AGO = 1_500_000_000


def serving(folder, etag=None, whole=206, has_ranges=True, before=lambda path: None):
    """It gives Last-Modified, and `etag` for every file. `whole` is the status for a range that covers its file."""
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, wbufsize = "HTTP/1.1", -1

        def do_GET(self):
            path, status, headers, body = folder / self.path[1:], 404, {}, b""
            before(path)
            if path.is_file():
                status, body = 200, path.read_bytes()
                headers = {"Last-Modified": email.utils.formatdate(path.stat().st_mtime, usegmt=True)}
                headers |= ({"ETag": etag} if etag else {}) | ({"Accept-Ranges": "bytes"} if has_ranges else {})
                if has_ranges and (asked := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))):
                    first, last = int(asked[1]), min(int(asked[2]), len(body) - 1)
                    if whole == 206 or last + 1 - first < len(body):
                        headers["Content-Range"] = f"bytes {first}-{last}/{len(body)}"
                        status, body = 206, body[first:last + 1]
            if self.headers.get("If-Match", "strong") not in ("strong", etag):
                status, headers, body = 412, {}, b""
            self.send_response(status)
            for name, value in {"Content-Length": len(body), **headers}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body * (self.command == "GET"))

        do_HEAD = do_GET

        def log_message(self, *_):
            pass

    return running(Handler)


def publish(folder, name, shape="2,1,64,128", seed=1):
    blockwork(f"synth {shape} --seed {seed} -o", made := folder / f"made{seed}.nc").check_returncode()
    if name.endswith(".zarr"):
        data = xr.load_dataset(made).drop_encoding()
        data.to_zarr(folder / name, zarr_format=2, encoding={one: {"chunks": (1, 1, 64, 64)} for one in "uv"})
    else:
        (folder / name).write_bytes(made.read_bytes())
    for path in [folder / name, *(folder / name).rglob("*")]:
        os.utime(path, (LONG_AGO, LONG_AGO))
    return folder / name


def catalog(source, folder):
    done = blockwork("census --processes 2", source, "-o", folder / "eddies.csv")
    assert done.returncode == 0, done.stderr
    return (folder / "eddies.csv").read_bytes()


@pytest.mark.parametrize("name, shape",
                         [("small.nc", "2,1,64,128"), ("large.nc", "2,1,256,512"), ("a.zarr", "2,1,64,128")])
@pytest.mark.parametrize("etag, whole", [(None, 206), ('W/"weak"', 200), ('"strong"', 200)])
def test_the_catalog_is_that_of_the_local_file(tmp_path, name, shape, etag, whole):
    expected = catalog(publish(tmp_path, name, shape), tmp_path)
    with serving(tmp_path, etag, whole) as url:
        assert catalog(f"{url}/{name}", tmp_path) == expected


@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
@pytest.mark.parametrize("server", [{}, {"etag": 'W/"weak"'}, {"has_ranges": False}], ids=str)
def test_what_xarray_has_opened_there_is_read(tmp_path, script, name, server):
    if name == "a.nc" and "has_ranges" in server:
        server = {"whole": 200}
    publish(tmp_path, name, "2,1,256,256")
    job = script("""
        import sys, fsspec, xarray as xr, blockwork as bw
        url = sys.argv[1]
        u = (xr.open_dataset(fsspec.open(url).open()) if url.endswith(".nc") else xr.open_zarr(url)).u[:, :, 3:]
        assert bw.reduce(u, "max", u.dims[0], processes=1).variable.equals(u.max(u.dims[0]).variable)
    """)
    with serving(tmp_path, **server) as url:
        subprocess.run([sys.executable, job, f"{url}/{name}"], cwd=tmp_path, check=True)


@pytest.mark.parametrize("change", ["time", "size"])
def test_a_file_that_changes_after_it_was_opened_is_noticed_by_its_time_or_size(tmp_path, change):
    path, requests = publish(tmp_path, "a.nc", "2,1,256,512"), itertools.count()

    def change_it(_):
        if next(requests) == 1:
            with path.open("ab") as file:
                file.write(b"\0" * (change == "size"))
            os.utime(path, (LONG_AGO, LONG_AGO + (change == "time")))

    with serving(tmp_path, before=change_it) as url:
        done = blockwork(f"census {url}/a.nc -o", tmp_path / "eddies.csv")
    assert done.returncode == 2 and "changed" in done.stderr


def test_a_file_that_is_written_again_within_the_second_is_not_mixed_with_its_first_version(tmp_path):
    later = publish(tmp_path, "later.nc", "2,1,256,512", seed=2)
    expected, requests = catalog(later, tmp_path), []
    path = publish(tmp_path, "a.nc", "2,1,256,512")

    def write_again(_):
        requests.append(time.time())
        if len(requests) == 2:
            path.write_bytes(later.read_bytes())
        os.utime(path, (requests[0], requests[0]))

    with serving(tmp_path, before=write_again) as url:
        assert catalog(f"{url}/a.nc", tmp_path) == expected


def test_a_server_that_gives_the_present_as_every_files_time_is_refused(tmp_path):
    path = publish(tmp_path, "a.nc")
    with serving(tmp_path, before=lambda _: os.utime(path)) as url:
        done = blockwork(f"census {url}/a.nc -o", tmp_path / "eddies.csv")
    assert done.returncode == 2 and "a change would go unnoticed" in done.stderr
