"""A script passes an append that has been made, or a job whose output it has read, only with `exist_ok`."""

import subprocess
import sys
from pathlib import Path

import pytest
import xarray as xr
from harness import BLOCKWORK, blockwork, wait_until
from pools import start_pool
from scripts import printed, resume_nodes, start_nodes
from test_resuming_appends import short_record
from test_resuming_series import HEAD, fail_here, in_the_folder_of_the_jobs, resumed_on_nodes  # noqa: F401
from test_slurm import slurm, wrap  # noqa: F401

import blockwork as bw

REFUSAL = "has this part already"
WITHOUT_WORD = 'append = lambda day: bw.compute(sst[day:day + 1], "out.nc", append_dim="time")\n'
SUM = "xr.load_dataarray('out.nc').sum()"
CALL = "bw.compute(xr.open_dataarray('out.nc', chunks={}).sum())"
CENSUS = "bw.census([f'day{n:02}.nc' for n in range(2 * day + 2)], output='e.csv', labels=PATH, append=True)"
ROWS = "len(open('e.csv').readlines())"
EACH_WAY = """
def own_job(cells):
    job = bw.Job(blocks=1)
    job.self_contained()
    job.load(lambda: float(cells.sum()), rereadable=True)
    job.run()

opened = lambda: xr.open_dataset(PATH, chunks={})
for day in 0, 1:
    WRITE
    for way in WAYS if os.path.exists("mended") and (day == 1 or not os.path.exists("only-last")) else ():
        eval(way)
        print("read")
fail_once()
"""


def loop(write, read):
    return f"{WITHOUT_WORD}PATH = 'l.zarr'\nfor day in 0, 1:\n    {write}\n    print(int({read}))\nfail_once()"


def run_as_new(jobs):
    anew = jobs.spawn([sys.executable, "script.py", "--processes", "1"], jobs.folder)
    assert anew.wait() == 0, anew.stderr
    return anew.stdout


def assert_refused(resumed):
    assert (resumed.returncode, resumed.stdout) == (2, "") and REFUSAL in resumed.stderr, resumed.stderr


def assert_refused_only_while_ahead(jobs, path, write, ways):
    """The word is true of the script once it reads the record only after its last append."""
    body = f"PATH, WAYS = {path!r}, {ways}" + EACH_WAY.replace("WRITE", write)
    fail_here(body, "--dir", "job")
    assert_refused(blockwork("resume job"))
    Path("only-last").touch()
    assert printed(jobs, ["resume", "job", "--exist-ok"]).splitlines() == ["read"] * len(ways)


@pytest.mark.parametrize("path", ["out.nc", "out.zarr", "s3://bucket/out.zarr"])
def test_a_resumed_script_does_not_read_ahead_in_a_record_of_compute(jobs, request, path):
    if "://" in path:
        request.getfixturevalue("s3")
    assert_refused_only_while_ahead(jobs, path, "bw.compute(sst[[day]], PATH, append_dim='time')", [
        "bw.compute(opened().sst.sum())", "bw.reduce(opened().sst, 'sum')", "bw.open(PATH)", "own_job(opened().sst)",
        "bw.label(sst, above=opened().sst.mean())", "bw.compute(opened(), 'other.nc', append_dim='time')"])


@pytest.mark.parametrize("path", ["l.zarr", "s3://bucket/l.zarr", "s3://bucket/l.nc"])
def test_nor_in_the_outputs_of_a_census(jobs, request, path):
    if "://" in path:
        request.getfixturevalue("s3")
    short_record(jobs)
    assert_refused_only_while_ahead(jobs, path, CENSUS, [
        "bw.open_labels(PATH, xr.open_dataset('day00.nc').u)", "bw.open(PATH)", "bw.tracks('e.csv', 'tracks.nc')"])


@pytest.mark.parametrize("write, read", [("append(day)", SUM), (CENSUS, ROWS)], ids=["compute", "census"])
def test_nor_does_the_scripts_own_code(jobs, write, read):
    short_record(jobs)
    fail_here(loop(write, read), "--dir", "job")
    assert_refused(blockwork("resume job"))


