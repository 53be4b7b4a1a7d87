"""Status, progress, signals and resuming, on local machines."""

import contextlib
import json
import os
import pty
import re
import shutil
import signal
import socket
import struct
import subprocess
import time
from pathlib import Path

import pytest
from harness import BLOCKWORK, blockwork, children, drill_answer, send_signal, wait_until, words
from probe import BLOCKS, Probe
from shim import Shim

LAYOUT = "--machines 3 --processes 2"


@pytest.fixture
def probe(jobs):
    return Probe(jobs).set("slow")


def finish(probe, job):
    probe.clear("slow")
    outcome = job.outcome()
    assert outcome["answer"] == probe.answer()
    return outcome


@pytest.mark.sanitized
@pytest.mark.parametrize("ledger", ["dir", "etcd"])
def test_status_follows_a_job_through_a_death(probe, ledger):
    job = probe.start(LAYOUT, "--commit 5 --ledger", ledger)
    status = job.wait_for(lambda s: s["committed_round"] and s["state"] == "running")
    assert status["round"] >= status["committed_round"] and status["missing_blocks"] == []
    assert sorted(m["name"] for m in status["machines"]) == ["m0", "m1", "m2"]
    for machine in status["machines"]:
        node, *workers = machine["pids"]
        assert machine["alive"] and machine["store"] == str(job.dir / machine["name"])
        assert [parent_of(pid) for pid in machine["pids"]] == [job.process.pid, node, node]

    first = status["coordinator"]
    job.destroy_machine(first)
    status = job.wait_for(lambda s: s["coordinator"] != first and s["state"] == "running")
    assert [m["name"] for m in status["machines"] if not m["alive"]] == [first]
    assert re.search(f"^{first} +dead", blockwork("status", job.dir).stdout, re.MULTILINE)
    assert finish(probe, job)["recoveries"] >= 1
    assert (job.status()["state"], job.status()["running"]) == ("done", False)
    lines = re.findall(r"^(m\d) +(\w+)", blockwork("status", job.dir).stdout, re.MULTILINE)
    assert dict(lines) == {"m0": "ended", "m1": "ended", "m2": "ended", first: "dead"}


def parent_of(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[1])


def test_status_shows_the_round_before_a_long_callback(probe):
    job = probe.set("hold").start("--processes", BLOCKS)
    assert job.wait_for_round(2)["round"] == 2  # block 5 is held in round 3


def test_one_copy_is_not_a_committed_round(probe):
    job = probe.start("--processes 2 --commit 5")
    assert job.wait_for(lambda status: status["commits"] > 0)["committed_round"] is None
    finish(probe, job)


def test_a_terminal_gets_a_bar_with_round_commit_and_recovery(tmp_path):
    ours, theirs = pty.openpty()
    command = f"drill {LAYOUT} --commit every --kill m1@5 --dir job".split()
    launcher = subprocess.Popen([BLOCKWORK, *command], cwd=tmp_path, stderr=theirs)
    os.close(theirs)
    screen = b""
    with pytest.raises(OSError):  # which is how a terminal ends
        while True:
            screen += os.read(ours, 4096)
    assert launcher.wait() == 0
    assert re.search(rb"\r.*\[#+\] 100% done, round \d+, committed \d+, \d+ recover", screen)


def test_a_job_makes_its_own_dir_and_clears_the_stores_away(tmp_path):
    done = blockwork("drill", LAYOUT, cwd=tmp_path)
    assert done.stdout.strip() == drill_answer("")
    (dir,) = tmp_path.iterdir()
    assert str(dir) in done.stderr and "\r" not in done.stderr
    assert not list(dir.glob("m[0-9]*")) and (dir / "logs/m0.jsonl").exists()
    assert (dir / "secret").stat().st_mode & 0o077 == 0


