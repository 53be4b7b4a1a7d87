"""Direct trials, on local machines, of promises that random faults do not reach. It is one of the stories.

Each notes what was seen beside what the promise calls for.
"""

import json
import os
import re
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

from machines import BLOCKWORK, ROOT, files_in, send, wipe

JOB = [sys.executable, Path(__file__).with_name("probe_job.py")]
THREE = ["--machines", "3", "--processes", "1"]


class Prober:
    def __init__(self, operator):
        self.operator, self.folder = operator, operator.folder / "homes/shared"

    def start(self, *command):
        return subprocess.Popen(list(map(str, command)), cwd=self.folder, stdout=subprocess.PIPE, text=True,
                                stderr=subprocess.PIPE)

    def end(self, process):
        """The status, the outcome and what it said."""
        out, self.said = process.communicate(timeout=150)
        return process.returncode, json.loads(out) if out.startswith("{") else {}, self.said

    def run(self, *command):
        return self.end(self.start(*command))

    def job(self, name, *options):
        return self.run(*JOB, name, "--json", *THREE, *options)

    def census(self, *options, input="../../old.nc"):
        return self.run(BLOCKWORK, "census", input, "--json", *THREE, *options)

    def status(self, dir):
        return self.run(BLOCKWORK, "status", dir, "--json")[1]

    def until(self, condition):
        deadline = time.time() + 90
        while not (value := condition()) and time.time() < deadline:
            time.sleep(0.1)
        return value

    def expect(self, promise, what, seen, wanted=True):
        self.operator.note("probe", promise=promise, what=what, seen=seen, wanted=wanted, said=self.said[-300:])


def steps(it):
    _, plain, _ = it.job("plain")
    it.expect(14, "blocks whose ghosts are right", plain.get("ghosts"), "16")
    it.expect(15, "hops before it is quiet", plain.get("hops"), "15")
    it.expect(122, "the state in the outcome", plain.get("state"), "done")
    for options in ["--schedule 2,8 --kill m1@9 --commit 3", "--schedule 16 --freeze m0@7 --commit every"]:
        _, other, _ = it.job("plain", *options.split())
        it.operator.fault("kill" if "kill" in options else "pause")
        it.expect(19, f"the bits of a sum under {options}", other.get("sum"), plain["sum"])
        it.expect(21, "the same with block.seed", other.get("sum"), plain["sum"])
        it.expect(23, "views that share their array after a recovery", other.get("views"), "16")
        it.expect(123, "it had to recover", other.get("recoveries", 0) > 0)
    it.expect(20, "counts of turns under a clock's condition", it.job("clock", "--kill", "m1@40")[1].get("turns"), "1")
    status, _, said = it.job("loads_twice")
    it.expect(24, "a second load is refused by name", status != 0 and "load" in said.splitlines()[-1])
    it.expect(26, "--check of a subtraction", it.job("subtracts", "--check")[0], 1)
    it.expect(26, "--check of a callback that reads a clock", it.job("dice", "--check")[0], 1)
    it.expect(110, "--check of a sound job", it.job("plain", "--check")[1].get("sum"), plain["sum"])
    status, _, said = it.job("throws")
    it.expect(51, "a block that always throws", [status, bool(re.search(r"block 5\b.*round", said))], [1, True])
    _, outcome, said = it.job("bad_machine")
    it.expect(50, "a machine that always throws", [outcome.get("sum"), "quarantine" in said], [plain["sum"], True])
    it.expect(100, "a job that cannot fit", it.job("too_large", "--memory", "1G")[0], 2)
    wanted = subprocess.check_output([sys.executable, ROOT / "reference/drill.py"], text=True)
    answer = it.run(BLOCKWORK, "drill", "--json", *THREE, "--kill", "m2@5")[1].get("answer", "none")
    it.expect(123, "the drill's answer is the reference's", answer in wanted)