@pytest.mark.parametrize("write, read, length", [
    ("append(day)", SUM, "bw.open('out.nc', 'sst').shape[0]"), (CENSUS, ROWS, "bw.open(PATH, 'eddy').shape[0] // 2")],
    ids=["compute", "census"])
def test_one_that_skips_its_finished_parts_needs_no_word(jobs, write, read, length):
    def body(first):
        return (f"{WITHOUT_WORD}PATH = 'l.zarr'\nfor day in range({first}, 3):\n    {write}\n    print(int({read}))\n"
                "    if day == 1: fail_once()")

    short_record(jobs)
    failed = fail_here(body(0), "--dir", "job")
    assert_refused(blockwork("resume job"))
    Path("script.py").write_text(HEAD + body(length))
    rest = run_as_new(jobs)
    subprocess.run("rm -rf out.nc e.csv l.zarr", shell=True, check=True)
    Path("script.py").write_text(HEAD + body(0))
    assert run_as_new(jobs) == failed.stdout + rest


def test_a_census_with_nothing_new_needs_the_word(jobs):
    record = short_record(jobs)
    record.run(0, 2)
    record.assert_refuses("--exist-ok", 0, 2)
    record.run(0, 2, "--append --exist-ok")
    catalog, links, labels = record.names
    outputs = dict(output=catalog, links=links, labels=labels, append=True, processes=1)
    with pytest.raises(bw.BadInput, match="exist_ok=True"):
        bw.census(record.files[:2], **outputs)
    assert bw.census(record.files[:2], **outputs, exist_ok=True).snapshot.max() == 1
    record.assert_reaches(2)


def test_so_does_an_append_on_a_pool(jobs):
    sst = xr.DataArray([1.], {"time": [0]}, name="sst")
    options = dict(append_dim="time", pool=start_pool(jobs, 2).dir)
    bw.compute(sst, "out.nc", **options)
    with pytest.raises(bw.BadInput, match=REFUSAL):
        bw.compute(sst, "out.nc", **options)
    xr.testing.assert_equal(bw.compute(sst, "out.nc", exist_ok=True, **options), sst)


def test_so_does_a_plain_census_that_an_append_has_followed(jobs):
    short_record(jobs)
    failed = fail_here(loop(CENSUS.replace("append=True", "append=day > 0"), "0").replace(
        "print(int(0))", f"day or print({ROWS})"), "--dir", "job")
    assert failed.stdout
    assert_refused(blockwork("resume job"))


def test_the_command_is_resumed_without_it_although_it_has_published(jobs):
    record = short_record(jobs)
    record.run(0, 2)
    job = record.start(0, 3)
    job.outcome()
    assert blockwork("resume", job.dir).returncode == 0
    record.assert_reaches(3)


def resumed_on_a_record(jobs, body, on_nodes, *options):
    body = WITHOUT_WORD + body
    bw.compute(xr.DataArray([1.], {"time": [0]}, name="sst"), "out.nc", append_dim="time", processes=1).close()
    if not on_nodes:
        fail_here(body, "--dir", "job")
        return [jobs.spawn([BLOCKWORK, "resume", "job", *options], jobs.folder / "job")]
    Path("script.py").write_text(HEAD + body)
    assert {node.wait() for node in start_nodes(jobs)} == {1}
    Path("mended").touch()
    return resume_nodes(jobs, *options)


@pytest.mark.parametrize("before, after, on_nodes", [
    ("", CALL, False), ("", CALL, True), ("bw.compute(sst, 'other.nc', append_dim='time')", "", False)],
    ids=["that is repeated", "on separate machines", "after one to another record"])
def test_nor_a_call_before_the_first_append(jobs, before, after, on_nodes):
    body = f"{before}\nfirst = int({CALL})\nappend(1)\n{after}\nfail_once()\nprint(first)"
    resumed = resumed_on_a_record(jobs, body, on_nodes)
    assert all(one.wait() != 0 and not one.stdout for one in resumed)
    assert any(one.wait() == 2 and REFUSAL in one.stderr for one in resumed), [one.stderr for one in resumed]


