"""Tables and fields in an object store: complete or impossible to open, whatever happens."""

import signal
import time

import pytest
from harness import blockwork, send_signal, wait_until
from outputs import OUTPUT_JOB, Writing
from request_hook import hooked, refusal
from shim import FOR_EVER
from test_output import FORMATS, LAYOUT, advance_until, start_held

LARGE = dict(cells=(3, 12, 12), blocks=(4, 4), rows=120_000)  # 57 MB of CSV, so seven parts of an upload


class Uploading(Writing):
    def __init__(self, s3, table="table.csv", field="field.nc", **rest):
        self.s3, self.names = s3, [name for name in (table, field) if name != "-"]
        super().__init__(f"s3://bucket/out/{table}", field if field == "-" else f"s3://bucket/out/{field}", **rest)
        self.table, self.field = table, field

    def check(self, outcome, cwd):
        if "rows" not in outcome:
            return False
        copy = cwd / f"copy{time.monotonic_ns()}"
        for name in self.names:
            self.s3.download(f"s3://bucket/out/{name}", copy / name)
        return super().check(outcome, copy)

    def staged(self):
        return [url for url in self.s3.list() if "/pieces-" in url]

    def in_output(self):
        return [url for url in self.s3.list() if "-staged/" not in url]

    def markers(self):
        """A writer leaves one for each Zarr store in which a copy had no answer, as this server ignores conditions."""
        return [url for url in self.s3.list() if "-unsettled/" in url]

    def leftovers(self):
        return [url for url in self.s3.list() if ".blockwork-" in url] + self.s3.open_uploads()


def run(jobs, load, *options):
    job = jobs.start(*load.arguments, *options, program=OUTPUT_JOB)
    assert load.check(job.outcome(), jobs.folder)
    assert load.leftovers() == []
    return job


@pytest.mark.sanitized
@pytest.mark.parametrize("table, field", FORMATS)
def test_an_earlier_output_is_replaced_by_a_smaller_one(jobs, s3, table, field):
    run(jobs, Uploading(s3, table, field, cells=(4, 101, 67), rows=20_000), "--machines 2 --processes 2")
    run(jobs, Uploading(s3, table, field, cells=(2, 9, 8), rows=0), "--processes 2")
    earlier = [url for url in s3.list() if "/c.3" in url or url.endswith("/c.1") or ".zarr/cell/c" in url]
    assert all(s3.get(url).startswith(b"Blockwork has removed") for url in earlier)


@pytest.mark.parametrize("table, field", FORMATS)
def test_failing_requests_and_a_death_cost_only_time(jobs, s3, table, field):
    s3.faults(slow_down=0.05, reset=0.05, lose_reply=0.05, truncate=0.05)
    load = Uploading(s3, table, field, **LARGE, flaw="dice")
    job = jobs.start(*load.arguments, LAYOUT, "--commit 3 --kill m1@9", program=OUTPUT_JOB)
    assert load.check(job.outcome(), jobs.folder) and load.leftovers() == (markers := load.markers())
    assert job.outcome()["recoveries"] >= 1 and s3.counts()["lose_reply"] > 0
    # Chance decides which stores lose the answer to a copy, but only one writer copies.
    marked = {url.partition("-unsettled/")[0] for url in markers}
    assert len(markers) == len(marked) <= sum(name.endswith(".zarr") for name in load.names)


def test_a_csv_is_sent_once_by_the_blocks_and_joined_by_the_store(jobs, s3):
    job = run(jobs, Uploading(s3, field="-", cells=(1, 12, 12), blocks=(6, 6), rows=200_000), LAYOUT)
    size, counts = len(s3.get("s3://bucket/out/table.csv")), s3.counts()
    in_stores = sum(file.stat().st_size for file in job.dir.glob("m*/**/*") if file.is_file())
    assert size > 7 * (8 << 20) and counts["bytes_up"] < 1.15 * size
    assert counts["bytes_down"] < size / 10 and in_stores < size / 10


