"""A script that checks its own answer, while machines die under it."""

import json
import os
import signal
import sys

import pytest
from harness import BLOCKWORK, blockwork

# It stands still in round 30 until the file "go" appears, so that a test is never too late.
DIFFUSION = """
    import os, time
    from types import SimpleNamespace
    import numpy as np
    import blockwork as bw
    from physics import diffuse

    whole = np.random.default_rng(0).random((96, 128))

    def load(block):
        heat = block.read(whole)
        return SimpleNamespace(heat=heat, inner=heat[block.interior], notes=[])

    def step(tile, block):
        while block.round >= 30 and not os.path.exists("go"):
            open("standing", "w").close()
            time.sleep(0.01)
        tile.inner[...] = diffuse(tile.heat)

    def send(tile, outbox, block):
        for to in outbox.links:
            outbox.send(to, [*tile.notes[-1:], {"corner": tile.inner[0, :2], "from": block.id}])

    def receive(tile, inbox):
        tile.notes += [message[-1] for sender, message in inbox]

    job = bw.Job(whole.shape, (4, 4), ghost=1, periodic=(True, True))
    job.name("diffusion")
    job.load(load, rereadable=True)
    with job.repeat(25):
        job.swap_ghosts("heat")
        job.each(step)
        job.exchange(job.grid.adjacent("faces"), send, receive)
    tiles = job.merge(lambda tile: [(tile.inner, len(tile.notes))], list.__add__)

    def check(result):
        expected = whole
        for _ in range(25):
            expected = diffuse(np.pad(expected, 1, "wrap"))
        result.notes["right_blocks"] = sum(
            np.array_equal(inner, expected[job.grid.bounds(block)]) and notes == 100
            for block, (inner, notes) in enumerate(result.get(tiles)))

    job.run(check, processes=2)
"""
PHYSICS = """
    def diffuse(heat):
        return (heat[:-2, 1:-1] + heat[2:, 1:-1] + heat[1:-1, :-2] + heat[1:-1, 2:]) / 4
"""


@pytest.fixture
def diffusion(script):
    script(PHYSICS, "physics.py")
    return script(DIFFUSION)


def go(diffusion):
    diffusion.with_name("go").touch()


@pytest.mark.parametrize("recovery", ["replay", "rollback"])
@pytest.mark.parametrize("commit", ["auto", "8"])
def test_a_machine_is_destroyed(jobs, diffusion, recovery, commit):
    job = jobs.start(diffusion, "--machines 3 --recovery", recovery, "--commit", commit,
                     program=sys.executable)
    # Not by the round in the status, which a worker cannot update from inside a callback.
    job.wait_for(lambda status: diffusion.with_name("standing").exists() and status["machines"])
    if commit == "8":
        job.wait_for_commit(8)
    job.destroy_machine("m1")
    go(diffusion)
    outcome = job.outcome()
    assert outcome["right_blocks"] == 16 and outcome["recoveries"] >= 1
    assert not [event for event in job.events() if "differs" in json.dumps(event)]


def test_a_killed_worker_is_forked_again(jobs, diffusion):
    job = jobs.start(diffusion, "--machines 2 --commit 8", program=sys.executable)
    job.wait_for_commit(8)
    os.kill(job.machine("m1")["pids"][1], signal.SIGKILL)
    go(diffusion)
    outcome = job.outcome()
    assert outcome["right_blocks"] == 16 and outcome["recoveries"] >= 1


@pytest.mark.parametrize("changed", ["job.py", "physics.py"])
def test_a_resume_continues_the_same_code_and_refuses_other(jobs, diffusion, changed):
    job = jobs.start(diffusion, "--machines 2 --commit 8", program=sys.executable)
    job.wait_for_commit(8)
    job.kill()
    go(diffusion)

    file = diffusion.with_name(changed)
    original = file.read_text()
    file.write_text(original + "edited = True\n")
    refused = jobs.resume(job, "--unchanged")
    assert refused.wait() == 2 and "another program" in refused.stderr
    file.write_text(original)
    assert jobs.resume(job, "--unchanged").outcome()["right_blocks"] == 16


# Says that it is running, and stands still until the file "go" appears.
WAITING = """
    import os, time
    import numpy as np
    import blockwork as bw
    from . import physics

    def wait(tile):
        open("standing", "w").close()
        while not os.path.exists("go"):
            time.sleep(0.01)

    job = bw.Job(cells=4, blocks=2)
    job.load(np.loadtxt("input.txt"))
    job.each(wait)
    job.run(processes=1)
"""