@pytest.mark.parametrize("write, name", [(CENSUS, "eddy"), ("bw.compute(sst + day, PATH)", "sst")],
                         ids=["census", "plain"])
def test_nor_one_before_another_job_that_replaces_its_input(jobs, write, name):
    short_record(jobs)
    head, read = f"PATH = 'l.zarr'\nwrite = lambda day: {write}\n", f"bw.reduce(bw.open(PATH, {name!r}), 'sum')"
    fail_here(head + "write(0)\nfail_once()", "--dir", "earlier")
    Path("mended").unlink()
    failed = fail_here(head + f"print(int({read}))\nwrite(1)\nprint(int({read}))\nfail_once()", "--dir", "job")
    resumed = blockwork("resume job")
    assert failed.stdout and resumed.returncode == 2 and "--exist-ok" in resumed.stderr, resumed.stderr


@pytest.mark.parametrize("on_nodes", [False, True])
def test_nor_one_whose_answer_goes_into_that_job(jobs, on_nodes):
    body = f"first = int({CALL})\nbw.compute(sst + first, 'out.nc')\n{CALL}\nfail_once()\nprint(first)"
    resumed = resumed_on_a_record(jobs, body, on_nodes)
    assert all(one.wait() != 0 and not one.stdout for one in resumed)
    assert any(one.wait() == 2 and "the program has read" in one.stderr for one in resumed), resumed[0].stderr
    assert xr.load_dataarray("out.nc").sum() == 12


@pytest.mark.parametrize("on_nodes", [False, True])
def test_the_word_passes_such_a_job_if_what_was_read_does_not_matter(jobs, on_nodes):
    body = """
shape = bw.open("out.nc", "sst").shape
bw.compute(sst[:1] + 4, "out.nc")
total = int(bw.reduce(sst, "sum"))
fail_once()
print(*shape, total)"""
    resumed = resumed_on_a_record(jobs, body, on_nodes)
    assert all(one.wait() == 2 and "the program has read" in one.stderr for one in resumed), resumed[0].stderr
    assert printed(jobs, *(["resume", name, "--exist-ok"] for name in ("ab" if on_nodes else ["job"]))) == "1 9\n"


def test_so_does_a_new_run_on_the_earlier_file(jobs):
    body = f"first = int({CALL})\nbw.compute(sst + 1, 'out.nc')\nfail_once()\nprint(first)"
    resumed, = resumed_on_a_record(jobs, body, on_nodes=False)
    assert resumed.wait() == 2, resumed.stderr
    bw.compute(xr.DataArray([1.], {"time": [0]}, name="sst"), "out.nc", processes=1).close()
    assert run_as_new(jobs) == "1\n"


@pytest.mark.known_issue("own-code-reads-a-file-that-a-later-job-has-replaced")
def test_nothing_shows_that_the_scripts_own_code_has_read_it(jobs):
    body = f"first = int({SUM})\nbw.compute(sst + 1, 'out.nc')\nfail_once()\nprint(first)"
    resumed, = resumed_on_a_record(jobs, body, on_nodes=False)
    assert resumed.wait() != 0 or resumed.stdout == "1\n"


@pytest.mark.parametrize("on_nodes", [False, True])
def test_but_a_script_may_read_the_record_to_skip_what_it_has_done(jobs, on_nodes):
    resumed = resumed_on_a_record(jobs, f"""
for day in range(bw.open("out.nc", "sst").shape[0], 3):
    total = int({CALL})
    if day == 2: fail_once()
    append(day)
print(total)""", on_nodes)
    assert all(one.wait() == 0 for one in resumed), [one.stderr for one in resumed]
    assert "".join(one.stdout for one in resumed) == "3\n"


def test_or_read_only_its_old_part(jobs):
    resumed, = resumed_on_a_record(jobs, """
bw.compute(sst, "other.nc", append_dim="time")
first = int(bw.reduce(xr.open_dataarray("out.nc", chunks={})[:1], "sum"))
append(1)
fail_once()
print(first)""", False, "--exist-ok")
    assert (resumed.wait(), resumed.stdout) == (0, "1\n"), resumed.stderr


