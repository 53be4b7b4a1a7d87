"""A worker inherits nothing live from the script, and reads remote arrays through a process of its own."""

import concurrent.futures
import email.utils
import hashlib
import http.server
import os
import re
import select
import signal
import socket
import subprocess
import sys
import tempfile
import textwrap
import threading
import time
from urllib.parse import unquote

import numpy as np
import pytest
import xarray as xr
import zarr
from harness import BLOCKWORK

import blockwork as bw

STEPS = 32


def write(folder, first):
    cells = np.broadcast_to(np.arange(first, first + STEPS, dtype="f4")[:, None, None], (STEPS, 8, 8))
    sea = xr.Dataset({"u": (("time", "y", "x"), cells)})
    folder.mkdir()
    sea.to_netcdf(folder / "u.nc", engine="netcdf4", encoding={"u": {"chunksizes": (1, 8, 8)}})
    sea.to_zarr(folder / "u.zarr", consolidated=False, encoding={"u": {"chunks": (1, 8, 8)}})
    dds = f"Dataset {{\n Float32 u[time = {STEPS}][y = 8][x = 8];\n}} u;\n"
    (folder / "u.dds").write_text(dds)
    (folder / "u.das").write_text("Attributes {\n}\n")


class Server(http.server.BaseHTTPRequestHandler):
    """Serves ranges of files, and `u` by OPeNDAP, over connections that it keeps open. It serves the folder
    `new` in place of `old` once there is a file named `replace`."""

    protocol_version, wbufsize = "HTTP/1.1", -1

    def do_GET(self):
        version = "new" if (self.server.folder / "replace").exists() else "old"
        while (self.server.folder / "stall").exists():
            time.sleep(0.1)
        path, _, query = self.path.partition("?")
        file = self.server.folder / version / path.lstrip("/")
        data = self.opendap(version, query) if path == "/u.dods" else file.read_bytes() if file.is_file() else None
        first, _, last = self.headers.get("Range", "=0-").partition("=")[2].partition("-")
        body = (data or b"")[int(first):int(last) + 1 if last else None]
        self.send_response(404 if data is None else 206 if "Range" in self.headers else 200)
        self.send_header("Accept-Ranges", "bytes")
        self.send_header("Content-Range", f"bytes {first}-{int(first) + len(body) - 1}/{len(data or b'')}")
        self.send_header("Content-Length", str(len(body)))
        if data and not (self.server.folder / "no stamps").exists():
            self.send_header("ETag", f'"{hashlib.md5(data).hexdigest()}"')
            is_same_metadata = path.endswith(".json") or version == "old"  # as when chunks are written in place
            self.send_header("Last-Modified", email.utils.formatdate(1e9 + (not is_same_metadata), usegmt=True))
        self.end_headers()
        self.wfile.write(body if self.command == "GET" else b"")

    do_HEAD = do_GET

    @staticmethod
    def opendap(version, query):
        ranges = [part.rstrip("]").split(":") for part in unquote(query).split("[")[1:]]
        ranges = ranges or [[0, STEPS - 1], [0, 7], [0, 7]]
        steps, y, x = [range(int(along[0]), int(along[-1]) + 1) for along in ranges]
        cells = np.repeat(np.array(steps) + 1000 * (version == "new"), len(y) * len(x)).astype(">f4")
        dds = f"Dataset {{\n Float32 u[time = {len(steps)}][y = {len(y)}][x = {len(x)}];\n}} u;\nData:\n"
        return dds.encode() + np.array([cells.size] * 2, ">i4").tobytes() + cells.tobytes()

    def log_message(self, *_):
        pass


@pytest.fixture
def analyse(tmp_path):
    """Runs a script of its own, since a store's threads would stay in this process, and a failure may be a hang."""
    write(tmp_path / "old", 0)
    write(tmp_path / "new", 1000)

    def analyse(*lines):
        text = "\n".join(["import sys, numpy as np, xarray as xr, zarr, blockwork as bw", "url = sys.argv.pop()",
                          *map(textwrap.dedent, lines)])
        (tmp_path / "job.py").write_text(text)
        return subprocess.run([sys.executable, "job.py", f"http://127.0.0.1:{server.server_port}"], cwd=tmp_path,
                              capture_output=True, text=True, timeout=300)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Server) as server:
        server.folder, server.handle_error = tmp_path, lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield analyse
        server.shutdown()


