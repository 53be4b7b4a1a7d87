#!/usr/bin/python3
"""Two clients send drills to a pool, while its machines die, stall, leave and join. Every answer must be right.

    tests/soak/pool.py [SECONDS [SEED]]
"""

import collections
import json
import random
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "cluster"))

from harness import Jobs, blockwork, drill_answer, send_signal  # noqa: E402
from pools import kill, start_pool, with_descendants  # noqa: E402


def send_drills(pool, draws, deadline):
    """Returns how each has ended."""
    endings = []
    while time.monotonic() < deadline:
        options = f"--blocks 1,4,4 --state-bytes 64 --rounds {draws.choice([2, 300])} --seed {draws.randrange(4)}"
        started = time.monotonic()
        outcome = json.loads(blockwork("drill --json --pool", pool, options).stdout)
        assert outcome["state"] != "done" or outcome["answer"] == drill_answer(options), (options, outcome)
        is_quick = time.monotonic() < started + 5
        endings.append(outcome.get("reason", "right" if is_quick else "right, after over 5 s"))
    return endings


def strike(jobs, machines, draws):
    victim, fault = draws.choice(machines), draws.choice(["die", "leave", "stall", "lose its program"])
    processes = with_descendants(victim.process.pid)
    if fault == "stall":
        send_signal(processes, signal.SIGSTOP)
        time.sleep(draws.choice([0.3, 3]))
        send_signal(processes, signal.SIGCONT)
    elif fault == "lose its program":
        kill(processes[2:])
    else:
        kill(processes) if fault == "die" else victim.process.terminate()
        machines[machines.index(victim)] = start_pool(jobs, 1)
    return fault


def main(seconds=120, seed=1):
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as threads:
        jobs, draws, deadline = Jobs(Path(folder)), random.Random(seed), time.monotonic() + seconds
        try:
            machines = [start_pool(jobs, 1) for _ in range(4)]
            clients = [threads.submit(send_drills, machines[0].dir, random.Random(draws.random()), deadline)
                       for _ in range(2)]
            faults = collections.Counter()
            while time.monotonic() < deadline:
                time.sleep(draws.uniform(1, 2))
                faults[strike(jobs, machines, draws)] += 1
            endings = collections.Counter(ending for client in clients for ending in client.result())
        finally:
            jobs.end_all()
    print(dict(faults), dict(endings), sep="\n")
    assert all(ending.startswith("right") for ending in endings)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