@pytest.mark.parametrize("path", ["out.nc", "out.zarr", "s3://bucket/out.zarr", "s3://bucket/out.nc"])
def test_what_an_append_returns_may_be_used(jobs, request, path):
    if "://" in path:
        request.getfixturevalue("s3")
    fail_here(loop(f"so_far = bw.compute(sst[:2] if day == 0 else sst[2:], {path!r}, append_dim='time', "
                   "exist_ok=True)", "bw.reduce(2 * so_far.copy(), 'sum') + bw.compute(so_far.max())"), "--dir", "job")
    assert printed(jobs, ["resume", "job", "--unchanged", "--same-jobs"]) == "8\n24\n"


@pytest.mark.parametrize("write, read", [("append(day)", CALL),
                                         (CENSUS, "bw.tracks('e.csv', 'tracks.nc').sizes['obs']")],
                         ids=["compute", "tracks"])
def test_the_word_is_true_while_no_later_append_has_been_made(jobs, write, read):
    short_record(jobs)
    failed = fail_here(loop(write, read).replace("\nfail_once", "\n    fail_once"), "--dir", "job")
    first, second = printed(jobs, ["resume", "job", "--exist-ok"]).split()
    assert first == failed.stdout.strip() and int(second) > int(first)
    for options in "", "--from-start":
        again = blockwork("resume job", options)
        assert (again.returncode, again.stdout) == (2, "") and (options or REFUSAL in again.stderr), again.stderr


def test_or_if_the_script_has_only_repeated_an_early_part(jobs):
    bw.compute(xr.DataArray([1., 2], {"time": [0, 1]}, name="sst"), "out.nc", append_dim="time", processes=1).close()
    fail_here(f"append(0)\nprint(int({CALL}))\nfail_once()", "--dir", "job")
    assert printed(jobs, ["resume", "job"]) == "3\n"


def test_a_resume_does_not_read_what_another_has_added_since_its_idle_append(jobs):
    def append(day):
        bw.compute(xr.DataArray([1.], {"time": [day]}, name="sst"), "out.nc", append_dim="time", processes=1).close()

    append(0)
    fail_here("print(int(bw.reduce(append(0), 'sum')))\nfail_once()", "--dir", "job")
    append(1)
    assert printed(jobs, ["resume", "job"]) == "1\n"


@pytest.mark.long
def test_a_machine_that_is_slow_to_come_to_the_first_append_does_not_read_ahead(jobs):
    Path("script.py").write_text(HEAD + WITHOUT_WORD + f"""
import time
try:
    os.mkdir("first")
except FileExistsError:
    while not os.path.exists("sum1"): time.sleep(.05)
for day in 0, 1:
    append(day)
    pathlib.Path(f"sum{{day}}").write_text(str(int({CALL})))""")
    nodes = start_nodes(jobs)
    assert sorted(node.wait() for node in nodes) == [0, 2] and any(REFUSAL in node.stderr for node in nodes)
    assert [Path(f"sum{day}").read_text() for day in (0, 1)] == ["1", "3"]


def test_machines_that_start_again_do_not_read_ahead(jobs):
    Path("script.py").write_text(HEAD + "bw.reduce(sst, 'max')\n" + loop("append(day)", CALL))
    assert all(node.wait() == 1 and REFUSAL not in node.stderr for node in start_nodes(jobs))
    Path("mended").touch()
    nodes = resume_nodes(jobs, "--from-start")
    assert all(node.wait() in (1, 2) and not node.stdout for node in nodes), [node.stderr for node in nodes]
    assert any(REFUSAL in node.stderr for node in nodes)


def test_separate_machines_do_not_read_ahead(jobs):
    Path("script.py").write_text(HEAD + loop("append(day)", CALL))
    assert all(node.wait() == 1 and REFUSAL not in node.stderr for node in start_nodes(jobs))
    Path("mended").touch()
    for node in resume_nodes(jobs):
        assert (node.wait(), node.stdout) == (2, "") and REFUSAL in node.stderr, node.stderr


