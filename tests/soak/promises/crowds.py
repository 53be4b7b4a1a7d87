"""Scenes of machines that come late, hang, start many workers, or are many on both sides of a partition."""

import json
import signal
import sys
import time

from machines import files_in, processes, send
from recorder import MARK
from scenes import HERE, scene


@scene(machines=6, declared=3)
def late_machines_get_blocks(it):
    it.start(it.machines[:3])
    it.require(it.more_commits)
    for machine in it.machines[3:]:
        it.fault("late_machine")
        machine.start()
        time.sleep(it.random.choice([0, 3]))
    it.wait(lambda: all(it.blocks_on(machine) for machine in it.machines))
    it.saw("late machines", work=[len(it.blocks_on(machine)) for machine in it.machines[3:]])
    it.finish(35)


@scene(machines=5, declared=3, blocks=[2, 2], iterations=1500, side=8, sleep=0.05, hot=1, team=1, rows=2,
       carry="exact", variant="exact", field=False, table="table.csv")
def late_machines_get_windows(it):
    def windows_on(machine):
        lines = [line for path in it.folder.glob(f"history/1-{machine.name}-*") for line in path.open()]
        return len({json.loads(line)[4] for line in lines if '"work"' in line and line.endswith("\n")})

    job = [sys.executable, HERE / "sliding_job.py"]
    it.cluster.program = [*job, it.folder / "plan.json", "--commit=5", "--json"]
    it.start(it.machines[:3])
    it.require(it.more_commits)
    for machine in it.machines[3:]:
        it.fault("late_machine")
        machine.start()
    statuses = [machine.run.wait(300) for machine in it.machines]
    it.saw("late machines", work=list(map(windows_on, it.machines[3:])))
    (it.folder / "alone.json").write_text(json.dumps(it.plan | {"sleep": 0, "table": "alone.csv"}))
    assert it.run(*job, it.folder / "alone.json", "--processes=1").status == 0
    it.saw("the table of late machines", statuses=statuses,
           is_same=(it.home / "table.csv").read_bytes() == (it.home / "alone.csv").read_bytes())


@scene("marked --commit 5 --failure-timeout 10", machines=34, ledger="etcd")
def a_large_partition(it):
    """Both sides reach the ledger. The smaller has the coordinator, and the larger a replica of everything."""
    it.begin()
    it.more_commits(3)
    status, holders = it.status(), {}
    for machine in it.machines:
        it.signal(machine, signal.SIGSTOP)
    for machine in it.machines:
        for id, round in (mark for path in files_in(machine.dir) for mark in MARK.findall(path.read_bytes())):
            holders.setdefault(id, {}).setdefault(int(round), set()).add(machine)
    for machine in it.machines:
        it.signal(machine, signal.SIGCONT)
    pairs = [its[max(round for round in its if len(its[round]) > 1)] for its in holders.values()]
    smaller, size = {it.coordinator()}, it.random.randint(9, 16)
    for machine in it.random.sample(it.machines, len(it.machines)):
        if len(smaller) < size and not any(pair <= smaller | {machine} for pair in pairs):
            smaller.add(machine)
    larger = [machine for machine in it.machines if machine not in smaller]
    assert len(pairs) == 25, "the scene could not be set"
    it.fault("split", holders={int(id): sorted(map(str, pair)) for id, pair in zip(holders, pairs)})
    heal = it.cluster.cut(smaller, larger)
    it.wait(lambda: set(it.alive()) == {machine.name for machine in larger}, 150)
    it.saw("a large partition", goes_on=it.more_commits(), alive=sorted(it.alive()), smaller=len(smaller),
           larger=sorted(machine.name for machine in larger), lineages=[status["lineage"], it.status()["lineage"]])
    heal()
    it.wait(lambda: len(it.alive()) == len(it.machines))
    it.finish(39)


@scene("--commit 5 --failure-timeout 5", machines=3, processes=12)
def forkers_fail(it):
    """A forker is a child of the node that has children."""
    def forkers_of(run):
        parents = {parent for _, parent, _ in processes()}
        return [pid for pid in run.generation(2) if pid in parents]

    for machine, number in zip(it.machines, it.random.sample([signal.SIGKILL, signal.SIGSTOP] * 2, 3)):
        machine.start()
        deadline = time.time() + 8
        while not (forkers := forkers_of(machine.run)) and time.time() < deadline:
            pass
        if forkers:
            send(forkers[:1], number)
            it.fault("kill_forker" if number == signal.SIGKILL else "pause_forker")
    it.require(it.more_commits)
    it.finish(38, 162)
    it.saw("no forker is left", left=[pid for machine in it.machines for pid in machine.run.pids()])