@pytest.mark.parametrize("changed, text", [("study/physics.py", "edited = True"), ("input.txt", "1 2 3 5")])
def test_a_resume_notices_a_module_of_the_same_package_and_an_array_in_memory(jobs, script, tmp_path, changed, text):
    (tmp_path / "study").mkdir()
    script(WAITING, "study/job.py")
    script("", "study/physics.py")
    script("1 2 3 4", "input.txt")
    job = jobs.start("-m study.job", program=sys.executable)
    job.wait_for(lambda status: (tmp_path / "standing").exists())
    job.kill()
    script("", "go")

    original = (tmp_path / changed).read_text()
    script(text, changed)
    refused = jobs.resume(job, "--unchanged")
    assert refused.wait() == 2 and "another program" in refused.stderr
    script(original, changed)
    assert jobs.resume(job, "--unchanged").wait() == 0


def test_ctrl_c_names_the_command_that_resumes(jobs, diffusion):
    job = jobs.start(diffusion, "--machines 2 --commit 8", program=sys.executable)
    job.wait_for_commit(8)
    os.killpg(job.process.pid, signal.SIGINT)
    assert job.wait() == 1
    assert f"blockwork resume {job.dir}" in job.stderr and "Traceback" not in job.stderr


def test_separately_started_nodes_survive_the_loss_of_one(jobs, diffusion, tmp_path):
    assert blockwork("secret", tmp_path / "secret").returncode == 0
    nodes = [
        jobs.spawn([BLOCKWORK, "node", "--name", name, "--listen", "127.0.0.1", "--machines", "3",
                    "--store", tmp_path / name, "--secret", tmp_path / "secret",
                    "--ledger", tmp_path / "ledger",
                    "--", sys.executable, diffusion, "--commit", "8", "--json"], tmp_path / name)
        for name in ("a", "b", "c")]
    nodes[0].wait_for_commit(8)
    nodes.pop().kill()
    go(diffusion)
    assert 16 in [node.outcome().get("right_blocks") for node in nodes]


# Two jobs with one fingerprint.
TWO_JOBS = """
    import operator
    import blockwork as bw

    for factor in 1, 2:
        job = bw.Job(blocks=2)
        job.self_contained()
        job.load(lambda block: factor)
        total = job.merge(int, operator.add)
        print(job.run(processes=1, dir=f"own{factor}").get(total), flush=True)
"""


def printed_by(jobs, tmp_path, name, *command):
    process = jobs.spawn(command, tmp_path / name)
    return process.wait(), process.stdout.split()


def test_a_resume_gives_no_job_the_result_of_another(jobs, script, tmp_path):
    path = script(TWO_JOBS)
    assert printed_by(jobs, tmp_path, "a", sys.executable, path) == (0, ["2", "4"])
    assert printed_by(jobs, tmp_path, "b", BLOCKWORK, "resume", tmp_path / "own2") == (0, ["2", "4"])

    # With --dir, the second job gets a directory inside the first one's.
    assert printed_by(jobs, tmp_path, "c", sys.executable, path, "--dir", "both") == (0, ["2", "4"])
    assert printed_by(jobs, tmp_path, "d", BLOCKWORK, "resume", tmp_path / "both") == (0, ["2", "4"])
    assert printed_by(jobs, tmp_path, "e", BLOCKWORK, "resume", tmp_path / "both/job-2") == (0, ["2", "4"])

    # A script that names one directory for both has the second refused, in a resume too.
    path = script(TWO_JOBS.replace('f"own{factor}"', '"shared"'), "shares.py")
    assert printed_by(jobs, tmp_path, "f", sys.executable, path) == (2, ["2"])
    assert printed_by(jobs, tmp_path, "g", BLOCKWORK, "resume", tmp_path / "shared") == (2, ["2"])


def test_a_node_refuses_a_second_job(jobs, script, tmp_path):
    assert blockwork("secret", tmp_path / "secret").returncode == 0
    node = "node --name a --listen 127.0.0.1 --machines 1 --store a --secret secret --ledger ledger --"
    assert printed_by(jobs, tmp_path, "a", BLOCKWORK, *node.split(), sys.executable, script(TWO_JOBS)) == (2, ["2"])


def test_after_two_jobs_on_two_threads_a_signal_still_stops_the_script(jobs, script, tmp_path):
    path = script("""
        import os, signal, threading, time
        import blockwork as bw

        def wait_for(name):
            while not os.path.exists(name):
                time.sleep(0.02)

        def run(own, awaited):
            job = bw.Job(blocks=1)
            job.load(lambda: None)
            job.each(lambda state: open(own, "w").close() or wait_for(awaited))
            job.run(processes=1)
            open(own + "-done", "w").close()

        threading.Thread(target=run, args=("first", "second")).start()
        wait_for("first")
        run("second", "first-done")
        os.kill(os.getpid(), signal.SIGTERM)
    """)
    assert printed_by(jobs, tmp_path, "a", sys.executable, path) == (-signal.SIGTERM, [])