@pytest.mark.parametrize("key", ["table.csv", "field.nc", "field.zarr/zarr.json", "field.zarr/notes.txt"])
def test_what_no_job_wrote_stays(jobs, s3, key):
    s3.put(f"s3://bucket/out/{key}", b"mine")
    job = jobs.start(*Uploading(s3, field=key.split("/")[0].replace("table.csv", "-")).arguments, program=OUTPUT_JOB)
    assert job.wait() == 2 and "not an earlier job's output" in job.stderr
    assert s3.list() == [f"s3://bucket/out/{key}"]


def test_wrong_keys_and_a_missing_bucket_are_refused_at_once(jobs, s3, monkeypatch):
    load = Writing("s3://absent/table.csv", "-")
    assert jobs.start(*load.arguments, program=OUTPUT_JOB).wait() == 2
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "a-wrong-secret")
    job = jobs.start(*Uploading(s3).arguments, program=OUTPUT_JOB)
    assert job.wait() == 2 and len(job.stderr.splitlines()) == 1 and "a-wrong-secret" not in job.stderr


def held_with_committed_pieces(jobs, load):
    """Returns the job, which has been killed, and pieces that its commit needs."""
    job, shim = start_held(jobs, load, LAYOUT, "--commit every")
    pieces = advance_until(shim, load.staged, "a piece")
    made_by = job.status()["round"] + 8
    advance_until(shim, lambda: (job.status()["committed_round"] or 0) > made_by, "a commit")
    job.kill()
    assert load.in_output() == []
    return job, pieces


@pytest.mark.parametrize("table, field, rows", [("table.csv", "-", 160_000), ("table.nc", "field.zarr", 5)])
@pytest.mark.parametrize("harm", [None, "damaged", "missing"])
@pytest.mark.long
def test_a_resume_checks_the_pieces_and_removes_what_was_abandoned(jobs, s3, table, field, rows, harm):
    load = Uploading(s3, table, field, cells=(6 if rows > 5 else 30, 12, 12), rows=rows, flaw="one-off" if harm else "")
    job, pieces = held_with_committed_pieces(jobs, load)
    if harm is None:
        assert load.check(jobs.resume(job).outcome(), jobs.folder) and load.leftovers() == []
        return
    s3.put(pieces[0], s3.get(pieces[0])[::-1]) if harm == "damaged" else s3.request("DELETE", pieces[0])
    resumed = jobs.resume(job)
    assert resumed.wait() == 1 and f"is {harm}" in resumed.stderr
    assert not [url for url in load.in_output() if not url.endswith(".nc")]
    if harm == "missing":
        again = jobs.resume(job, "--from-start")
        assert load.check(again.outcome(), jobs.folder) and load.leftovers() == []


def test_a_piece_that_the_store_has_lost_is_made_again(jobs, s3):
    load = Uploading(s3, "table.nc", "field.zarr", cells=(30, 12, 12), rows=5)
    job, pieces = held_with_committed_pieces(jobs, load)
    s3.request("DELETE", pieces[0])
    resumed = jobs.resume(job)
    assert load.check(resumed.outcome(), jobs.folder) and load.leftovers() == []
    assert "running the job again" in resumed.stderr


def test_a_store_that_stays_unreachable_leaves_the_job_resumable(jobs, s3, monkeypatch):
    monkeypatch.setenv("BLOCKWORK_INPUT_TIMEOUT", "1")
    load = Uploading(s3, "table.csv", "field.zarr")
    job, shim = start_held(jobs, load, LAYOUT)
    advance_until(shim, load.staged, "a piece")
    s3.faults(reset=1)
    shim.allow(FOR_EVER)
    assert job.wait() == 1 and load.in_output() == []
    s3.faults(reset=0)
    monkeypatch.delenv("BLOCKWORK_INPUT_TIMEOUT")
    assert load.check(jobs.resume(job).outcome(), jobs.folder) and load.leftovers() == []


