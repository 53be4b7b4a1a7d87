"""A machine that stalls while the others use a path again gives no answer from what it may have read there."""

import signal
from pathlib import Path

import pytest
from harness import wait_until
from scripts import printed, resume_nodes, start_nodes
from test_records_that_are_ahead import CENSUS, REFUSAL
from test_resuming_appends import short_record
from test_resuming_series import HEAD, in_the_folder_of_the_jobs  # noqa: F401

pytestmark = pytest.mark.long

LEAVES = "leaves the program to them"
REDUCE = "bw.reduce(bw.open('out.nc', 'sst'), 'sum')"
# A resume passes the first append, and a machine that comes late to the second has no word for that.
ONLY_FIRST = 'append = lambda day: bw.compute(sst[[day]], "out.nc", append_dim="time", exist_ok=day == 0)\n'
# In stall(), all machines but the first wait until that one is in overtake(). There it stays.
STEPS = """
import time
def until(name):
    while not os.path.exists(name): time.sleep(.05)

def stall():
    try:
        os.symlink(str(os.getpid()), "leader")
    except FileExistsError:
        until("overtaken")

def overtake():
    if not os.path.exists("overtaken"):
        os.symlink(".", "overtaken")
        time.sleep(600)
"""


def start(jobs, body, is_resumed=False):
    Path("script.py").write_text(HEAD + STEPS + body)
    nodes = start_nodes(jobs)
    if is_resumed:
        if {node.wait() for node in nodes} != {1}:
            pytest.fail("the script has not failed")
        Path("mended").touch()
        nodes = resume_nodes(jobs)
    wait_until(Path("leader").is_symlink, lambda: [node.stderr for node in nodes])
    return sorted(nodes, key=lambda node: node.process.pid == int(Path("leader").readlink().name))


def overtaken(jobs, body, is_resumed=False):
    stalled, leader = start(jobs, body, is_resumed)
    wait_until(Path("overtaken").exists, lambda: leader.stderr)
    return stalled, leader


@pytest.mark.parametrize("write, read, is_resumed", [
    ("append(day)", REDUCE, False), ("append(day)", REDUCE, True),
    ("bw.compute(sst + day, 'out.nc')", "bw.reduce(xr.load_dataarray('out.nc') + 0, 'sum')", False)],
    ids=["append", "resumed", "plain"])
def test_a_stalled_machine_does_not_take_the_result_of_a_later_job_on_the_record(jobs, write, read, is_resumed):
    stalled, leader = overtaken(jobs, f"""{ONLY_FIRST}
totals = []
for day in 0, 1:
    {write}
    if day == 0:
        if {is_resumed}: fail_once()
        stall()
    totals.append(int({read}))
overtake()
print(*totals)""", is_resumed)
    leader.kill()
    assert stalled.wait() != 0 and not stalled.stdout
    assert LEAVES in stalled.stderr or REFUSAL in stalled.stderr, stalled.stderr


def test_it_may_skip_a_job_that_has_only_created_its_output(jobs):
    stalled, leader = overtaken(jobs, f"""
append(0)
stall()
if not os.path.exists("twice.nc"):
    bw.compute(2 * sst, "twice.nc")
total = int({REDUCE})
overtake()
print(total)""")
    leader.kill()
    assert (stalled.wait(), stalled.stdout) == (0, "1\n"), stalled.stderr


@pytest.mark.parametrize("write, read", [
    ("append(day)", "bw.open('out.nc', 'sst').shape[0]"), ("append(day)", "int(bw.reduce(sst, 'min'))"),
    (CENSUS.replace("PATH", "'l.zarr', exist_ok=day == 0"), "bw.open('l.zarr', 'eddy').shape[0]")],
    ids=["compute", "no", "census"])
def test_a_resumed_one_passes_a_new_append_only_with_the_word(jobs, write, read):
    short_record(jobs)
    body = f"{ONLY_FIRST * ('open' in read)}def write(day): {write}\nwrite(0)\n"
    body += f"fail_once()\nstall()\nfirst = {read}" if "open" in read else f"first = {read}\nfail_once()\nstall()"
    stalled, leader = overtaken(jobs, body + "\nwrite(1)\novertake()\nprint(first)", is_resumed=True)
    leader.kill()
    assert (stalled.wait(), stalled.stdout, REFUSAL in stalled.stderr) == (
        (2, "", True) if "open" in read else (0, "1\n", False)), stalled.stderr


def paused_inside_an_append(jobs, ending):
    paused, leader = start(jobs, f"append(0)\nstall()\nuntil('paused')\nrecord = append(1)\n{ending}")
    paused.process.send_signal(signal.SIGSTOP)
    Path("paused").touch()
    return paused, leader


def test_one_that_is_paused_inside_an_append_is_not_told_to_move_the_record(jobs):
    paused, leader = paused_inside_an_append(jobs, "")
    leader.wait()
    paused.process.send_signal(signal.SIGCONT)
    assert paused.wait() == 0, paused.stderr


def test_nor_if_the_program_has_not_ended(jobs):
    paused, leader = paused_inside_an_append(jobs, "overtake()\nprint(record.values)")
    wait_until(Path("overtaken").exists, lambda: leader.stderr)
    leader.kill()
    paused.process.send_signal(signal.SIGCONT)
    assert paused.wait() == 1 and LEAVES in paused.stderr, paused.stderr
    assert printed(jobs, ["resume", "a"], ["resume", "b"]) == "[1. 2.]\n"


def test_nor_if_it_stalls_while_the_next_append_opens_the_record(jobs):
    stalled, leader = overtaken(jobs, """
import dask, dask.array
def height(stalls):
    if stalls: until("overtaken")
    return 2.
sst["height"] = height(False)
append(0)
with contextlib.suppress(FileExistsError):
    os.symlink(str(os.getpid()), "leader")
if os.readlink("leader") != str(os.getpid()):
    sst["height"] = (), dask.array.from_delayed(dask.delayed(height)(True), (), float)
append(1)
overtake()""")
    leader.kill()
    assert stalled.wait() == 1 and LEAVES in stalled.stderr, stalled.stderr


@pytest.mark.known_issue("an-overtaken-machine-does-not-rejoin")
def test_one_that_has_read_nothing_rejoins(jobs):
    stalled, leader = overtaken(jobs, "append(0)\nstall()\nappend(1)\novertake()\nprint(append(2).values)")
    leader.kill()
    assert (stalled.wait(), stalled.stdout) == (0, "[1. 2. 6.]\n"), stalled.stderr