ICECHUNK = """
import icechunk
repository = icechunk.Repository.create(icechunk.local_filesystem_storage("ice"))
session = repository.writable_session("main")
xr.open_dataset("old/u.nc").to_zarr(session.store, consolidated=False)
"""
ZARR = "u = xr.DataArray(dask.array.from_zarr(zarr.open_array({}, path='u', mode='r')), dims=('time', 'y', 'x'))"
SOURCES = {
    "bytes": "u = xr.open_dataset(url + '/u.nc#mode=bytes', engine='netcdf4').u",
    "opendap": "u = xr.open_dataset(url + '/u', engine='netcdf4').u",
    "h5netcdf": "import fsspec\nfile = fsspec.open(url + '/u.nc', cache_type='none').open()\n"
                "u = xr.open_dataset(file, engine='h5netcdf', chunks={}).u",
    "fsspec": "import dask.array\n" + ZARR.format("url + '/u.zarr'"),
    "obstore": "import dask.array, obstore.store\n"
               "store = obstore.store.HTTPStore(url + '/u.zarr', client_options=dict(allow_http=True))\n"
               + ZARR.format("zarr.storage.ObjectStore(store, read_only=True)"),
    "icechunk": ICECHUNK + "session.commit('first')\n"
                "u = xr.open_zarr(repository.readonly_session('main').store, consolidated=False, chunks=None).u",
}


@pytest.mark.parametrize("source", SOURCES)
def test_a_remote_array_gives_the_right_answer_through_a_death(analyse, source):
    job = analyse(SOURCES[source], f"""
        u[0].values  # which leaves a connection open
        means = bw.reduce(u, "mean", ["y", "x"], blocks=dict(time={STEPS}), machines=2, processes=2, kill="m1@1")
        assert list(means) == list(range({STEPS})), means
        """)
    assert job.returncode == 0, job.stderr
    assert "cannot be watched" not in job.stderr


def test_a_job_is_refused_if_its_memory_has_no_room_for_a_reader_beside_each_worker(analyse):
    job = analyse(SOURCES["fsspec"], f"""
        for processes in 1, 24:
            bw.reduce(u, "mean", ["y", "x"], blocks=dict(time={STEPS}), processes=processes, memory="600M")
            print(processes)
        """)
    assert job.stdout == "1\n" and "24 workers, each with its own reader of remote input" in job.stderr, job.stderr


# The array lies in an object of the script's own, and is not declared as input.
REPLACING = f"""
class Model:
    def total(self, block):
        if block.id == {STEPS // 2}:
            open("replace", "w").close()
        return float(self.u[block.id].sum())

model, job = Model(), bw.Job(cells={STEPS}, blocks={STEPS})
model.u = u
job.load(model.total)
total = job.merge(lambda state: state, np.add)
job.run(finish=lambda result: print("finished"), processes=1)
"""


@pytest.mark.parametrize("source", ["bytes", "opendap", "h5netcdf", "fsspec", "obstore"])
def test_a_remote_array_that_changes_during_the_job_is_refused(analyse, source):
    job = analyse(SOURCES[source], REPLACING)
    assert job.returncode == 2 and "changed during the job" in job.stderr, job.stderr
    assert "finished" not in job.stdout


def test_what_netcdf4_read_from_another_version_is_not_saved_for_a_resume(analyse, tmp_path):
    script = """
        import netCDF4, subprocess
        u = netCDF4.Dataset(url + "/u.nc#mode=bytes")["u"]

        def load():
            subprocess.run(["mv", "replace_later", "replace"], capture_output=True)  # only in the first run
            return float(u[9].mean())

        job = bw.Job(cells=1, blocks=1)
        job.load(load)
        total = job.merge(lambda state: state, np.add)
        print(job.run(processes=1, dir="job", commit="every").get(total))
        """
    (tmp_path / "replace_later").touch()
    job = analyse(script)
    assert job.returncode == 2 and "changed during the job" in job.stderr, job.stderr
    (tmp_path / "replace").unlink()
    job = subprocess.run([BLOCKWORK, "resume", "job"], cwd=tmp_path, capture_output=True, text=True)
    assert job.stdout == "9.0\n", job.stderr


def test_nor_is_a_window_that_slides(analyse, tmp_path):
    (tmp_path / "replace_later").touch()
    job = analyse("""
        import netCDF4, subprocess
        u = netCDF4.Dataset(url + "/u.nc#mode=bytes")["u"]

        def load(block):
            if block.window > 0:
                return 0.0
            subprocess.run(["mv", "replace_later", "replace"], capture_output=True)  # only in the first run
            return float(u[9].mean())

        job = bw.Job(blocks=40, windows=bw.Windows())
        job.load(load, rereadable=True)
        with job.slide():
            pass
        job.join_windows(lambda state: state, lambda kept: kept[0])
        total = job.scan_windows(lambda mean: mean, 0.0, np.add)
        print(job.run(processes=1, dir="job", commit="every").get(total))
        """)
    assert job.returncode == 2 and "changed during the job" in job.stderr, job.stderr
    (tmp_path / "replace").unlink()
    job = subprocess.run([BLOCKWORK, "resume", "job", "--unchanged"], cwd=tmp_path, capture_output=True, text=True)
    assert job.stdout == "9.0\n", job.stderr


