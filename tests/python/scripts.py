"""Starts, stops and resumes scripts, on local machines and as nodes."""

import os
import re
import shlex
import signal
import socket
import subprocess
import sys

from harness import BLOCKWORK, blockwork, wait_until, words


# held(name) goes round while there is a file of that name, and says whether it has done so. These jobs are said
# to be self-contained, so that only their input can get a resume refused.
PARTS = """
import os, pathlib, subprocess, time
import numpy as np
import blockwork as bw

HOME = os.getcwd()

def held(name, rereadable=True, job=None):
    job = job or bw.Job(cells=4, blocks=4)
    job.self_contained()
    job.load(lambda: [0], rereadable=rereadable)

    def count(state):
        time.sleep(0.02)
        state[0] += 1
        if os.path.exists(f"{HOME}/outage"):
            raise OSError("an outage")
        if state[0] > 5:
            pathlib.Path(f"{HOME}/{name}-reached").touch()
        return os.path.exists(f"{HOME}/{name}")

    with job.repeat_while(lambda now: now.get(is_held)):
        is_held = job.merge(count, max)
    rounds = job.merge(lambda state: state[0], max)
    return "was held" if job.run().get(rounds) > 1 else "began anew"

def ones(path, **options):
    job = bw.Job(cells=64, blocks=4)
    job.self_contained()
    job.load(lambda block: np.ones(16), rereadable=True)
    job.write_field(path, ones=lambda cells: cells)
    job.run(**options)
"""


CHAIN = 'ones("ones.nc")\nprint(held("hold", "ones.nc"))'


LOCAL = "--machines 2 --processes 1 --commit 3"


def write(jobs, body):
    (jobs.folder / "script.py").write_text(PARTS + body)
    (jobs.folder / "hold").touch()


def start(jobs, options=""):
    return jobs.spawn([sys.executable, *words("script.py", LOCAL, options)], jobs.folder / "job")


def start_nodes(jobs, shared="--ledger ledger --jobs-dir jobs", wrapper=()):
    assert blockwork("secret", jobs.folder / "secret").returncode == 0
    options = f"--listen 127.0.0.1 --machines 2 --processes 1 --secret secret {shared} --"
    return [jobs.spawn([*wrapper, BLOCKWORK, *words(f"node --name {name} --store {name}", options), sys.executable,
                        "script.py", "--commit", "3"], jobs.folder / name) for name in "ab"]


def wait_until_reached(jobs, launcher, name="hold"):
    reached = jobs.folder / f"{name}-reached"
    wait_until(lambda: reached.exists() or launcher.process.poll() is not None, lambda: launcher.stderr)
    assert reached.exists(), launcher.stderr


def advice_of(launcher):
    assert launcher.wait() == 1 and "Traceback" not in launcher.stderr, launcher.stderr
    return shlex.split(re.findall("continue with: blockwork (.*)", launcher.stderr)[-1])


def stop(jobs, launcher, name="hold", number=signal.SIGTERM):
    wait_until_reached(jobs, launcher, name)
    os.killpg(launcher.process.pid, number)
    advice = advice_of(launcher)
    (jobs.folder / name).unlink()
    (jobs.folder / f"{name}-reached").unlink()
    return advice


def printed(jobs, *commands):
    launchers = [jobs.spawn([BLOCKWORK, *command], jobs.folder / "job") for command in commands]
    assert {launcher.wait() for launcher in launchers} == {0}, [launcher.stderr for launcher in launchers]
    return "".join(launcher.stdout for launcher in launchers)


def stop_nodes(jobs, nodes, name="hold"):
    wait_until_reached(jobs, nodes[0], name)
    for node in nodes:
        node.process.terminate()
    assert [node.wait() for node in nodes] == [1] * len(nodes), [node.stderr for node in nodes]
    (jobs.folder / name).unlink()
    (jobs.folder / f"{name}-reached").unlink()


def resume_nodes(jobs, *options):
    return [jobs.spawn([BLOCKWORK, "resume", *options, name], jobs.folder / name) for name in "ab"]


# pause() lasts while there is a file named "gap".
PAUSE = """
def pause():
    while os.path.exists("gap"):
        pathlib.Path(f"paused-{os.getpid()}").touch()
        time.sleep(0.05)
"""


def write_with_gap(jobs, body):
    write(jobs, PAUSE + body)
    (jobs.folder / "gap").touch()


def paused_node(jobs, nodes):
    return wait_until(lambda: next((node for node in nodes if (jobs.folder / f"paused-{node.process.pid}").exists()),
                                   None), lambda: [node.stderr for node in nodes])


def stop_in_the_gap(jobs, nodes):
    paused_node(jobs, nodes)
    for node in nodes:
        node.process.terminate()
    for node in nodes:
        node.wait()


def start_etcd(jobs):
    with socket.create_server(("127.0.0.1", 0)) as one, socket.create_server(("127.0.0.1", 0)) as two:
        url, peer = (f"http://127.0.0.1:{server.getsockname()[1]}" for server in (one, two))
    etcd = jobs.spawn(words("env ETCD_UNSUPPORTED_ARCH=arm64 etcd --data-dir etcd --listen-client-urls", url,
                            "--advertise-client-urls", url, "--listen-peer-urls", peer), jobs.folder / "etcd")
    wait_until(lambda: "ready to serve client requests" in etcd.stderr, lambda: etcd.stderr)
    return etcd, url


def kill_in_last_job(jobs, nodes):
    wait_until_reached(jobs, nodes[0])
    for node in nodes:
        node.dir = max(node.dir.glob("job-[0-9]"))
        node.wait_for_commit(3)
    for node in nodes:
        node.kill()
    (jobs.folder / "hold").unlink()
    subprocess.run("rm -rf *.nc */a.nc a.zarr", shell=True, cwd=jobs.folder, check=True)
