"""Starts real jobs, watches them through `blockwork status`, and injects faults into them."""

import functools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BLOCKWORK = Path(os.environ.get("BLOCKWORK", ROOT / "build/bin/blockwork")).resolve()
TIMEOUT_SECONDS = 120  # only a hang should reach it, even on two busy cores

# Scripts are started as the manual advises. A test of what happens without a seed sets it to "random".
os.environ["PYTHONHASHSEED"] = "0"


@functools.cache
def event_names():
    return set(re.findall(r'case Event::\w+: return "(.*)";', (ROOT / "src/protocol/events.cpp").read_text()))


def words(*arguments):
    """Strings are split at spaces; paths and numbers stay whole."""
    return [w for a in arguments for w in (a.split() if isinstance(a, str) else [str(a)])]


def blockwork(*arguments, **popen):
    """Runs a command to its end."""
    return subprocess.run([BLOCKWORK, *words(*arguments)], capture_output=True, text=True,
                          timeout=TIMEOUT_SECONDS, **popen)


@functools.cache
def drill_answer(options):
    """What the reference says, for the drill's own options."""
    command = [sys.executable, ROOT / "reference/drill.py", *words(options)]
    return subprocess.check_output(command, text=True).strip()


def wait_until(condition, what):
    """Returns the first true value of `condition()`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (value := condition()):
        assert time.monotonic() < deadline, f"gave up waiting for {what() if callable(what) else what}"
        time.sleep(0.02)
    return value


def process_table():
    """(pid, parent, session) of every process but the zombies."""
    for name in filter(str.isdigit, os.listdir("/proc")):
        try:
            with open(f"/proc/{name}/stat") as stat:
                state, parent, _, session = stat.read().rpartition(") ")[2].split()[:4]
        except (OSError, ValueError):
            continue
        if state != "Z":
            yield int(name), int(parent), int(session)


def live_processes(session):
    return [pid for pid, _, its_session in process_table() if its_session == session]


def _is_auxiliary(pid):
    try:
        return Path(f"/proc/{pid}/comm").read_bytes() == b"bw-sweeper\n"
    except OSError:
        return False


def children(*parents):
    """A launcher's are its nodes: its sweeper is left out."""
    return sorted(pid for pid, parent, _ in process_table() if parent in parents and not _is_auxiliary(pid))


def send_signal(pids, number):
    for pid in pids:
        try:
            os.kill(pid, number)
        except ProcessLookupError:
            pass


class Job:
    """One launcher, in a session of its own. `dir` is where `blockwork status` finds it."""

    def __init__(self, command, dir, output, cwd=None):
        self.dir = Path(dir)
        self.may_go_back = False
        self._stdout, self._stderr = Path(f"{output}.stdout"), Path(f"{output}.stderr")
        with self._stdout.open("w") as stdout, self._stderr.open("w") as stderr:
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=stdout,
                                            stderr=stderr, cwd=cwd or self._stdout.parent,
                                            start_new_session=True)

    @property
    def stdout(self):
        return self._stdout.read_text()

    @property
    def stderr(self):
        return self._stderr.read_text()

    def status(self):
        """None until the job has made its directory."""
        if not (self.dir / "job.json").exists():
            return None
        done = blockwork("status", self.dir, "--json")
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout)

    def wait_for(self, condition):
        """The first status that meets `condition`. Fails if the launcher ends before that."""
        def met():
            ended = self.process.poll() is not None
            status = self.status()
            if status and condition(status):
                return status
            assert not ended, f"the job ended first: {status}\n{self.stderr}"

        return wait_until(met, f"a status of {self.dir}")

    def wait_for_round(self, number):
        return self.wait_for(lambda status: status["round"] >= number)

    def wait_for_commit(self, number=1):
        return self.wait_for(lambda status: (status["committed_round"] or -1) >= number)

    def machine(self, name):
        return next(m for m in self.status()["machines"] if m["name"] == name)

    def signal_machine(self, name, number):
        send_signal(self.machine(name)["pids"], number)

    def destroy_machine(self, name):
        """Kills its processes and deletes its store."""
        machine = self.machine(name)
        send_signal(machine["pids"], signal.SIGKILL)
        wait_until(lambda: not set(machine["pids"]) & set(self.processes()), f"{name} to die")
        shutil.rmtree(machine["store"], ignore_errors=True)

    def processes(self):
        found = live_processes(self.process.pid)
        # Pids come round within seconds on a busy host, but never one whose session has members.
        is_reused = self.process.returncode is not None and Path(f"/proc/{self.process.pid}").exists()
        return [] if is_reused else found

    def events(self):
        """Every note in the job's logs, by time, but for any that is being written or was cut short by a kill."""
        lines = (line for log in self.dir.glob("logs/*.jsonl") for line in log.open() if line.endswith("\n"))
        return sorted((json.loads(line[line.rindex('{"time":'):]) for line in lines), key=lambda note: note["time"])

    def check_nothing_crashed(self):
        """The job would recover from a bug that ends one of its processes, and so hide it."""
        assert not re.search(r"Sanitizer|runtime error|terminate called|\.[ch]pp:\d+", self.stderr), self.stderr
        for note in self.events():
            assert note["event"] != "worker-ended" or re.search("Killed|has stopped", note["detail"]), note

    def has_gone_back(self):
        """That gives the right answer too, and so would hide the loss."""
        return any(b"what was lost is computed again" in log.read_bytes()
                   for log in self.dir.glob("logs/*.jsonl") if log.is_file())

    def wait(self):
        """The exit status, once it is checked that nothing was left running."""
        try:
            status = self.process.wait(TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            raise AssertionError(f"the job hangs: {self.status()}\n{self.stderr}") from None
        if status < 0:  # a launcher that was killed could not wait for its children
            wait_until(lambda: not self.processes(), "the launcher's children to die")
        assert self.processes() == []
        return status

    def outcome(self, exit_status=0):
        """The JSON outcome of a job that was started with --json."""
        assert self.wait() == exit_status, self.stderr
        assert self.may_go_back or not self.has_gone_back(), "the job has lost a commit, and computed it again"
        return json.loads(self.stdout)

    def kill(self):
        """Everything at once, as in a loss of power."""
        self.process.kill()
        self.process.wait()
        wait_until(lambda: not self.processes(), "the launcher's children to die")


class Jobs:
    """Starts jobs under one folder, and ends those that a test leaves behind."""

    def __init__(self, folder):
        self.folder = folder
        self._started = []

    @property
    def latest(self):
        return self._started[-1]

    def spawn(self, command, dir, cwd=None):
        """Any command line, such as `blockwork node` inside a network namespace."""
        self._started.append(Job(command, dir, self.folder / f"output{len(self._started)}", cwd))
        return self._started[-1]

    def start(self, *arguments, program=BLOCKWORK):
        """A job with --json and a --dir of its own: start("drill --rounds 5", "--machines", 3)."""
        dir = self.folder / f"job{len(self._started)}"
        return self.spawn([program, *words(*arguments), "--json", "--dir", dir], dir)

    def resume(self, job, *arguments):
        return self.spawn([BLOCKWORK, "resume", job.dir, "--json", *words(*arguments)], job.dir)

    def end_all(self):
        for job in self._started:
            job.kill()