def test_a_server_that_stops_answering_is_named(analyse, tmp_path):
    job = analyse(SOURCES["bytes"], """
        import os
        os.environ["BLOCKWORK_INPUT_TIMEOUT"] = "3"
        job = bw.Job(cells=1, blocks=1)
        job.load(lambda: open("stall", "w").close() or u[9].values)
        try:
            job.run(processes=1)
        finally:
            os.remove("stall")
        """)
    assert job.returncode == 1 and re.search("cannot read .*u.nc.*no progress in 3 s", job.stderr), job.stderr


def test_a_source_that_cannot_be_watched_gives_a_warning(analyse, tmp_path):
    (tmp_path / "no stamps").touch()
    job = analyse(SOURCES["bytes"], "bw.top(u, 1, processes=1)")
    assert job.returncode == 0 and "u.nc#mode=bytes cannot be watched for changes" in job.stderr, job.stderr


@pytest.mark.parametrize("lines, message", [
    ([ICECHUNK, "bw.top(xr.open_zarr(session.store, consolidated=False).u, 1)"], "Open it read-only"),
    ([ICECHUNK, "job = bw.Job(cells=1, blocks=1)", "job.load(lambda: repository.lookup_branch('main'))", "job.run()"],
     "uses icechunk.*open it with xarray or Zarr before the job"),
    (["import fsspec", "web = fsspec.filesystem('http')", "job = bw.Job(cells=1, blocks=1)",
      "job.load(lambda: web.cat(url + '/u.dds'))", "job.run()"], "uses the script's fsspec.HTTPFileSystem"),
])
def test_what_cannot_be_opened_afresh_is_refused_before_the_job_starts(analyse, tmp_path, lines, message):
    job = analyse(*lines)
    assert job.returncode == 2 and re.search(message, job.stderr), job.stderr
    assert "the job's directory" not in job.stderr


@pytest.mark.parametrize("use, message", [
    ("1", None), ("settings['session'].snapshot_id", "icechunk.Session"), ("settings['group']['u'][0]", "zarr.Group")])
def test_a_live_object_that_lies_deeper_fails_only_if_it_is_used(analyse, use, message):
    job = analyse(ICECHUNK, f"""
        settings = dict(session=session, group=zarr.open_group(session.store))
        job = bw.Job(cells=1, blocks=1)
        job.load(lambda: settings and {use})
        job.run(processes=1)
        """)
    assert job.returncode == (2 if message else 0) and (message or "") in job.stderr, job.stderr


def test_a_pool_of_threads_that_the_script_has_used_is_refused(run):
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        pool.submit(int).result()
        job = bw.Job(cells=1, blocks=1)
        job.load(lambda: pool.submit(int).result(timeout=10))
        with pytest.raises(bw.BadInput, match="uses the script's concurrent.ThreadPoolExecutor.*inside the callback"):
            run(job)


def test_a_child_obeys_a_sigterm_that_comes_before_it_has_run(run):
    def end_a_child(_):
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])  # so that the child does not run at once
        children = []
        for _ in range(20):
            if (child := os.fork()) == 0:
                time.sleep(60)
                os._exit(0)
            os.kill(child, signal.SIGTERM)
            children.append(child)
        return [os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) for child in children]

    job = bw.Job(blocks=1)
    job.load(lambda: 0)
    job.each(end_a_child)
    ends = job.merge(lambda codes: codes, lambda a, b: a + b)
    assert run(job).get(ends) == [-signal.SIGTERM] * 20


def test_connections_pipes_and_event_loops_are_dead_in_a_worker(run):
    ours, theirs = socket.socketpair()
    reading, writing = os.pipe()
    with ours, theirs, select.epoll() as loop, open(reading, "rb"), open(writing, "wb"):
        theirs.send(b"reply")
        os.write(writing, b"reply")
        uses = [lambda: ours.recv(1), lambda: ours.send(b"request"), lambda: os.read(reading, 1), lambda: loop.poll(0)]

        def try_them():
            for use in uses:
                with pytest.raises(OSError):
                    use()
            os.write(writing, b"!")  # nobody can take another's data by writing

        job = bw.Job(cells=1, blocks=1)
        job.load(try_them)
        run(job, machines=1, processes=1)
        assert (ours.recv(99), os.read(reading, 99)) == (b"reply", b"reply!")


def test_each_worker_has_its_own_offset_in_a_file_that_is_also_open_for_writing(run):
    with tempfile.TemporaryFile(buffering=0) as file:
        file.write(b"abcd")
        file.seek(0)
        job = bw.Job(cells=4, blocks=4)
        job.load(lambda: file.read(1))
        read = job.gather(lambda letter: [letter])
        assert run(job).get(read) == [b"a"] * 4
        assert file.tell() == 0


