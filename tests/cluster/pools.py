"""Starts `blockwork pool`, and its clients."""

import signal
from pathlib import Path

from harness import BLOCKWORK, children, process_table, send_signal, wait_until, words


def start_pool(jobs, machines=3, *more):
    """Again for more machines."""
    dir = jobs.folder / "pool"
    pool = jobs.spawn([BLOCKWORK, *words("pool --processes 1 --machines", machines, "--dir", dir, *more)], dir)
    wait_until(lambda: pool.stdout or pool.process.poll() is not None, "the pool")
    assert pool.stdout == "ready\n", pool.stderr
    return pool


def submit(jobs, number, *arguments, program=BLOCKWORK):
    """A client, whose job is expected to be the pool's `number`th."""
    return jobs.spawn([program, *words(*arguments), "--pool", "pool", "--json"], jobs.folder / f"pool/jobs/{number}")


def with_descendants(pid):
    found = generation = [pid]
    while generation := [child for child, parent, _ in process_table() if parent in generation]:
        found = found + generation
    return found


def processes_of(pool, client, machine):
    """Its agent first."""
    node = client.machine(machine)["pids"][0]
    return next(family for family in map(with_descendants, children(pool.process.pid)) if node in family)


def kill(pids):
    send_signal(pids, signal.SIGKILL)


def wait_until_idle(pool):
    wait_until(lambda: not list(Path(pool.dir).glob("jobs/*/stores/*")), "the machines to end their programs")