def test_a_program_can_launch_twice_and_keeps_its_signal_handlers(jobs):
    probe = Probe(jobs, 5, "twice")
    job = jobs.spawn(probe.command(LAYOUT, "--json"), jobs.folder)
    assert job.wait() == 0
    assert [json.loads(line)["answer"] for line in job.stdout.splitlines()] == [probe.answer()] * 2


def test_nothing_outlives_a_killed_launcher_even_if_stopped(probe):
    job = probe.start(LAYOUT)
    job.wait_for_round(2)
    job.signal_machine("m1", signal.SIGSTOP)
    job.process.kill()
    assert job.wait() == -signal.SIGKILL
    status = job.status()
    assert not status["running"] and not any(m["alive"] for m in status["machines"])


def test_a_signal_that_comes_as_the_launcher_ends_does_not_kill_it(jobs):
    for _ in range(30):  # the moment is short, and a busy host may miss it
        job = jobs.start("drill --rounds 100000000 --machines 2 --processes 1 --commit 50")
        job.wait_for_commit()
        job.process.terminate()
        while job.process.poll() is None:
            caught = re.search(r"SigCgt:\s*(\w+)", Path(f"/proc/{job.process.pid}/status").read_text())[1]
            if not int(caught, 16) & 1 << signal.SIGTERM - 1:
                job.process.terminate()
        assert job.wait() == 1 and "continue with" in job.stderr, job.stderr


@pytest.mark.sanitized
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
@pytest.mark.parametrize("kill", [os.kill, os.killpg])
def test_a_signal_saves_and_a_resume_goes_on_from_there(jobs, probe, kill, number):
    job = probe.start(LAYOUT, "--commit 100000")
    reached = job.wait_for_round(4)["round"]
    kill(job.process.pid, number)
    assert f"blockwork resume {job.dir}" in job.outcome(exit_status=1)["reason"]
    assert job.status()["committed_round"] >= reached - 1
    finish(probe, jobs.resume(job))


def test_ctrl_c_spares_the_etcd_that_is_to_record_the_last_commit(probe):
    job = probe.start(LAYOUT, "--commit 100000 --ledger etcd")
    job.wait_for_round(4)
    members = (job.dir / "etcd/members.json").read_text()
    os.killpg(job.process.pid, signal.SIGINT)
    assert "after saving" in job.outcome(exit_status=1)["reason"]
    assert (job.dir / "etcd/members.json").read_text() == members


@pytest.mark.parametrize("ledger", ["dir", "etcd"])
def test_resume_after_everything_died_and_again_when_done(jobs, probe, ledger):
    job = probe.start(LAYOUT, "--commit 5 --ledger", ledger)
    committed = job.wait_for_commit()["committed_round"]
    running = jobs.resume(job)
    assert running.wait() == 2 and "still running" in running.stderr
    job.kill()
    resumed = jobs.resume(job)
    assert resumed.wait_for(lambda s: s["state"] == "running")["committed_round"] >= committed
    assert finish(probe, resumed) | {"seconds": 0} == jobs.resume(job).outcome() | {"seconds": 0}


def test_when_all_machines_die_it_says_how_to_resume_but_not_with_other_input(jobs, probe):
    job = probe.start(LAYOUT)
    machines = job.wait_for_round(2)["machines"]
    send_signal([machine["pids"][0] for machine in machines], signal.SIGKILL)
    assert job.wait() == 1 and f"blockwork resume {job.dir}" in job.stderr
    probe.input.write_text("another sea")
    assert "input" in jobs.resume(job).outcome(exit_status=2)["reason"]