# The engine does not know this option, so it leaves the reading to fsspec.
HEADERS = "headers={'Agent': 'analyst'}"
READ_BY_ZARR = {"fsspec": "import dask.array\n" + ZARR.format(f"url + '/u.zarr', storage_options=dict({HEADERS})"),
                "obstore": SOURCES["obstore"]}


def test_a_chunk_that_is_written_in_place_is_noticed_before_the_output_appears(analyse, tmp_path):
    job = analyse("import dask.array", ZARR.format(f"url + '/u.zarr', storage_options=dict({HEADERS})"), f"""
        def copy(cells):
            if cells.min() == {STEPS // 2}:
                open("replace", "w").close()
            return cells

        bw.map_overlap(copy, u, depth=0, blocks=dict(time={STEPS}), output="out.zarr", processes=1)
        """)
    assert job.returncode == 2 and "changed during the job" in job.stderr, job.stderr
    assert not (tmp_path / "out.zarr").exists()


@pytest.mark.parametrize("change", ["absent", "written again"])
@pytest.mark.parametrize("source", READ_BY_ZARR)
def test_a_chunk_that_is_back_before_the_last_check_is_not_taken_for_data(analyse, tmp_path, source, change):
    if change == "absent":
        (tmp_path / "new/u.zarr/u/c/9/0/0").unlink()
    job = analyse(READ_BY_ZARR[source], """
        import os

        def read_at_a_bad_moment():
            open("replace", "w").close()
            try:
                return u[9].values
            finally:
                os.remove("replace")

        job = bw.Job(cells=1, blocks=1)
        job.load(read_at_a_bad_moment)
        job.run(processes=1)
        """)
    assert job.returncode == 2 and "changed during the job" in job.stderr, job.stderr


READING_ANOTHER_VERSION = """
    import os

    def read_at_a_bad_moment():
        open("replace", "w").close()
        try:
            return np.array(u[9])
        finally:
            os.remove("replace")

    job = bw.Job(cells=1, blocks=1)
    job.load(read_at_a_bad_moment, rereadable={})
    job.run(processes=1)
    """


@pytest.mark.parametrize("rereadable", ["u", None])
def test_another_version_of_a_chunk_that_the_engine_has_listed_is_not_taken_for_data(analyse, tmp_path, rereadable):
    for version in "old", "new":
        zarr.consolidate_metadata(tmp_path / version / "u.zarr")
    job = analyse("u = xr.open_zarr(url + '/u.zarr').u", READING_ANOTHER_VERSION.format(rereadable))
    assert job.returncode == 2 and "changed during the job" in job.stderr, job.stderr


@pytest.mark.parametrize("source", [
    SOURCES["h5netcdf"], "import netCDF4\nu = netCDF4.Dataset(url + '/u.nc#mode=bytes')['u']"],
    ids=["h5netcdf", "netCDF4"])
def test_another_version_of_a_file_that_a_library_reads_is_not_taken_for_data(analyse, source):
    job = analyse(source, READING_ANOTHER_VERSION.format("u"))
    assert job.returncode == 2 and "changed during the job" in job.stderr, job.stderr


@pytest.mark.parametrize("source", READ_BY_ZARR)
def test_a_chunk_that_was_never_written_is_still_the_fill_value(analyse, tmp_path, source):
    (tmp_path / "old/u.zarr/u/c/9/0/0").unlink()
    job = analyse(READ_BY_ZARR[source],
                  f"assert bw.reduce(u, 'count', processes=1) == {(STEPS - 1) * 64}")
    assert job.returncode == 0, job.stderr


@pytest.mark.parametrize("source", [
    SOURCES["bytes"], SOURCES["h5netcdf"].replace("cache_type", f"{HEADERS}, cache_type"),
    f"u = xr.open_zarr(url + '/u.zarr', zarr_format=2, storage_options=dict({HEADERS})).u"],
    ids=["bytes", "h5netcdf", "zarr"])
def test_an_array_that_was_packed_anew_since_it_was_opened_is_refused(analyse, tmp_path, source):
    sea = xr.load_dataset(tmp_path / "old/u.nc")
    for version, scale in ("old", 0.5), ("new", 0.25):
        packing = {"u": dict(dtype="i2", scale_factor=scale, _FillValue=-1)}
        sea.to_netcdf(tmp_path / version / "u.nc", engine="netcdf4", encoding=packing)
        sea.to_zarr(tmp_path / version / "u.zarr", mode="w", zarr_format=2, encoding=packing)
    job = analyse(source, "open('replace', 'w').close()", "bw.top(u, 1, processes=1)")
    assert job.returncode == 2 and "was replaced after the script had opened it" in job.stderr, job.stderr
