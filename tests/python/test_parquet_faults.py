"""A Parquet table that separate machines write to a file server or a bucket: complete or absent, whatever happens."""

import contextlib
import functools
import io
import json
import os
import signal
import sys
import threading

import numpy as np
import pandas as pd
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from harness import BLOCKWORK, blockwork, wait_until, words
from outputs import leftovers, staged_files
from request_hook import hooked
from shim import FOR_EVER, Shim

COUNTS = [100_000, 3, 500, *[170_000, 90_000] * 9, *[0] * 300, 70_000]  # 18 MB, so three parts of an upload

# Each attempt at a window gives other rows, and the scan tells which one has counted.
JOB = f"""
import json, operator, os, pathlib, secrets, sys, time, numpy as np, blockwork as bw

COUNTS = {COUNTS}

def roll(_, block):
    if block.window >= 20 and os.path.exists("hold"):  # a worker that never returned would hold up earlier windows
        time.sleep(0.3)
    return secrets.randbits(60)

def report(result):
    pathlib.Path("report").write_text(json.dumps(result.get(seeds)))

job = bw.Job(blocks=len(COUNTS), windows=bw.Windows())
job.self_contained()
job.load(lambda: 0, rereadable=True)
with job.slide():
    job.each(roll)
job.join_windows(lambda seed: seed, list)
seeds = job.scan_windows(lambda seed, block: seed[:COUNTS[block.window]], [], operator.add)
job.write_windows(bw.Table(sys.argv[1], {{"noise": "f8"}}),
                  lambda seed, block: {{"noise": np.random.default_rng(seed[0]).normal(size=COUNTS[block.window])}})
job.run(report, commit="every")
"""


def window_of(piece):
    return int(os.path.basename(piece).split("-")[2])


class Writing:
    def __init__(self, jobs, s3, ending="parquet"):
        self.jobs, self.s3 = jobs, s3
        self.path = f"s3://bucket/table.{ending}" if s3 else jobs.folder / "table.parquet"
        self.shim = Shim.create(jobs.folder / "dials")
        self.shim.allow(FOR_EVER)
        self.shim.is_nfs = True
        (jobs.folder / "job.py").write_text(JOB)
        assert blockwork("secret", jobs.folder / "secret").returncode == 0

    def start(self, before_each=lambda name: None):
        options = "--listen 127.0.0.1 --machines 3 --processes 1 --secret secret --ledger ledger --"
        program = [*words(options), sys.executable, "job.py", self.path]
        self.nodes = []
        for name in "abc":
            before_each(name)
            command = [*self.shim.prefix, BLOCKWORK, "node", "--name", name, "--store", name, *program]
            self.nodes.append(self.jobs.spawn(command, self.jobs.folder / name))
        return self

    def start_and_hold(self):
        (self.jobs.folder / "hold").touch()
        self.start().nodes[0].wait_for_commit(12)

    def release(self):
        (self.jobs.folder / "hold").unlink()

    def writer(self):
        return wait_until(lambda: next((node for node in self.nodes
                                        if any(note["event"] == "output-writer" for note in node.events())), None),
                          "the writer")

    def staged(self, window):
        every = [url for url in self.s3.list() if "/pieces-" in url] if self.s3 else staged_files(self.jobs.folder)
        return [one for one in every if window_of(one) == window]

    def is_absent(self):
        return not (self.s3.list(self.path) if self.s3 else self.path.exists())

    def check(self, without=None):
        assert {node.wait() for node in self.nodes if node is not without} == {0}, [one.stderr for one in self.nodes]
        seeds = json.loads((self.jobs.folder / "report").read_text())
        files = [io.BytesIO(self.s3.get(self.path))] if self.s3 else sorted(self.path.glob("part-*"))
        noise = [np.random.default_rng(seed).normal(size=count)
                 for seed, count in zip(seeds, filter(None, COUNTS), strict=True)]
        if str(self.path).endswith(".csv"):
            assert np.array_equal(pyarrow.csv.read_csv(files[0])["noise"], np.concatenate(noise))
        else:
            assert np.array_equal(pd.read_parquet(files[0] if self.s3 else self.path).noise, np.concatenate(noise))
            assert [footer.row_group(i).num_rows for footer in map(pq.read_metadata, files)
                    for i in range(footer.num_row_groups)] == [100_000, 503, *COUNTS[3:21], 70_000]
        if without is None:
            assert not self.s3 or self.s3.list() + self.s3.open_uploads() == [self.path]
            assert not leftovers(self.jobs.folder)


@pytest.fixture(params=["folder", "bucket"])
def writing(request, jobs):
    return Writing(jobs, request.getfixturevalue("s3") if request.param == "bucket" else None)


