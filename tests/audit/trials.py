"""Runs jobs under random faults on machines in network namespaces, records each, and checks the records."""

import argparse
import collections
import concurrent.futures as futures
import itertools
import random
import shutil
import sys
import tempfile
import time
import traceback
import types
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "cluster"))

import disks  # noqa: E402
import faults  # noqa: E402
from check import check, committed  # noqa: E402
from cluster import Cluster  # noqa: E402
from harness import BLOCKWORK, TIMEOUT_SECONDS, Jobs  # noqa: E402
from loads import Census  # noqa: E402
from namespaces import why_unavailable  # noqa: E402
from record import Record, Recorder  # noqa: E402

JOBS = list(itertools.product(["replay", "rollback"], ["steady", "fickle", "one-off", "census"]))
JOBS += [("replay", "fickle"), ("replay", "one-off")]
RUINS = [faults.empty_disk, faults.old_disk, faults.corrupt_disk]
PARTITIONS = [faults.partition_one_way, faults.partition_two_way, faults.partition_workers, faults.partition]
ON_A_MACHINE = [faults.kill, faults.fail_silent, faults.pause, faults.kill_worker, faults.stop_worker,
                faults.partition_from_ledger, *PARTITIONS, *PARTITIONS[:2], *RUINS, *RUINS]
LASTING = [*PARTITIONS[:3], faults.partition_from_ledger, faults.pause]
ON_EVERYTHING = [faults.power_loss, faults.two_deaths, faults.lose_quorum]
FAULTS_IN_A_JOB = 20
ITERATIONS = 160
USUAL_POLL_SECONDS = 0.15