def test_a_store_cannot_be_opened_until_it_is_whole_and_a_resume_completes_it(jobs, s3):
    load = Uploading(s3, "table.csv", "field.zarr", cells=(20, 21, 30))
    s3.faults(latency_ms=100)
    job = jobs.start(*load.arguments, LAYOUT, program=OUTPUT_JOB)
    wait_until(lambda: s3.list("s3://bucket/out/field.zarr/cell/c"), "the first chunk")
    job.kill()
    listed = s3.list("s3://bucket/out/field.zarr/")
    assert not any(url.endswith("zarr.json") for url in listed) or len(listed) > 2 * 20 * 12
    s3.faults(latency_ms=0)
    of_dead_writer = load.markers()
    assert len(of_dead_writer) == 1 or not of_dead_writer and len(listed) > 2 * 20 * 12
    assert load.check(jobs.resume(job).outcome(), jobs.folder) and load.leftovers() == of_dead_writer


@pytest.mark.parametrize("has_begun", ["table.csv", "field.zarr/cell/c"])
def test_a_writer_that_stalls_as_it_publishes_changes_nothing(jobs, start_node, s3, has_begun):
    load = Uploading(s3, "table.csv", "field.zarr", flaw="dice")
    s3.faults(latency_ms=100)
    nodes = [start_node(f"m{i}", [*load.command, "--json"]) for i in range(3)]

    def is_uploading():
        return any("/markers/" not in key for key in s3.open_uploads())  # Each machine tries one there at its start.

    wait_until(lambda: s3.list(f"s3://bucket/out/{has_begun}") or has_begun == "table.csv" and is_uploading(),
               "the writer")
    writer = next(node for node in nodes if "output-writer" in [note["event"] for note in node.events()])
    send_signal([writer.process.pid], signal.SIGSTOP)
    s3.faults(latency_ms=0)
    outcomes = [node.outcome() for node in nodes if node is not writer]
    send_signal([writer.process.pid], signal.SIGCONT)
    outcomes.append(writer.outcome())
    assert any([load.check(outcome, jobs.folder) for outcome in outcomes]) and load.leftovers() == []


def test_a_store_that_is_slow_to_join_the_parts_does_not_cost_the_writer_its_role(jobs, s3, start_node):
    """Every successor would wait as long, and be replaced in its turn."""
    load = Uploading(s3, field="-", **LARGE)
    s3.faults(only="POST .*uploadId", hang=1, stall_s=14)
    nodes = [start_node(f"m{i}", [*load.command, "--json"]) for i in range(3)]
    assert any([load.check(node.outcome(), jobs.folder) for node in nodes]) and load.leftovers() == []
    assert s3.counts()["hang"] == 1


def test_the_census_writes_its_catalog_labels_and_map(jobs, s3):
    census = "census --synthetic 3,2,200,200 --machines 2 --processes 2"
    for place in jobs.folder, "s3://bucket", "s3://bucket":
        blockwork(census, f"-o {place}/catalog.csv --labels {place}/labels.zarr --map {place}/map.png",
                  cwd=jobs.folder).check_returncode()
    assert s3.get("s3://bucket/catalog.csv") == (jobs.folder / "catalog.csv").read_bytes()
    assert s3.get("s3://bucket/map.png") == (jobs.folder / "map.png").read_bytes()
    for chunk in jobs.folder.glob("labels.zarr/eddy/*"):
        assert s3.get(f"s3://bucket/labels.zarr/eddy/{chunk.name}") == chunk.read_bytes()


def test_an_output_whose_own_key_is_forbidden_is_refused_before_the_job_starts(jobs, s3, monkeypatch):
    def forbid(request):
        is_forbidden = request.method in ("PUT", "POST") and request.target.partition("?")[0] == "/bucket/eddies.csv"
        return refusal(403, "AccessDenied") if is_forbidden else request.send()

    with hooked(s3, monkeypatch, forbid):
        job = jobs.start("census --synthetic 2,1,64,96 --processes 1 -o s3://bucket/eddies.csv")
        assert job.wait() == 2, job.stderr