def test_lost_copies_pause_the_job_until_the_operator_restarts_it(jobs, probe):
    job = probe.start(LAYOUT, "--commit 5 --on-loss wait")
    job.wait_for_commit()
    assert blockwork("restart", job.dir).returncode == 2
    job.kill()
    for name in ["m0", "m1", "m2"]:
        shutil.rmtree(job.dir / name)
    job = jobs.resume(job)
    status = job.wait_for(lambda s: s["missing_blocks"] == [[0, BLOCKS - 1]])
    assert status["state"] == "paused" and status["missing_held_by"] == ["m0", "m1", "m2"]
    wait_until(lambda: f"blocks 0-{BLOCKS - 1} lie in cells [0:120]" in job.stderr, "the places")
    assert blockwork("restart", job.dir).returncode == 0
    finish(probe, job)


def test_a_stopped_worker_is_replaced(probe):
    job = probe.start(LAYOUT)
    job.wait_for_round(2)
    send_signal(job.machine("m1")["pids"][-1:], signal.SIGSTOP)
    assert finish(probe, job)["recoveries"] >= 1
    assert any("has stopped" in note["detail"] for note in job.events())


def listening_sockets(pids):
    """(address in hex, port) of each TCP socket that those processes listen on."""
    files = {os.readlink(fd) for pid in pids for fd in Path(f"/proc/{pid}/fd").iterdir()
             if fd.is_socket()}
    rows = [line.split() for name in ["tcp", "tcp6"] for line in open(f"/proc/net/{name}")]
    places = {row[1] for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in files}
    return [(place.split(":")[0], int(place.split(":")[1], 16)) for place in places]


@pytest.mark.sanitized
def test_a_long_callback_and_strangers_harm_nothing(jobs):
    probe = Probe(jobs, 10).set("hold")
    job = probe.start(LAYOUT)
    probe.wait_until_held()
    places = listening_sockets(job.processes())
    assert len(places) == 9 and {address for address, _ in places} == {"0100007F"}
    strangers = [socket.create_connection(("127.0.0.1", port)) for _, port in places * 4]
    for stranger in strangers[len(places):]:
        stranger.send(os.urandom(1000))
    time.sleep(5)  # longer than any timeout for a death or a partition
    probe.clear("hold")
    outcome = job.outcome()
    assert (outcome["answer"], outcome["recoveries"]) == (probe.answer(), 0)


def test_strangers_cannot_fill_the_queue_of_a_worker_that_is_inside_a_callback(jobs):
    probe = Probe(jobs, 10).set("hold")
    job = probe.start("--machines 3 --processes 1")
    probe.wait_until_held()
    for _, port in listening_sockets(job.processes()):
        for _ in range(4300):  # more than the kernel queues
            socket.create_connection(("127.0.0.1", port), timeout=30).close()
    probe.clear("hold")
    outcome = job.outcome()
    assert (outcome["answer"], outcome["recoveries"]) == (probe.answer(), 0)


@pytest.fixture
def freezable_disk(jobs):
    """The folder, the prefix of a command that sees it mounted, and the function that freezes it.
    Its keeper thaws it once its pipe is closed, however the test ends, and the mount goes with the namespace."""
    (folder := jobs.folder / "disk").mkdir()
    script = """mkfs.ext4 -q "$0.img" 16M >&2 && mount -o loop "$0.img" "$0" && chmod 700 "$0" &&
                fsfreeze -f "$0" && fsfreeze -u "$0" && echo mounted &&
                read order && fsfreeze -f "$0" && { trap "" PIPE; echo frozen; read order; fsfreeze -u "$0"; }"""
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", script, folder], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, bufsize=0, start_new_session=True) as keeper:
        if not keeper.stdout.readline():
            pytest.skip("needs root, a loop device, mkfs.ext4 and fsfreeze")

        def freeze():
            keeper.stdin.write(b"\n")
            assert keeper.stdout.readline()

        yield folder, ["nsenter", f"--mount=/proc/{keeper.pid}/ns/mnt"], freeze