@pytest.mark.long
def test_nor_does_a_script_that_slurm_has_requeued(slurm):  # noqa: F811
    (slurm.dir / "script.py").write_text(HEAD + loop("append(day)", CALL))
    call = f"blockwork slurm --processes 1 -- {sys.executable} script.py"
    batch = wrap(slurm, f"touch mended; {call}; export SLURM_RESTART_COUNT=1; {call}; echo status $?")
    assert (batch.wait(), batch.output("out")) == ("COMPLETED", "1\n3\nstatus 2\n"), batch.output("err")
    assert REFUSAL in batch.output("err")


@pytest.mark.long
@pytest.mark.parametrize("write, read", [("append(day)", SUM), (CENSUS.replace("PATH", "None"), ROWS),
                                         ("bw.compute(sst + day, 'out.nc')", SUM)], ids=["compute", "census", "plain"])
def test_a_machine_that_stalls_while_its_output_is_replaced_does_not_give_the_answer(jobs, write, read):
    short_record(jobs)
    Path("script.py").write_text(HEAD + f"""
import time
def write(day): {write}
write(0)
try:
    os.symlink(str(os.getpid()), "leader")
except FileExistsError:
    while not os.path.exists("replaced"): time.sleep(.05)
first = {read}
write(1)
if not os.path.exists("replaced"):
    os.symlink(".", "replaced")
    time.sleep(600)
print(first)""")
    nodes = start_nodes(jobs)
    wait_until(Path("replaced").exists, lambda: [node.stderr for node in nodes])
    stalled, leader = sorted(nodes, key=lambda node: node.process.pid == int(Path("leader").readlink().name))
    leader.kill()
    assert stalled.wait() != 0 and not stalled.stdout
    assert "leaves the program to them" in stalled.stderr or REFUSAL in stalled.stderr, stalled.stderr


@pytest.mark.long
@pytest.mark.parametrize("beginning", [
    "bw.reduce(sst, 'max'); fail_once(); append(0)",
    "bw.compute(sst[:1], 'out.nc', append_dim='time', exist_ok=True); fail_once()"],
    ids=["after a new job", "before any"])
def test_nor_does_one_that_was_resumed(jobs, beginning):
    Path("script.py").write_text(HEAD + WITHOUT_WORD + f"""
import time
{beginning}
try:
    os.symlink(str(os.getpid()), "leader")
except FileExistsError:
    while not os.path.exists("replaced"): time.sleep(.05)
first = int({SUM})
append(1)
if not os.path.exists("replaced"):
    os.symlink(".", "replaced")
    time.sleep(600)
print(first)""")
    if {node.wait() for node in start_nodes(jobs)} != {1}:
        pytest.fail("the script has not failed")
    Path("mended").touch()
    nodes = resume_nodes(jobs)
    wait_until(Path("replaced").exists, lambda: [node.stderr for node in nodes])
    stalled, leader = sorted(nodes, key=lambda node: node.process.pid == int(Path("leader").readlink().name))
    leader.kill()
    assert stalled.wait() != 0 and not stalled.stdout
    assert REFUSAL in stalled.stderr or "leaves the program to them" in stalled.stderr, stalled.stderr


def test_jobs_on_what_appends_return_are_computed_again_on_separate_machines(jobs):
    body = "means = [float(bw.reduce(append(day), 'mean')) for day in range(3)]\nfail_once()\nprint(*means)"
    assert resumed_on_nodes(jobs, body) == "1.0 1.5 3.0\n"
    assert not list(Path().glob("blockwork-*"))


@pytest.mark.known_issue("a-job-that-writes-between-two-appends-is-not-resumed")
def test_so_is_one_that_has_an_output(jobs):
    body = "twice = [bw.compute(2 * append(day), f'{day}.nc') for day in (0, 1)]\nfail_once()\nprint(twice[0].values)"
    assert resumed_on_nodes(jobs, body) == "[2.]\n"