def test_the_rows_pass_through_no_replica_and_the_writer_needs_only_one_end(writing, monkeypatch):
    has_ended, copies = threading.Event(), []

    def keep_early_pieces_from_the_writer(name, request):
        copies.extend(request.headers.get_all("x-amz-copy-source", []))
        is_piece = request.method == "GET" and "/pieces-" in request.target
        if is_piece and window_of(request.target) < 18 and writing.writer().dir.name == name:
            has_ended.wait()
            return 504, {}, b""
        return request.send()

    with contextlib.ExitStack() as stack:
        def give_own_proxy(name):
            if writing.s3:
                hook = functools.partial(keep_early_pieces_from_the_writer, name)
                stack.enter_context(hooked(writing.s3, monkeypatch, hook))
                stack.callback(has_ended.set)

        writing.start(give_own_proxy).check()
    assert sum(file.stat().st_size for file in writing.jobs.folder.glob("?/?/**/*") if file.is_file()) < 1_000_000
    assert not copies
    if not writing.s3:  # only a staged file has been linked since it was written
        parts = [file.stat() for file in sorted(writing.path.glob("part-*"))]
        is_staged = [part.st_ctime_ns > part.st_mtime_ns for part in parts]
        assert not is_staged[0] and is_staged[2:] == [True] * 19


def test_the_writer_dies(writing):
    writing.start_and_hold()
    (writer := writing.writer()).kill()
    assert writing.is_absent()
    writing.release()
    writing.check(without=writer)


def test_a_writer_that_wakes_after_another_has_published_changes_nothing(writing):
    writing.start_and_hold()
    os.killpg((writer := writing.writer()).process.pid, signal.SIGSTOP)
    writing.release()
    writing.check(without=writer)
    os.killpg(writer.process.pid, signal.SIGCONT)
    writing.check()


@pytest.mark.parametrize("harm", ["damaged", "missing"])
def test_a_committed_piece_that_is_harmed_is_made_again(writing, harm):
    writing.start_and_hold()
    for node in writing.nodes:
        node.kill()
    assert writing.is_absent() and writing.staged(window=5)
    for piece in writing.staged(window=5):
        if s3 := writing.s3:
            s3.put(piece, s3.get(piece)[::-1]) if harm == "damaged" else s3.request("DELETE", piece)
        else:
            piece.write_bytes(piece.read_bytes()[::-1]) if harm == "damaged" else piece.unlink()
    writing.release()
    writing.start().check()
    assert any("running the job again" in node.stderr for node in writing.nodes)


def test_a_store_whose_etags_are_no_hashes_gets_the_right_rows(jobs, s3, monkeypatch):
    def as_if_encrypted(request):
        status, headers, body = request.send()
        if "/pieces-" in request.target:
            headers = {name: f'"{"a" * 32}"' if name.lower() == "etag" else value for name, value in headers.items()}
        return status, headers, body

    with hooked(s3, monkeypatch, as_if_encrypted):
        Writing(jobs, s3).start().check()


def test_failing_requests_cost_only_time(jobs, s3):
    s3.faults(slow_down=0.05, reset=0.05, lose_reply=0.05, truncate=0.05)
    Writing(jobs, s3).start().check()
    assert s3.counts()["lose_reply"] > 0


@contextlib.contextmanager
def holding_the_first(s3, monkeypatch, is_wanted):
    """Gives a list that gets the first such request, which does not reach the server."""
    late, has_ended = [], threading.Event()

    def hold(request):
        if late or not is_wanted(request):
            return request.send()
        late.append(request)
        has_ended.wait()
        return 504, {}, b""

    with hooked(s3, monkeypatch, hold):
        try:
            yield late
        finally:
            has_ended.set()


def test_a_part_that_comes_after_the_end_changes_nothing(jobs, s3, monkeypatch):
    with holding_the_first(s3, monkeypatch, lambda request: "partNumber=1&" in request.target) as late:
        (writing := Writing(jobs, s3)).start().check()
    with contextlib.suppress(ConnectionError):  # The server may hang up before it has the body.
        assert late[0].send()[0] == 404
    writing.check()


@pytest.mark.parametrize("ending, target", [("csv", "/attempt-"), ("parquet", "/table.parquet?")])
def test_a_dead_writers_request_to_complete_an_upload_comes_too_late(jobs, s3, monkeypatch, ending, target):
    targets = []

    def completes(request):
        targets.append(request.target)
        return request.method == "POST" and "uploadId" in request.target and target in request.target

    with holding_the_first(s3, monkeypatch, completes) as late:
        writing = Writing(jobs, s3, ending).start()
        wait_until(lambda: late, "the request")
        (writer := writing.writer()).kill()
        writing.check(without=writer)
    s3.request("DELETE", writing.path)  # or the server would take the request for a repetition of the successor's
    status = late[0].send()[0]
    # This server revives an aborted upload if a part is still arriving, and a CSV's range has only that one part.
    may_be_revived = ending == "csv" and targets.count(late[0].target.replace("?", "?partNumber=1&")) > 1
    assert (status == 404 or may_be_revived) and writing.is_absent()
