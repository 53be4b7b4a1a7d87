"""Runs jobs on separate machines that are healthy, but in bad conditions, and counts those that are evicted.

The jobs have short rounds, so that all machines soon wait for any that is late, and the detector is at its
most impatient. With --death one machine is also stopped, and the time until its blocks are replayed is shown.
"""

import argparse
import collections
import concurrent.futures as futures
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cluster import Cluster
from harness import Jobs, wait_until
from loads import Drill
from namespaces import why_unavailable
from test_congestion import start_congested

MACHINES = 8
BUSY_PROCESSES = 12


def build(cluster, rounds):
    load = Drill(cluster.jobs.folder, f"--rounds {rounds} --merge-every 2")
    load.commits = "--commit auto"
    cluster.build(load, MACHINES).release()
    return [machine.host for machine in cluster]


def calm(cluster, number, cleanup):
    build(cluster, rounds=4000)
    cluster.start()


def packet_loss(cluster, number, cleanup):
    cluster.network.lose_packets(build(cluster, rounds=24), percent=5)
    cluster.start()


def full_link(cluster, number, cleanup):
    """The link's queue is deep in even runs, and delays packets. In odd ones it is short, and drops them."""
    start_congested(cluster, [16 << 20, 100_000][number % 2])


def slow_first_packets(cluster, number, cleanup):
    cluster.network.slow_first_packets(build(cluster, rounds=400), seconds=1 + number % 3)
    cluster.start()


def busy_core(cluster, number, cleanup):
    """Once the job runs, one machine is confined to one core, and other programs start there. In turn it is each."""
    build(cluster, rounds=600)
    cluster.start()
    wait_until(lambda: cluster.events("start"), "the job to begin")
    cores = sorted(os.sched_getaffinity(0))
    core = cores[number % len(cores)]
    for pid in [*cluster][number % MACHINES].node.processes():
        subprocess.run(["taskset", "--all-tasks", "--cpu-list", "--pid", str(core), str(pid)], capture_output=True)
    for _ in range(BUSY_PROCESSES):
        rival = subprocess.Popen(["taskset", "--cpu-list", str(core), "sh", "-c", "while :; do :; done"])
        cleanup.callback(rival.wait)
        cleanup.callback(rival.kill)


CONDITIONS = {condition.__name__.replace("_", "-"): condition
              for condition in [calm, packet_loss, full_link, slow_first_packets, busy_core]}


def stop_one(cluster, number):
    """Returns the machine, and the seconds until its blocks went to others."""
    wait_until(lambda: cluster.events("round"), "the first round")
    time.sleep(0.5)
    victim = [*cluster][(number + 1) % MACHINES]
    victim.signal(signal.SIGSTOP)
    stopped_at = time.time()
    recovery = wait_until(lambda: [note for note in cluster.events("replay", "rollback") if note["time"] > stopped_at],
                          "a recovery")
    victim.kill()
    return victim, recovery[0]["time"] - stopped_at


def run_trial(name, number, with_death):
    """Returns the needless events, and the seconds to notice the death. A bad run's logs are kept."""
    jobs = Jobs(Path(tempfile.mkdtemp(prefix=f"blockwork-{name}-{number}-")))
    with contextlib.ExitStack() as cleanup:
        cluster = cleanup.enter_context(contextlib.closing(Cluster(jobs)))
        CONDITIONS[name](cluster, number, cleanup)
        victim, seconds = stop_one(cluster, number) if with_death else (None, None)
        cluster.finish()
        alarms = [note for note in cluster.events("rejoin", "takeover", "takeover-with-votes")
                  if not (victim and note["detail"].startswith(f"from {victim.name}:"))]
        for note in cluster.events("replay", "rollback") if alarms else []:
            print(f"{jobs.folder}: {note['detail']}", file=sys.stderr)
    if not alarms:
        shutil.rmtree(jobs.folder)
    return [note["event"] for note in alarms], seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("conditions", nargs="*", default=[*CONDITIONS][1:], help=", ".join(CONDITIONS))
    parser.add_argument("--runs", type=int, default=20, help="in each condition")
    parser.add_argument("--jobs", type=int, default=4, help="at the same time")
    parser.add_argument("--death", action="store_true")
    options = parser.parse_args()
    if reason := why_unavailable():
        sys.exit(f"This {reason}")

    is_bad = False
    with futures.ProcessPoolExecutor(options.jobs) as pool:
        trials = {name: [pool.submit(run_trial, name, number, options.death) for number in range(options.runs)]
                  for name in options.conditions}
        for name, of_condition in trials.items():
            results = [trial.result() for trial in of_condition]
            counts = collections.Counter(event for events, _ in results for event in events)
            times = " ".join(f"{seconds:.2f}" for _, seconds in results if seconds is not None)
            print(f"{name}: {options.runs} runs, {counts['rejoin']} healthy machines evicted,",
                  f"{counts.total() - counts['rejoin']} needless takeovers"
                  + (times and f"; seconds to the replay: {times}"), flush=True)
            is_bad = is_bad or counts["rejoin"] > 0
    sys.exit(1 if is_bad else 0)


if __name__ == "__main__":
    main()
