#!/usr/bin/python3
"""Records what three clients send to a pool and get back, while its machines die, stall, leave and join, and clients
die, are interrupted and cancel each other. pool_checker.py checks the record, and must reject altered copies.

    tests/soak/pool.py [SECONDS [SEED]]
"""

import collections
import csv
import itertools
import json
import random
import shutil
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "cluster"))

import pool_checker  # noqa: E402
from harness import BLOCKWORK, Job, Jobs, blockwork, drill_answer, send_signal, wait_until, words  # noqa: E402
from pools import kill, start_pool, with_descendants  # noqa: E402

PYTHON = BLOCKWORK.parents[1] / "venv/bin/python"

# Each client has a folder of its own, with a module and an output of the same names as the others'.
SCRIPT = """
import json, os, sys, time, blockwork as bw, model
serial = int(sys.argv[1])

def load(block):
    with open(f"../loads/{serial}", "a") as notes:
        print(json.loads(os.environ["BLOCKWORK_HANDOVER"])["pool"]["job"], time.time(), file=notes)
    time.sleep(0.1)
    return model.NUMBER * 1000 + block.id

job = bw.Job(blocks=12)
job.self_contained()
job.load(load, rereadable=True)
states = job.gather(lambda state: [state])
job.write_table(bw.Table("rows.csv", {"state": "i8"}), lambda state: {"state": [state]})
print(json.dumps({"answer": list(job.run().get(states))}))
"""


class Campaign:
    def __init__(self, folder, seconds):
        self.folder, self.jobs, self.deadline = folder, Jobs(folder), time.time() + seconds
        self.serials = itertools.count(1)
        self.record = {"calls": [], "outputs": [], "faults": []}
        (folder / "loads").mkdir()
        self.machines = [start_pool(self.jobs, 1) for _ in range(4)]
        self.pool = self.machines[0].dir

    def call(self, home, kind, fate, draws):
        serial = next(self.serials)
        if kind == "drill":
            options = f"--blocks 1,4,4 --state-bytes 64 --rounds {draws.choice([2, 300])} --seed {serial}"
            command, expected = [BLOCKWORK, *words("drill --json", options)], drill_answer(options)
        else:
            (home / "model.py").write_text(f"NUMBER = {serial}\n")
            shutil.rmtree(home / "__pycache__", ignore_errors=True)
            command, expected = [PYTHON, "script.py", str(serial)], [serial * 1000 + block for block in range(12)]
        began, client = time.time(), Job([*command, "--pool", self.pool], self.pool, home / str(serial))
        try:
            if fate:
                if kind == "script":
                    wait_until(lambda: (self.folder / f"loads/{serial}").exists() or client.process.poll() is not None,
                               "the job to begin")
                time.sleep(draws.uniform(0, 0.6))
                client.process.send_signal(signal.SIGKILL if fate == "dies" else signal.SIGINT)
            status = client.wait()
        finally:
            client.kill()
        self.record["calls"].append({
            "serial": serial, "client": home.name, "kind": kind, "fate": fate, "began": began, "ended": time.time(),
            "status": status, "said": client.stderr[-300:], "expected": expected, "rows": rows_in(home),
            "answer": json.loads(client.stdout)["answer"] if status == 0 else None})

    def be_client(self, name, draws):
        (home := self.folder / name).mkdir()
        (home / "script.py").write_text(SCRIPT)
        while time.time() < self.deadline:
            self.call(home, draws.choice(["drill", "script"]), draws.choice(["", "", "", "dies", "interrupts"]), draws)
        self.call(home, "drill", "", draws)  # which waits for the job of a client that has died

    def watch_outputs(self, clients):
        latest, is_last = {}, False
        while not is_last:
            is_last = all(client.done() for client in clients.values())
            for name in clients:
                if (rows := rows_in(self.folder / name)) != latest.get(name):
                    self.record["outputs"].append({"client": name, "rows": rows})
                latest[name] = rows
            time.sleep(0.01)

    def strike(self, draws):
        victim, began = draws.choice(self.machines), time.time()
        fault = draws.choice([*["die", "leave", "stall", "stall its agent", "lose its program"] * 2, "cancel"])
        processes = with_descendants(victim.process.pid)
        if fault == "cancel":
            assert blockwork("pool --cancel --dir", self.pool).returncode == 0
        elif fault.startswith("stall"):
            send_signal(stalled := processes if fault == "stall" else processes[1:2], signal.SIGSTOP)
            time.sleep(draws.choice([0.3, 3, 3, 14]))
            send_signal(stalled, signal.SIGCONT)
        elif fault == "lose its program":
            kill(processes[2:])
        else:
            kill(processes) if fault == "die" else victim.process.terminate()
            self.machines[self.machines.index(victim)] = start_pool(self.jobs, 1)
        self.record["faults"].append({"name": fault, "began": began, "ended": time.time()})

    def run(self, draws):
        with ThreadPoolExecutor(4) as threads:
            try:
                clients = {name: threads.submit(self.be_client, name, random.Random(draws.random())) for name in "abc"}
                watcher = threads.submit(self.watch_outputs, clients)
                while time.time() < self.deadline:
                    time.sleep(draws.uniform(1, 2))
                    self.strike(draws)
                for thread in [watcher, *clients.values()]:
                    thread.result()
            finally:
                self.jobs.end_all()
        for call in self.record["calls"]:
            notes = self.folder / f"loads/{call['serial']}"
            call["loads"] = [list(map(float, line.split())) for line in notes.open()] if notes.exists() else []
        (self.folder / "record.json").write_text(json.dumps(self.record))
        return self.record


def rows_in(home):
    try:
        with open(home / "rows.csv") as file:
            return [int(row["state"]) for row in csv.DictReader(file)]
    except FileNotFoundError:
        return None


def main(seconds=120, seed=1):
    folder = Path(tempfile.mkdtemp(prefix="pool-campaign-"))
    print(f"if anything fails, its files are left in {folder}", flush=True)
    record = Campaign(folder, seconds).run(random.Random(seed))
    print(dict(collections.Counter(fault["name"] for fault in record["faults"])))
    print(dict(collections.Counter(f"{one['kind']} {one['fate'] or 'waits'}: {one['status']}"
                                   for one in record["calls"])))
    breaches = list(pool_checker.check(record))
    for promise, text in breaches:
        print(f"promise {promise} is broken: {text}")
    assert not breaches
    print(f"{pool_checker.count_rejected(record)} of {len(pool_checker.DOCTORS)} doctored records could be made, "
          "and each was rejected")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
