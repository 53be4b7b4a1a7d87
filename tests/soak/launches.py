"""Edits a job's setting while its separate machines are killed, paused and brought back, and checks every answer.

Each process is given the setting of the moment at which its command was given, and the record keeps that beside what
it printed. See journal/reviews/launches-and-input.md.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "cluster"))

from harness import BLOCKWORK, ROOT, Jobs, blockwork, send_signal, wait_until, words  # noqa: E402
from object_store import ObjectStore  # noqa: E402

NAMES = "abc"
KINDS = list(itertools.product(["c++", "python"], ["dir", "etcd", "s3"], ["plain", "peers", "jobs-dir"]))


class Trial:
    def __init__(self, seed, folder, etcd, slides):
        self.seed, self.folder, self.random = seed, folder, random.Random(seed)
        self.language, ledger, self.mode = KINDS[seed * 7 % len(KINDS)]
        self.language, self.slides = "python" if slides else self.language, slides
        self.is_closed = self.random.random() < 0.15
        self.commit = self.random.choice(["every", "every", "1000000"])
        self.story = [f"{self.language} {ledger} {self.mode} --commit {self.commit}" + " closed" * self.is_closed]
        self.ledger = {"dir": folder / "ledger", "etcd": etcd, "s3": f"s3://bucket/{seed}"}[ledger]
        self.jobs, self.counts = Jobs(folder), collections.Counter()
        self.setting, self.is_unedited = 1, True
        self.runs, self.nodes, self.paused, self.arriving = [], {}, set(), set()
        assert blockwork("secret", folder / "secret").returncode == 0
        for name in NAMES:
            (folder / f"home-{name}").mkdir()
            (folder / f"home-{name}/go").symlink_to(folder / "go")

    def note(self, kind, detail=""):
        self.counts[kind] += 1
        self.story.append(f"{kind} {detail}".strip())

    def address(self, name):
        return f"127.77.{self.seed % 250}.{1 + NAMES.index(name)}"

    def command(self, name, options):
        program = [BLOCKWORK.parent / "setting_job", "--json"] if self.language == "c++" else [
            ROOT / "build/venv/bin/python", Path(__file__).resolve().with_name("launches_job.py"),
            *["several"] * (self.mode == "jobs-dir"), *["slides"] * self.slides]
        more = {"plain": [], "peers": ["--peers", ",".join(map(self.address, NAMES))],
                "jobs-dir": ["--jobs-dir", self.folder / "jobs"]}[self.mode]
        return words("node --machines 3 --processes 1 --name", name, "--store", self.folder / name, "--listen",
                     self.address(name), "--secret", self.folder / "secret", "--ledger", self.ledger, *more, *options,
                     "--", *program, "closed" * self.is_closed, "--commit", self.commit)

    def start(self, name, *options, resumes=False):
        home, store = self.folder / f"home-{name}", self.folder / name
        (home / "settings").write_text(f"{self.setting} " * 4 + f"0 {100 + self.setting}")
        resumes = (resumes or "--from-start" in options) and (store / "job.json").exists()
        arguments = ["resume", store, *options, *["--json"] * (self.language == "c++")] if resumes else self.command(
            name, set(options) - {"--from-start"})
        run = self.nodes[name] = self.jobs.spawn([BLOCKWORK, *arguments], store, cwd=home)
        run.name, run.setting, run.options, run.was_killed = name, self.setting, options, False
        self.runs.append(run)
        self.arriving.add(name)

    def live(self):
        return [name for name, run in self.nodes.items() if run.process.poll() is None]

    def status(self):
        awake = [name for name in self.live() if name not in self.paused and name not in self.arriving]
        for name in [*awake, *self.live()]:
            if (done := blockwork("status", self.folder / name, "--json")).returncode == 0:
                return json.loads(done.stdout)
        return {}

    def settle(self, seconds):
        """Whether every process has been admitted or has left. Those that have not may still become one launch."""
        deadline = time.monotonic() + seconds
        while (waiting := self.arriving & set(self.live())) and time.monotonic() < deadline:
            status = self.status()
            for machine in status.get("machines", []) if status.get("round", 0) > 9 else []:
                if machine["alive"] and set(machine["pids"]) & set(self.nodes[machine["name"]].processes()):
                    self.arriving.discard(machine["name"])
            time.sleep(0.3)
        return not waiting

    def kill(self, name):
        run = self.nodes[name]
        run.was_killed = run.process.poll() is None
        send_signal(run.processes(), signal.SIGKILL)
        run.kill()
        self.paused.discard(name)

    def wake(self):
        while self.paused:
            send_signal(self.nodes[self.paused.pop()].processes(), signal.SIGCONT)

    def edit(self):
        if not self.is_closed and self.settle(6):
            self.setting += 1
            self.is_unedited = False
            self.note("edit", self.setting)

    def word(self):
        return ["--unchanged"] if self.is_unedited and not self.is_closed and self.random.random() < 0.6 else []

    def bring_back(self, name):
        store, old = self.folder / name, self.folder / f"old-{name}"
        disk = self.random.choice(["whole", "whole", "empty", "old" if old.exists() else "whole"])
        if disk == "whole" and store.exists() and not old.exists():
            shutil.copytree(store, old, symlinks=True)
        if disk != "whole":
            shutil.rmtree(store, ignore_errors=True)
        if disk == "old":
            shutil.copytree(old, store, symlinks=True)
        self.start(name, *(word := self.word()), resumes=self.random.random() < 0.5)
        self.note(f"return, {disk} disk", " ".join([name, *word]))

    def restart_all(self, *options):
        for name in NAMES:
            self.kill(name)
        self.is_unedited |= "--from-start" in options
        for name in NAMES:
            self.start(name, *options, resumes=True)
        self.note(" ".join(["resume all", *options]))

    def fault(self):
        kind = self.random.choices(["replace", "kill", "pause", "wake", "edit", "all", "restart"],
                                   [6, 2, 3, 2, 4, 1, 1])[0]
        name = self.random.choice(NAMES)
        if kind in ("replace", "kill") and name in self.live():
            self.kill(name)
            self.note("kill", name)
        if kind == "replace":
            self.bring_back(name)
        elif kind == "pause" and name in self.live():
            send_signal(self.nodes[name].processes(), signal.SIGSTOP)
            self.paused.add(name)
            self.note("pause", name)
        elif kind == "wake" and self.paused:
            self.wake()
            self.note("wake")
        elif kind == "edit":
            self.edit()
        elif kind == "all":
            self.restart_all(*self.word())
        elif kind == "restart" and blockwork("restart", self.folder / name).returncode == 0:
            self.note("blockwork restart")

    def answers(self):
        return [(run, {int(value) % 100 for value in used.split()}) for run in self.runs
                for used in re.findall(r'"used": ?"([^"]*)"', run.stdout)]

    def wait_for_the_end(self):
        deadline, paused_polls = time.monotonic() + 60, 0
        while self.live() and time.monotonic() < deadline and paused_polls < 8:
            paused_polls = paused_polls + 1 if self.status().get("state") == "paused" else 0
            time.sleep(0.5)
        return "pause" if paused_polls == 8 else "wait" if self.live() else "refusal"

    def run(self, faults):
        for name in NAMES:
            self.start(name)
        assert self.settle(120), "the job does not start"
        for _ in range(faults):
            self.fault()
            time.sleep(self.random.choice([0, 0.3, 1.5, 4]))
        self.wake()
        if self.is_closed:  # it is to go on unasked
            for name in set(NAMES) - set(self.live()):
                self.start(name, resumes=True)
        self.settle(6)
        (self.folder / "go").touch()
        ending = self.wait_for_the_end()
        self.note(f"ended in: {'answer' if self.answers() else ending}")
        for _ in range(2):  # machines that have missed a start ignore the first
            if not self.answers():
                self.restart_all("--from-start")
                self.wait_for_the_end()
        self.check()

    def check(self):
        self.counts.update(f"status {run.process.poll()}" for run in self.runs)
        for run in self.runs:
            assert "WRONG" not in run.stderr, run.stderr
            assert not self.is_closed or not re.search("new launch cannot tell|runs no callback", run.stderr)
            self.counts["only held replicas"] += "runs no callback" in run.stderr
        for run, settings in self.answers():
            assert len(settings) == 1, f"WRONG: {run.name} gave a mix of the settings {settings}"
            assert settings == {run.setting}, f"WRONG: {run.name} had the setting {run.setting}, and gave {settings}"
        assert self.answers(), "no answer, even from the start"


def run_trial(seed, top, etcd, options):
    (folder := top / str(seed)).mkdir()
    trial, problem = Trial(seed, folder, etcd, options.slides), None
    try:
        trial.run(options.faults)
    except AssertionError as error:
        problem = str(error) or "a closed job was refused"
    finally:
        for name in trial.nodes:
            trial.kill(name)
    print(f"{seed}: {problem or 'right'}; {'; '.join(trial.story)}", flush=True)
    if not problem:
        shutil.rmtree(folder, ignore_errors=True)
    return trial.counts + collections.Counter(["FAILED" if problem else "passed"])


@contextlib.contextmanager
def etcd_in(folder):
    with socket.create_server(("127.0.0.1", 0)) as one, socket.create_server(("127.0.0.1", 0)) as other:
        clients, peers = (f"http://127.0.0.1:{probe.getsockname()[1]}" for probe in (one, other))
    server = subprocess.Popen(words(
        "env -i ETCD_UNSUPPORTED_ARCH=arm64", shutil.which("etcd"), "--data-dir", folder, "--listen-client-urls",
        clients, "--advertise-client-urls", clients, "--listen-peer-urls", peers), stderr=subprocess.PIPE, text=True)
    try:
        wait_until(lambda: "ready to serve" in server.stderr.readline(), "etcd")
        concurrent.futures.ThreadPoolExecutor(1).submit(server.stderr.read)
        yield clients
    finally:
        server.kill()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--count", type=int, default=4 * len(KINDS), help="of jobs")
    parser.add_argument("--faults", type=int, default=12, help="drawn for each job")
    parser.add_argument("--jobs", type=int, default=6, help="at the same time")
    parser.add_argument("--slides", action="store_true", help="run a job that slides")
    options = parser.parse_args()
    top = Path(tempfile.mkdtemp(prefix="launches-"))
    with etcd_in(top / "etcd") as etcd, ObjectStore(top / "s3") as store:
        os.environ.update(store.environment)
        with concurrent.futures.ThreadPoolExecutor(options.jobs) as pool:
            counts = sum(pool.map(lambda seed: run_trial(seed, top, etcd, options),
                                  range(options.first, options.first + options.count)), collections.Counter())
    print(*(f"{count:5} {what}" for what, count in sorted(counts.items())), sep="\n")
    if counts["FAILED"]:
        sys.exit(f"The jobs that failed are in {top}")
    shutil.rmtree(top)


if __name__ == "__main__":
    main()