def test_status_ends_while_the_ledgers_disk_hangs(jobs, freezable_disk):
    disk, inside, freeze = freezable_disk
    dir = jobs.folder / "job"
    blockwork("secret", jobs.folder / "secret").check_returncode()
    node = words("node --name ash --listen 127.0.0.2 --machines 1 --processes 1 --store", dir,
                 "--secret", jobs.folder / "secret", "--ledger", disk / "ledger")
    jobs.spawn([*inside, BLOCKWORK, *node, "--", BLOCKWORK, "drill", "--rounds", "1", "--json"], dir).outcome()
    status = [*inside, BLOCKWORK, "status", dir, "--json"]
    assert json.loads(subprocess.check_output(status))["ledger_answers"]
    freeze()
    for _ in range(10):  # on a busy host, one call may give up before it has touched the disk
        call = jobs.spawn(status, dir)
        with contextlib.suppress(subprocess.TimeoutExpired):
            call.process.wait(8)
        assert call.process.returncode == 0, f"status has not ended well, and has printed {call.stdout!r}"


def test_status_answers_while_the_ledger_has_no_quorum(probe):
    job = probe.start(LAYOUT, "--ledger etcd")
    job.wait_for_round(2)
    members = [pid for pid in job.processes() if Path(f"/proc/{pid}/comm").read_text() == "etcd\n"]
    send_signal(members[:2], signal.SIGSTOP)
    status = job.wait_for(lambda s: not s["ledger_answers"])
    assert status["state"] == "paused" and len(status["machines"]) == 3
    send_signal(members, signal.SIGCONT)
    finish(probe, job)


def test_restart_does_not_take_a_silent_ledger_for_lost_copies(probe):
    job = probe.start(LAYOUT, "--ledger etcd --commit 5")
    job.wait_for_commit()
    members = [pid for pid in job.processes() if Path(f"/proc/{pid}/comm").read_text() == "etcd\n"]
    send_signal(members[:2], signal.SIGSTOP)
    refusal = blockwork("restart", job.dir)  # must not wait, and then drop the commit
    send_signal(members, signal.SIGCONT)
    assert refusal.returncode == 2 and "the ledger does not answer" in refusal.stderr
    finish(probe, job)


def test_a_finished_job_whose_stores_are_gone_can_be_run_from_the_start(jobs):
    job = jobs.start("drill", LAYOUT, "--commit 5")
    job.outcome()
    for name in ["m0", "m1", "m2"]:
        shutil.rmtree(job.dir / name)
    assert "--from-start" in jobs.resume(job).outcome(exit_status=1)["reason"]
    assert jobs.resume(job, "--from-start").outcome()["answer"] == drill_answer("")


def test_each_worker_has_its_own_offset_in_a_file_that_main_opened(jobs):
    file = jobs.folder / "words"
    file.write_bytes(struct.pack("65q", *range(65)))
    assert jobs.start(file, LAYOUT, program=BLOCKWORK.parent / "reader_job").outcome()["wrong"] == 0


def test_a_worker_whose_node_dies_while_it_forks_does_not_outlive_the_launcher(jobs):
    shim = Shim.create(jobs.folder / "dials")
    shim.fork_delay_ms = 1000
    dir = jobs.folder / "job"
    job = jobs.spawn([*shim.prefix, BLOCKWORK, "drill", "--processes", "1", "--dir", dir], dir)
    wait_until(lambda: children(*children(job.process.pid)), "a worker")
    send_signal(children(job.process.pid), signal.SIGKILL)
    assert job.wait() == 1


def test_ctrl_c_saves_although_it_has_ended_the_reader_of_the_messages(jobs, probe):
    """As in `job 2>&1 | tee log`."""
    dir = jobs.folder / "job"
    command = probe.command(LAYOUT, "--commit 100000 --dir", dir)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as job:
        wait_until(lambda: json.loads(blockwork("status --json", dir).stdout or "{}").get("round", 0) > 3, "round 4")
        job.stderr.close()
        job.send_signal(signal.SIGINT)
        assert job.wait() == 1
    assert json.loads(blockwork("status --json", dir).stdout)["committed_round"]