def running_job(it):
    os.umask(0)
    job = it.start(*JOB, "slow", "--json", *THREE, "--dir", "slow", "--commit", "20", "--ledger", "etcd")
    os.umask(0o077)
    it.until(lambda: it.status("slow").get("committed_round"))
    it.expect(118, "a second launcher in its directory", it.run(BLOCKWORK, "resume", "slow")[0] in [1, 2])
    it.expect(58, "a restart of a running job", it.run(BLOCKWORK, "restart", "slow")[0] in [1, 2])
    it.expect(101, "others' access to its directory", (it.folder / "slow").stat().st_mode & 0o077, 0)
    status = it.run(BLOCKWORK, "report", "slow", "-o", "report.html")[0]
    page = (it.folder / "report.html").read_text() if status == 0 else "none"
    it.expect(74, "a report", [status, re.findall(r"""(?:src|href)=["']https?:.{30}""", page)], [0, []])
    members = json.loads((it.folder / "slow/etcd/members.json").read_text())
    members = members["members"] if isinstance(members, dict) else members
    it.expect(104, "a client without a certificate", it.run("curl", "-skm5", f"{members[0]['url']}/version")[0] != 0)
    before = it.status("slow")
    listening = subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines()
    pids = [pid for machine in before["machines"] for pid in machine["pids"]]
    addresses = [line.split()[3].rpartition(":") for line in listening if any(f"pid={pid}," in line for pid in pids)]
    strangers = [socket.create_connection((host, int(port))) for host, _, port in addresses * 20]
    for stranger in strangers[::2]:
        stranger.sendall(os.urandom(3000))
    it.operator.fault("garbage")
    it.until(lambda: (it.status("slow")["committed_round"] or 0) > before["committed_round"])
    it.expect(105, "machines that outlast garbage",
              [bool(strangers), sum(one["alive"] for one in it.status("slow")["machines"])], [True, 3])
    it.operator.fault("empty_ledger_disk")
    send([members[0]["pid"]], signal.SIGKILL)
    wipe(it.folder / "slow/etcd" / members[0]["data_dir"])
    before = it.status("slow").get("committed_round") or 0
    it.expect(67, "it commits without a member's disk",
              it.until(lambda: (it.status("slow").get("committed_round") or 0) > before))
    it.operator.fault("sigterm_everything")
    job.terminate()
    status, _, said = it.end(job)
    it.expect(60, "SIGTERM", [status, "blockwork resume" in said], [1, True])
    it.expect(92, "other arguments in its directory", it.job("plain", "--dir", "slow", "--ledger", "etcd")[0], 2)
    it.expect(61, "a resume", it.run(BLOCKWORK, "resume", "slow", "--json")[1].get("ghosts"), "16")


def refusals(it):
    (it.folder / "open").mkdir()
    (it.folder / "open").chmod(0o777)
    it.expect(102, "a directory that all can write to", it.census("-o", "a.csv", "--dir", "open")[0], 2)
    it.expect(68, "a missing bucket", it.census("-o", "a.csv", "--ledger", "s3://absent/ledger")[0], 2)
    it.expect(68, "wrong keys", it.run("env", "AWS_SECRET_ACCESS_KEY=wrong", BLOCKWORK, "drill", *THREE, "--ledger",
                                       "s3://bucket/ledger")[0], 2)
    it.expect(70, "an unknown option", it.census("-o", "a.csv", "--nonsense")[0], 2)
    with open("/dev/full", "w") as full:
        done = subprocess.run([BLOCKWORK, "drill", "--json", *THREE], cwd=it.folder, stdout=full, stderr=full)
    it.expect(70, "an answer that cannot be printed", done.returncode, 1)
    whole = (it.operator.folder / "old.nc").read_bytes()
    (it.folder / "cut.nc").write_bytes(whole[:len(whole) // 2])
    for input in "cut.nc", "absent.nc":
        status, _, said = it.census("-o", "a.csv", input=input)
        it.expect(88, input, [status, input in said, (it.folder / "a.csv").exists()], [2, True, False])
    it.run(BLOCKWORK, "synth", "8,2,40,96", "-o", "other.nc")
    status, _, said = it.census("other.nc", "-o", "a.csv")
    it.expect(87, "files of two grids", [status, "other.nc" in said], [2, True])
    for output, input in ("mine.nc", "../../old.nc"), ("ocean.nc", "ocean.nc"):
        (it.folder / output).write_bytes(whole)
        status = it.census("-o", output, input=input)[0]
        it.expect(82, f"{output} is kept", (it.folder / output).read_bytes() == whole)
        it.expect(125, f"the status for {output}", status, 2)
    status = it.census("-o", "kept.nc", "--ledger", "s3://bucket/ledger", "--dir", "keys")[0]
    it.run(BLOCKWORK, "report", "keys", "-o", "keys.html")
    files = filter(Path.is_file, [*files_in(it.folder), *files_in(it.operator.folder / "server")])
    secret = os.environ["AWS_SECRET_ACCESS_KEY"].encode()
    it.expect(106, "files with the key", [status, [str(one) for one in files if secret in one.read_bytes()]], [0, []])
    it.expect(84, "an output records its command", b"blockwork_command" in (it.folder / "kept.nc").read_bytes())


def run(operator):
    for part in steps, running_job, refusals:
        part(Prober(operator))