class Trial:
    """One job. It takes the place of the trial that faults.py expects."""

    def __init__(self, jobs, seed, machines):
        self.cluster, self.random = Cluster(jobs), random.Random(seed)
        self.machine_count = machines
        self.recorder = Recorder(jobs.folder / "record")
        self.recovery, self.variant = JOBS[seed % len(JOBS)]
        self.counts = collections.Counter([f"jobs: {self.variant}, {self.recovery}"])
        self.active, self.backups = [], {}  # (when to repair it, the fault, its name and victims, its targets)
        self.status = {"state": "starting", "committed_round": None, "commits": 0, "blocks_moved": 0, "recoveries": 0}
        self.may_ruin_at_commit = 0
        self.just_moved = False

    def run(self):
        try:
            self.begin()
            # Each of these takes several commits, and the census has few.
            probes = dict(zip(self.random.sample(range(8 if self.variant == "census" else 2, 16), 5),
                              [self.destroy_one, self.destroy_one, self.endure, self.endure, self.hide_every_disk]))
            while self.counts["faults"] < FAULTS_IN_A_JOB and self.status["state"] != "done":
                probes.pop(self.counts["faults"], self.strike)()
            self.repair(float("inf"))
            self.cluster.release()
            self.watch(lambda: False)
            self.come_back_late()
        finally:
            self.cluster.close()
            for machine in self.cluster:
                for run in machine.runs:
                    self.recorder.launcher(machine.name, run.process.returncode, run.stdout, run.stderr, machine.home)
        self.cluster.check_nothing_crashed()
        notes = self.cluster.events("replay", "rollback", "move", "pause", "takeover")
        self.counts.update(f"paths: {note['event']}" for note in notes)

    def begin(self):
        if self.variant == "census":
            load = Census(self.cluster.jobs.folder, seed=self.random.randrange(1000))
            self.recorder.job("census", 16, load.input, "--smooth", 8)
        else:
            load = types.SimpleNamespace(command=[BLOCKWORK.parent / "audit_job", self.recorder.folder, str(ITERATIONS),
                                                  self.variant],
                                         commits=f"--commit {self.random.choice(['auto', 7, 40])}")
            self.recorder.job("audit", 30, ITERATIONS, self.variant)
        self.cluster.build(load, self.machine_count, f"--recovery {self.recovery} --on-loss wait").start().status()
        if self.variant != "census":
            self.cluster.release()

    def ask(self, host):
        return self.recorder.status(*host.inside(BLOCKWORK, "status", self.cluster.dir, "--json"))

    def watch(self, condition, pace=0.1):
        """Records status until `condition()` or the end of the job. The census is short, so it goes at `pace`."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while self.status["state"] not in ["done", "failed"]:
            assert time.monotonic() < deadline, f"the job hangs: {self.status}"
            asked_at = time.monotonic()
            before, status = self.status, self.ask(self.cluster.observer)
            if status["ledger_answers"]:
                self.status = status
            self.just_moved = (self.status["blocks_moved"] > before["blocks_moved"]
                               and self.status["recoveries"] == before["recoveries"])
            # A slow status counts as several, or a crowded host would starve the census of sends.
            polls = max(1, (time.monotonic() - asked_at) / USUAL_POLL_SECONDS)
            if self.variant == "census" and self.random.random() < pace * polls:
                self.pace_the_census()
            self.repair(time.monotonic())
            if condition():
                return
            time.sleep(0.03)

    def pace_the_census(self):
        for machine in self.cluster:
            machine.shim.sends_allowed = max(machine.shim.sends_allowed, machine.shim.sends_made + Census.stride)

    def may_ruin(self, machine):
        """One disk at a time: then no commit can be lost, and the job must finish with no help."""
        if self.status["commits"] < self.may_ruin_at_commit:
            return False
        self.may_ruin_at_commit = float("inf")
        return True

    def note_fault(self, name, *victims):
        self.recorder.fault(name, *victims)
        self.counts.update(["faults", f"faults: {name}",
                           f"struck while: {'blocks were moving' if self.just_moved else self.status['state']}"])

    def strike(self):
        """After a random wait, or as soon as blocks begin to move."""
        due = time.monotonic() + self.random.choice([0.2, 0.5, 1, 2, 5])
        self.watch(lambda: len(self.active) < 3 and (self.just_moved or time.monotonic() > due), pace=0.02)
        machines = list(self.cluster)
        busy = {target for *_, targets in self.active for target in targets}
        idle = [machine for machine in machines if machine not in busy]
        if not idle or self.status["state"] == "done":
            return
        target = self.random.choice(idle + [one for one in idle if one.name == self.status.get("coordinator")])
        if not self.active and self.random.random() < 0.3:
            kind, targets = self.random.choice(ON_EVERYTHING), machines
            fault, victims = kind(self), [] if kind is faults.lose_quorum else machines
        else:
            may_ruin = self.status["commits"] >= self.may_ruin_at_commit and target in self.backups
            kind, targets = self.random.choice([one for one in ON_A_MACHINE if may_ruin or one not in RUINS]), [target]
            fault, victims = kind(self, target), machines if kind in PARTITIONS else targets
        label = [kind.__name__, *(machine.name for machine in victims)]
        self.note_fault(*label)
        next(fault, None)
        self.active.append((time.monotonic() + self.random.choice([0.2, 1, 2, 4]), fault, label, targets))
        for machine in idle:
            if machine not in self.backups or self.random.random() < 0.2:
                self.backups[machine] = disks.back_up(machine.dir)

    def repair(self, due_by):
        for entry in [entry for entry in self.active if entry[0] <= due_by]:
            self.active.remove(entry)
            _, fault, label, targets = entry
            next(fault, None)
            self.recorder.repaired(*label)
            if label[0].endswith("_disk"):
                self.ask(targets[0].host)  # it must not answer from what is on its disk
                self.may_ruin_at_commit = (self.ask(self.cluster.observer) or self.status)["commits"] + 3

    def wait_for_commits(self, count):
        self.watch(lambda: True)
        wanted = max(self.status["commits"] + count, self.may_ruin_at_commit)
        self.watch(lambda: self.status["commits"] >= wanted)

    def calm(self):
        """Until status first shows a commit that was made wholly after the last fault. False if the job ended."""
        self.watch(lambda: not self.active, pace=0)
        self.wait_for_commits(2)
        return self.status["state"] != "done"

    def destroy_one(self):
        """Promise 2: the job must go on from the commit just shown, while any one machine and its disk stay gone."""
        if self.calm():
            machine = self.random.choice(list(self.cluster))
            self.note_fault("destroy_one", machine.name)
            plug_in = machine.lose_power()
            disks.wipe(machine.dir)
            self.watch(lambda: True)
            before = self.status
            self.watch(lambda: committed(self.status) > committed(before) and not any(
                member["alive"] for member in self.status["machines"] if member["name"] == machine.name))
            self.ask(self.cluster.observer)
            self.recorder.repaired("destroy_one", machine.name)
            self.may_ruin_at_commit = self.status["commits"] + 2
            plug_in()
            machine.start()

    def endure(self):
        """A fault that heals soon exempts a job that merely waits. This one stays until there are new commits."""
        if self.calm():
            machines = self.cluster.machines
            target = self.random.choice([machines[self.status["coordinator"]], self.random.choice([*self.cluster])])
            kind = self.random.choice(LASTING)
            label = [f"lasting {kind.__name__}", *(machines if kind in PARTITIONS else [target.name])]
            self.note_fault(*label)
            fault = kind(self, target)
            next(fault)
            self.wait_for_commits(4)
            next(fault, None)
            self.recorder.repaired(*label)

    def hide_every_disk(self):
        """Promise 4: all come back with empty disks, and must name every block. Then they get their disks back."""
        if self.calm():
            self.note_fault("hide_every_disk", *self.cluster.machines)
            self.kill_all()
            copies = {machine: disks.back_up(machine.dir) for machine in self.cluster}
            for machine in self.cluster:
                disks.wipe(machine.dir)
                machine.start()
            self.watch(lambda: self.status["missing_blocks"] and self.status["running"], pace=0)
            self.recorder.repaired("hide_every_disk", *self.cluster.machines)
            self.kill_all()
            self.recorder.fault("give_disks_back", *self.cluster.machines)
            for machine, go_back in copies.items():
                go_back(machine.dir)
                machine.start()
            self.recorder.repaired("give_disks_back", *self.cluster.machines)

    def kill_all(self):
        for machine in self.cluster:
            machine.kill()

    def come_back_late(self):
        """After the end, two must still have the result. With an old disk, each gives the right answer or none."""
        self.wait_for_launchers()
        for machine in self.cluster:
            machine.start()
        self.wait_for_launchers()
        for machine in self.cluster:
            self.recorder.note("asked-again", machine=machine.name, stdout=machine.node.stdout)
        for machine, go_back in self.backups.items():
            self.recorder.fault("old_disk", machine.name)
            go_back(machine.dir)
            self.ask(machine.host)
            machine.start()
        self.wait_for_launchers()

    def wait_for_launchers(self):
        for machine in self.cluster:
            machine.node.wait()


def run_trial(seed, options):
    """Its counts, and what went wrong if anything did."""
    jobs = Jobs(Path(tempfile.mkdtemp(prefix=f"blockwork-audit-{seed}-")))
    trial, trouble, began = Trial(jobs, seed, options.machines), [], time.monotonic()
    try:
        trial.run()
    except Exception:
        trouble.append(traceback.format_exc())
    record = Record(trial.recorder.folder)
    trouble += [f"promise {promise}: {breach}" for promise, breaches in check(record).items() for breach in breaches]
    trial.counts.update({"recorded: callbacks": len(record.entries), "recorded: statuses": len(record.of("status")),
                        "recorded: launchers": len(record.of("launcher"))})
    keep = bool(trouble or options.keep)
    print(f"seed {seed} ({trial.variant}, {trial.recovery}): {trial.counts['faults']} faults in "
          f"{time.monotonic() - began:.0f} s", *trouble, *[jobs.folder] * keep, sep="\n  ", flush=True)
    if not keep:
        shutil.rmtree(jobs.folder)
    return trial.counts + collections.Counter({"failed": int(bool(trouble))})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0, help="the first job's seed")
    parser.add_argument("--count", type=int, default=len(JOBS), help="of jobs")
    parser.add_argument("--jobs", type=int, default=5, help="at the same time")
    parser.add_argument("--machines", type=int, default=5, help="in each job")
    parser.add_argument("--keep", action="store_true", help="the records of jobs that passed, too")
    options = parser.parse_args()
    if reason := why_unavailable():
        sys.exit(f"The audit {reason}")
    with futures.ProcessPoolExecutor(options.jobs) as pool:
        seeds = range(options.first, options.first + options.count)
        counts = sum(pool.map(run_trial, seeds, itertools.repeat(options)), collections.Counter())
    print(*(f"{count:8} {name}" for name, count in sorted(counts.items())), sep="\n")
    least = {"faults": 100, "faults: destroy_one": 1, "faults: hide_every_disk": 1, "paths: replay": 1,
             "paths: rollback": 1, "struck while: blocks were moving": 1}
    thin = [name for name in least if counts[name] < least[name] and options.count >= len(JOBS)]
    if counts["failed"] or thin:
        sys.exit(f"{counts['failed']} jobs failed; too few of: {thin}")
    print("every promise was kept")


if __name__ == "__main__":
    main()
