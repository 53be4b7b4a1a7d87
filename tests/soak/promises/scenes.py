"""Scenes: each sets up the one fault or request that a promise speaks of. Usage: scenes.py FOLDER

A scene only notes what it saw, and rules.py judges that. One whose fault does not come about raises an error.
"""

import collections
import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import numpy as np
from machines import BLOCKWORK, HUB, NODE_PORT, ROOT, Disk, LogReader, Run, files_in, send, sh
from recorder import MARK
from stories import Operator

sys.path.append(str(ROOT / "tests/cluster"))
HERE, PROGRAMS = Path(__file__).resolve().parent, Path(BLOCKWORK).parent
THREE = "--machines 3 --processes 1".split()
SCENES = {}


def scene(words="--commit 5", **needs):
    """`words` go to steered_job.py, and `needs` override the plan."""
    def register(function):
        function.needs = {"machines": 4, "ledger": "dir", "disks": "tmpfs", "processes": 1, "peers": 0, "rate": None,
                          "ports": False, "format": "deflated", "options": words.split()} | needs
        function.needs.setdefault("declared", function.needs["machines"])
        SCENES[function.__name__] = function
        return function

    return register


class Stage(Operator):
    def __init__(self, folder):
        super().__init__(folder)
        self.home, self.job = folder / "homes/shared", [sys.executable, HERE / "steered_job.py", folder]
        self.cluster.program = [*self.job, *self.plan["options"], "--json"]
        (folder / "steer").mkdir()

    def saw(self, rule, **facts):
        self.note("saw", rule=rule, facts=facts)

    def steer(self, name):
        (self.folder / "steer" / name).touch()
        return (self.folder / "steer" / name).unlink

    def wait(self, condition, seconds=90):
        deadline = time.time() + seconds
        while not (value := condition()) and time.time() < deadline:
            time.sleep(0.1)
        return value

    def require(self, condition, seconds=120):
        value = self.wait(condition, seconds)
        assert value, "the scene could not be set"
        return value

    def more_commits(self, count=2):
        before = self.status().get("commits", 0)
        return self.wait(lambda: self.status().get("commits", 0) >= before + count)

    def begin(self):
        self.start()
        self.require(lambda: len(self.alive()) == len(self.machines) and self.calls())
        assert "100000" in self.plan["options"] or self.more_commits()

    def alive(self):
        return [one["name"] for one in self.status().get("machines", []) if one["alive"]]

    def coordinator(self):
        return self.machines[int(self.status()["coordinator"][1:])]

    def follower(self):
        return self.machines[self.coordinator().number - 1]

    def holders(self):
        """Of four machines, a pair without the coordinator that alone holds some blocks."""
        return self.machines[1 - self.coordinator().number % 2::2]

    def calls(self, since=0):
        """Each is the time, the machine, its node's process, the block and the iteration."""
        lines = [line for path in (self.folder / "history").iterdir() for line in path.open() if line.endswith("\n")]
        return sorted(call for call in map(json.loads, lines) if call[0] >= since)

    def blocks_on(self, machine, since=0):
        return sorted({call[3] for call in self.calls(since) if call[1] == machine.name})

    def events(self, *names, since=0, logs=None):
        return [one for one in LogReader(logs or self.cluster.logs).news()
                if one["event"] in names and one["time"] >= since]

    def signal(self, machine, number):
        for _ in range(2):
            send(machine.pids(), number)

    def finish(self, *promises, runs=None, without=()):
        runs = runs or [machine.run for machine in self.machines if machine not in without]
        self.steer("go")
        self.wait(lambda: all(run.status is not None for run in runs), 150)
        self.answer(promises, [run.status for run in runs], "".join(run.stdout() for run in runs))

    def answer(self, promises, statuses, printed):
        outcomes = [json.loads(line) for line in printed.splitlines() if line.startswith("{")]
        self.saw("the answer", promises=[1, 8, *promises], statuses=statuses,
                 answers=[json.loads(one["answer"]) for one in outcomes if "answer" in one])

    def launch(self, *command):
        return Run(self.cluster, "local", list(map(str, command)), self.home)

    def run(self, *command):
        run = self.launch(*command)
        run.wait(200)
        return run

    def api(self, *words):
        return self.launch(sys.executable, HERE / "api_job.py", *words)

    def seen_by(self, run):
        """What api_job.py saw, with the outcome."""
        run.wait(300)
        lines = [line.removeprefix("saw ") for line in run.stdout().splitlines()]
        return {key: value for line in lines if line.startswith("{") for key, value in json.loads(line).items()}

    def local_status(self, dir):
        return self.cluster.status(dir=self.home / dir) or {}

    def write_chunks(self):
        import xarray

        cells = np.random.default_rng(self.plan["seed"]).integers(0, 1000, (12, 600, 400)).astype("f4")
        xarray.DataArray(cells, dims=["t", "y", "x"], name="u").to_netcdf(
            self.home / "chunks.nc", encoding={"u": {"zlib": True, "chunksizes": (1, 600, 400)}})
        return int(cells.sum(dtype="f8"))


# ---- Pauses and partitions


@scene("--commit 5 --on-loss wait")
def both_holders_die(it):
    it.begin()
    for machine in (victims := it.holders()):
        it.fault("kill")
        machine.kill()
    it.wait(lambda: it.status().get("missing_blocks") and len(it.alive()) == 2)
    time.sleep(3)
    first = it.status()
    marks = {one.name: sorted({(int(round), int(id)) for path in files_in(one.dir)
                               for id, round in MARK.findall(path.read_bytes())}) for one in it.machines}
    it.saw("a pause", named=first["missing_blocks"], held_by=first["missing_held_by"], marks=marks,
           dead=[one.name for one in victims], committed=first["committed_round"])
    time.sleep(50)  # longer than any of the job's own timeouts
    later = it.status()
    victims[0].start()
    it.saw("a long pause", state=later["state"], committed=[first["committed_round"], later["committed_round"]],
           goes_on=it.more_commits())
    it.finish(47, 57, without=victims[1:])


@scene(ledger="etcd")
def a_pausing_partition_heals(it):
    it.begin()
    away, began = it.holders(), time.time()
    others = [one for one in it.machines if one not in away]
    it.fault("split")
    heal = it.cluster.cut(away, [*others, HUB])
    it.require(lambda: it.status().get("missing_blocks"))
    time.sleep(it.random.choice([4, 8, 15]))
    healed = time.time()
    heal()
    it.more_commits()
    it.saw("a healed partition", stayed=[one.name for one in others], since=healed - began,
           evicted=[one["by"] for one in it.events("rejoin", since=healed)])
    it.finish(41)


@scene()
def the_coordinator_loses_both_holders(it):
    it.begin()
    first = it.coordinator()
    it.fault("cut")
    heal = it.cluster.cut([first], it.holders())
    it.wait(lambda: it.status()["coordinator"] != first.name)
    it.saw("a takeover", goes_on=it.more_commits(), coordinators=[first.name, it.status()["coordinator"]])
    heal()
    it.finish(42)


@scene(machines=5, declared=4)
def a_replaced_machine_wakes(it):
    """A machine hangs, another host takes its name, and then it wakes."""
    spare = it.machines.pop()
    it.begin()
    hung = it.random.choice([it.coordinator(), it.follower()])
    it.fault("pause")
    it.signal(hung, signal.SIGSTOP)
    it.require(lambda: hung.name not in it.alive())
    spare.name = hung.name
    spare.start()
    it.require(lambda: hung.name in it.alive())
    it.more_commits()
    it.fault("two_machines_with_one_name")
    it.signal(hung, signal.SIGCONT)
    time.sleep(10)
    before = it.status()
    time.sleep(30)
    after = it.status()
    it.saw("one name twice", commits=after["commits"] - before["commits"], state=after["state"],
           recoveries=after["recoveries"] - before["recoveries"], exits=[hung.run.status, spare.run.status])
    it.finish(37, runs=[machine.run for machine in [*it.machines, spare]])


@scene("many --commit 3 --failure-timeout 30", machines=0)
def reserved_machines(it):
    """From 205 machines of one worker on, the coordinator and a standby get no blocks."""
    run = it.launch(*it.cluster.program, *"--machines 210 --processes 1 --dir job".split())
    before = it.require(lambda: (status := it.local_status("job")).get("commits") and status, 300)
    busy = {call[2] for call in it.calls()}
    it.fault("kill")
    send(next(one["pids"] for one in before["machines"] if one["name"] == before["coordinator"]), signal.SIGKILL)
    it.wait(lambda: it.local_status("job").get("coordinator") not in [None, before["coordinator"]], 120)
    it.saw("a standby", coordinators=[before["coordinator"], it.local_status("job").get("coordinator")],
           reserved=[one["name"] for one in before["machines"] if one["alive"] and one["pids"][0] not in busy])
    it.finish(45, runs=[run])


@scene("heavy --commit 5")
def slow_links(it):
    from slow_first_packets import rules_for_slow_first_packets

    it.fault("slow_first_packets")
    for machine in it.machines:
        rules = rules_for_slow_first_packets([one.address for one in it.machines if one is not machine], [3])
        sh([*machine.inside, "nft", "-f", "-"], f"table ip slow {{\n{rules}\n}}\n")
    it.begin()
    it.saw("nobody is evicted", promises=[48], evictions=len(it.events("rejoin")))
    it.fault("full_link")
    narrowed, began = it.follower(), time.time()
    sh(f"tc qdisc add dev v{narrowed.number} root tbf rate 2mbit burst 32k limit 8m")
    time.sleep(30)
    it.saw("a full link", evictions=len(it.events("rejoin", since=began)), congested=bool(it.events("congestion")),
           iterations=len({call[4] for call in it.calls(began)}))
    sh(f"tc qdisc del dev v{narrowed.number} root")
    it.finish(48)


@scene()
def clocks_and_a_caching_file_system(it):
    from shim import FOR_EVER, Shim

    shims = [Shim.create(it.folder / f"dials{one.number}") for one in it.machines]
    for machine, shim in zip(it.machines, shims):
        shim.allow(FOR_EVER)
        machine.inside = [*machine.inside, *shim.prefix, "SHARED_FS=lookups no-locks",
                          f"LD_PRELOAD={PROGRAMS}/libshim.so {PROGRAMS}/libshared_fs.so"]
    it.fault("caching_file_system")
    it.begin()
    before = it.status()["recoveries"]
    for _ in range(3):
        for shim in shims:
            it.fault("clock_jump")
            shim.clock_offset_seconds = it.random.choice([-86400 * 400, -3600, -5, 60, 86400 * 4000])
        it.more_commits()
    it.saw("nobody is evicted", promises=[49], evictions=it.status()["recoveries"] - before)
    it.fault("kill")
    (first := it.coordinator()).kill()
    it.wait(lambda: first.name not in it.alive())
    it.more_commits()
    it.finish(49, without=[first])


# ---- Bad machines, and recoveries


@scene()
def a_slow_machine(it):
    it.begin()
    slow = it.follower()
    had = it.blocks_on(slow, time.time() - 2)
    it.fault("slow_machine")
    it.steer(f"slow-{slow.name}")
    it.wait(lambda: it.status()["blocks_moved"] and len(it.blocks_on(slow, time.time() - 3)) < len(had), 60)
    it.saw("a slow machine", blocks=[len(had), len(it.blocks_on(slow, time.time() - 3))],
           as_straggler=[one["detail"] for one in it.events("move-by-replay") if slow.name in one["detail"]])
    it.finish(111)


@scene()
def quarantine(it):
    it.begin()
    bad, flaky = it.follower(), it.machines[it.coordinator().number - 2]
    it.fault("throwing_machine")
    mend = it.steer(f"throw-{bad.name}")
    listed = it.require(lambda: it.status()["quarantined"])
    mend()
    it.wait(lambda: bad.name in it.alive())
    it.more_commits(3)
    status = it.status()
    newest = max((int(round) for path in files_in(bad.dir) for _, round in MARK.findall(read(path))), default=-1)
    during = {"alive": bad.name in it.alive(), "newest_replica": newest, "committed": status["committed_round"]}
    it.wait(lambda: it.events("release"))
    times = [one["time"] for one in it.events("quarantine", "release")]
    it.saw("a quarantine", listed=listed, machine=bad.name, lasted=times[1:] and times[1] - times[0], **during,
           ran=[call for call in it.calls(times[0] + 2) if call[1] == bad.name and call[0] < times[-1]])
    for _ in range(3):
        it.fault("pause")
        it.signal(flaky, signal.SIGSTOP)
        it.require(lambda: flaky.name not in it.alive())
        it.signal(flaky, signal.SIGCONT)
        it.require(lambda: flaky.name in it.alive())
        it.more_commits()
    it.saw("three silences", quarantined=[one["detail"] for one in it.events("quarantine")
                                          if one["detail"].startswith(flaky.name)])
    it.finish(112)


def read(path):
    with contextlib.suppress(OSError):
        return path.read_bytes()
    return b""


def death_without_a_commit(it, rule):
    it.begin()
    it.require(lambda: it.calls()[-1][4] >= 8)
    victim, began = it.follower(), time.time()
    it.fault("kill")
    victim.kill()
    reached = it.calls()[-1][4]
    it.wait(lambda: it.calls()[-1][4] > reached + 3)
    it.saw(rule, lost=it.blocks_on(victim), again=sorted({call[3] for call in it.calls(began) if call[4] == 0}))
    it.finish(113, without=[victim])


@scene("--commit 100000 --failure-timeout 10")
def replay(it):
    death_without_a_commit(it, "a replay")


@scene("heavy --commit 100000 --failure-timeout 10 --replay-log 1")
def replay_beyond_the_log(it):
    death_without_a_commit(it, "a replay beyond the log")


@scene("--commit 5 --failure-timeout 12")
def a_longer_failure_timeout(it):
    """The others are soon idle, so they wait for 0.15 s and for the 10.5 s that were added."""
    it.begin()
    victim = it.follower()
    it.fault("pause")
    began = time.time()
    it.signal(victim, signal.SIGSTOP)
    it.wait(lambda: victim.name not in it.alive())
    it.saw("a longer timeout", waited=it.events("replay", "rollback", "epoch", since=began)[0]["time"] - began)
    it.signal(victim, signal.SIGCONT)
    it.finish(114)


@scene()
def machines_that_differ(it):
    wanted = it.write_chunks()
    it.cluster.program = [sys.executable, HERE / "api_job.py", "own_blocks", "--commit", "5", "--json"]
    for workers in [1, 2, 3, 1], [4, 1, 1, 3]:
        for machine, count in zip(it.machines, workers):
            machine.processes = count
        it.start()
        it.require(lambda: it.more_commits() and len(it.alive()) == 4)
        if workers[0] == 1:
            it.stop("kill")
    (it.home / "go").touch()
    sums = [it.seen_by(machine.run).get("sum") for machine in it.machines]
    said = "".join(path.read_text() for path in (it.folder / "printed").glob("*.err"))
    it.saw("fixed blocks", blocks=re.findall("blocks: (.*)", said), sums=[*filter(None, sums)], wanted=wanted,
           schedules=[one["detail"] for one in it.events("schedule")])


@scene("--commit 100000")
def status_and_report(it):
    it.begin()
    it.require(lambda: it.calls()[-1][4] >= 8)
    running = it.status()
    it.finish(121)
    for path in it.cluster.logs.iterdir():
        if "m3" in path.name:
            path.rename(it.folder / path.name)

    def history():
        it.run(BLOCKWORK, "report", it.machines[0].dir, "-o", "report.html")
        return json.loads(re.search(r'id="history"[^>]*>(.*?)</script>', (it.home / "report.html").read_text(),
                                    re.DOTALL)[1])

    unheard = history()["unheard"]
    for path in it.folder.glob("*m3*"):
        path.rename(it.cluster.logs / path.name)
    whole = history()
    it.saw("status and report", running=running, ended=it.status(), unheard=[unheard, whole["unheard"]],
           seconds=whole["seconds"], rows=sum(sum(step["activities"]) for step in whole["steps"]) / 4)


@scene(jobs=2)
def a_script_is_resumed(it):
    it.cluster.program = [sys.executable, HERE / "api_job.py", "two_jobs", "--commit", "5", "--json"]
    it.start()
    it.require(lambda: (status := it.status()).get("job") == 2 and status["commits"])
    it.stop("kill")

    def stamps():
        return [[path.stat().st_ino, path.stat().st_mtime_ns] for path in files_in(it.home / "first.zarr")]

    before = stamps()
    (it.home / "go").touch()
    it.start(resume=True)
    sums = [it.seen_by(machine.run).get("sum") for machine in it.machines]
    it.saw("a resumed script", sums=[*filter(None, sums)], is_untouched=stamps() == before != [],
           statuses=[machine.run.status for machine in it.machines])


@scene(jobs=2, machines=3)
def one_machine_outlives_a_job(it):
    def reach(job, alive):
        return lambda: (status := it.status()).get("job") == job and status["state"] == "running" and (
            len(it.alive()) == alive)

    def restart(machines):
        for machine in machines:
            it.fault("kill")
            machine.kill()
            machine.run.wait(20)
        it.start(machines)
        it.wait(reach(2, 3))
        time.sleep(3)

    wanted, (*victims, survivor) = it.write_chunks(), it.machines
    it.cluster.program = [sys.executable, HERE / "api_job.py", "two_readings", "--commit", "100000", "--json"]
    it.start()
    it.require(reach(1, 3))
    for machine in victims:
        machine.kill()
    it.require(reach(1, 1))
    (it.home / "go1").touch()
    it.require(reach(2, 1))
    time.sleep(3)
    it.saw("one disk", saving=it.status()["saving"])
    restart(victims)
    restart([survivor])
    (it.home / "go2").touch()
    it.wait(lambda: not it.runs())
    it.saw("a return to a later job", statuses=[machine.run.status for machine in it.machines], wanted=wanted,
           sums=[*filter(None, (it.seen_by(one.run).get("sum") for one in it.machines if not one.is_running()))])


@scene("once --commit 5", machines=2)
def a_machine_starts_alone(it):
    it.fault("late_start")
    it.start(it.machines[:1])
    it.wait(it.calls, 25)
    time.sleep(3)
    it.saw("input that cannot be read again", iterations=len({call[4] for call in it.calls()}))
    it.start()
    it.require(lambda: len(it.alive()) == 2)
    it.finish(35)


# ---- The ledger, the network and staged pieces


@scene(ledger="s3")
def a_return_while_the_ledger_is_silent(it):
    it.begin()
    it.stop("kill")
    it.fault("pause_ledger")
    it.cluster.server.send_signal(signal.SIGSTOP)
    began = time.time()
    it.start(resume=True)
    time.sleep(15)
    waiting, nodes = len(it.runs()), sum(len(run.generation(2)) for run in it.runs())
    ends = []
    for machine, number in zip(it.machines, [signal.SIGTERM, signal.SIGINT]):
        machine.run.strike("sigterm", [machine.run.pid], number)
        ends.append(machine.run.wait(20))
    it.saw("a wait for the ledger", waiting=waiting, workers=nodes, callbacks=len(it.calls(began)), ends=ends)
    it.cluster.server.send_signal(signal.SIGCONT)
    it.start(resume=True)
    it.more_commits()
    it.finish(120)


@scene(ledger="s3", machines=0)
def jobs_share_a_ledger(it):
    url = "http://127.0.0.1:2379"
    subprocess.Popen(["etcd", "--data-dir", it.folder / "server/etcd", "--listen-client-urls", url,
                      "--advertise-client-urls", url], stderr=subprocess.DEVNULL)
    it.require(lambda: it.run("etcdctl", "--endpoints", url, "put", "mine", "kept").status == 0)
    it.fault("kill")
    runs = [it.launch(*it.cluster.program, *THREE, "--dir", f"job{number}", "--ledger", ledger, "--kill", "m1@12")
            for number, ledger in enumerate([it.cluster.ledger] * 2 + [url])]
    ever = set()

    def objects():
        ever.update(now := {str(path) for path in files_in(it.folder / "server/bucket/ledger")})
        return now

    it.require(lambda: objects() and all(it.local_status(f"job{n}").get("commits", 0) > 8 for n in range(3)))
    it.steer("go")
    it.wait(lambda: objects() and all(run.status is not None for run in runs))
    for run in runs:
        it.finish(119, runs=[run])
    gone = [name for name in sorted(ever - objects()) if "/lasting-" not in name]  # That copy is no part of a ledger.
    it.saw("a shared key", deleted=[name for name in gone if ".sgwtmp" not in name],
           folders=len({Path(name).parent for name in ever if "/record-" in name}),
           oldest=it.run("etcdctl", "--endpoints", url, "get", "mine", "--rev=2").stdout().split())


@scene()
def an_attacker_on_the_path(it):
    tap, frames = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)), []
    tap.bind(("v1", 0))
    threading.Thread(target=lambda: [frames.append(tap.recv(1 << 17)) for _ in range(30000)], daemon=True).start()
    it.begin()
    heard, streams = [frame[14:] for frame in frames if frame[12:14] == b"\x08\0"], collections.defaultdict(bytes)
    it.fault("repeated_packets")
    for packet in heard:
        to = socket.inet_ntoa(packet[16:20]), int.from_bytes(packet[22:24])
        if packet[9] == socket.IPPROTO_TCP:
            streams[to, packet[12:16], packet[20:22]] += packet[20 + (packet[32] >> 4) * 4:]
        elif packet[9] == socket.IPPROTO_UDP:
            with socket.socket(type=socket.SOCK_DGRAM) as forger:
                forger.sendto(packet[28:], to)
    repeated = 0
    for (to, *_), stream in streams.items():
        with contextlib.suppress(OSError), socket.create_connection(to, 1) as forger:
            repeated += 1
            forger.sendall(stream)
    it.fault("altered_packets")
    heal = it.cluster.cut(it.machines, it.machines, "ip protocol tcp ip length > 200 numgen random mod 40 == 0",
                          one_way=True, verdict="@th,800,8 set 0x55")
    time.sleep(8)
    heal()
    it.fault("another_secret")
    sh([BLOCKWORK, "secret", it.folder / "other"])
    stranger = it.run(BLOCKWORK, "node", "--name", "m9", "--listen", f"{HUB}:{NODE_PORT}", "--store", "stranger",
                      "--secret", it.folder / "other", "--ledger", it.cluster.ledger, "--machines", 4, "--processes",
                      1, "--", *it.cluster.program)
    it.more_commits()
    it.saw("an attacker", bytes=sum(map(len, streams.values())), repeated=repeated, stranger=stranger.status,
           noticed=len(it.events("connection-broke", "replay", "rollback")),
           readable=sum(word in stream for stream in streams.values() for word in [b"private cargo", b"<state "]))
    it.finish(103)


def spoil_a_staged_piece(it, spoil):
    import xarray

    it.begin()
    pieces = [path for path in files_in(it.folder / "server/bucket")
              if "/.blockwork" in str(path) and len(read(path)) > 30000]
    it.fault("spoilt_staged_piece")
    spoil(it.random.choice(pieces))
    it.steer("go")
    it.wait(lambda: not it.runs(), 150)
    output, cells = it.folder / "server/bucket/field.zarr", "absent"
    if (output / "zarr.json").exists():
        cells = "wrong"
        with contextlib.suppress(Exception):
            wanted = np.concatenate([np.random.default_rng(id).random(8000) for id in range(24)])
            cells = "right" if np.array_equal(xarray.open_zarr(output).cells, wanted) else "wrong"
    it.saw("a spoilt piece", output=cells, statuses=[machine.run.status for machine in it.machines])


@scene("field --commit 5", ledger="s3")
def a_lost_staged_piece(it):
    spoil_a_staged_piece(it, Path.unlink)


@scene("field --commit 5", ledger="s3")
def a_damaged_staged_piece(it):
    """Through the server, since a real one keeps no damaged object under its old ETag."""
    def damage(path):
        content = bytearray(path.read_bytes())
        content[20000] ^= 1
        (it.folder / "damaged").write_bytes(content)
        upload(it, it.folder / "damaged", path.relative_to(it.folder / "server"))

    spoil_a_staged_piece(it, damage)


def upload(it, path, key):
    import botocore.session

    bucket, _, key = str(key).partition("/")
    botocore.session.Session().create_client("s3").put_object(Bucket=bucket, Key=key, Body=path.read_bytes())


# ---- Slurm and notebooks


@scene(machines=0)
def slurm(it):
    from slurm import Slurm

    (it.folder / "s").mkdir()
    (cluster := Slurm(it.folder / "s", nodes=3)).start()
    batch = cluster.submit(ROOT / "examples/job.sbatch", *it.cluster.program)

    def status():
        return it.cluster.status(dir=batch.dir) or {}

    it.require(lambda: status().get("commits", 0) > 2)
    it.fault("requeue")
    committed = status()["committed_round"]
    cluster.run("scontrol requeue", batch.id)
    it.require(lambda: batch.state() == "PENDING")
    began = time.time()
    batch.start_again()
    it.require(lambda: it.calls(began) and sum(one["alive"] for one in status()["machines"]) == 3)
    first = min(call[4] for call in it.calls(began))
    commits = status()["commits"]
    it.require(lambda: status()["commits"] > commits + 1)
    it.fault("kill")
    cluster.kill_node("n1", next(one["pids"][0] for one in status()["machines"] if one["name"] == "m1"))
    cluster.run("scontrol update nodename=n1 state=down reason=dead")
    commits = status()["commits"]
    goes_on = it.wait(lambda: status()["commits"] > commits + 2)
    it.steer("go")
    it.answer([54], [int(batch.wait() != "COMPLETED")], batch.output("out"))
    it.saw("a requeue", committed=committed, first_iteration=first, outlives_a_node=goes_on)
    it.saw("Slurm's output", answers=batch.output("out").count('"answer"'), state=status().get("state"),
           others=sum(b"delivered_by" in read(path) for path in files_in(batch.dir / "logs")),
           report=it.run(BLOCKWORK, "report", batch.dir, "-o", "report.html").status)


CELLS = """
import os, time, numpy as np, xarray as xr, blockwork as bw
def wait(cells):
    open("began", "w").close()
    while not os.path.exists("go"):
        time.sleep(0.05)
job = bw.Job({"x": 60}, blocks=6)
job.load(lambda block: np.arange(60.0)[block.bounds], rereadable=True)
job.write_field("cells.zarr", cells=lambda cells: cells)
job.merge(len, max)
job.each(wait)
total = job.merge(np.sum, np.add)
three = dict(machines=3, processes=1)
job.run(**three)
---
again = float(job.run(**three, kill="m1@1").get(total))
u = xr.open_dataset("../../old.nc").u.assign_attrs(comment="mine")
copy = bw.map_overlap(lambda cells: cells, u, depth=0, output="copy.zarr", **three)
mean = bw.reduce(u, "max", u.dims[0], **three)
limit = bw.quantile(u, 0.9, **three)
same = [copy.equals(u), copy.attrs.get("comment") == "mine", mean.equals(u.max(u.dims[0])),
        limit == np.nanquantile(u.astype(float), 0.9), bw.top(u, 1, **three).value.iloc[0] == u.max(),
        bw.label(u, above=limit, **three).cells.sum() == (u.astype(float) > limit).sum(),
        len(bw.census("../../old.nc", **three)) > 0]
open("seen", "w").write(__import__("json").dumps({"again": again, "same": [bool(one) for one in same]}))
"""


@scene(machines=0)
def notebook(it):
    import psutil
    from jupyter_client.manager import KernelManager

    manager = KernelManager(transport="ipc", ip=str(it.folder / "k"))
    manager.kernel_spec.argv[0] = sys.executable
    manager.start_kernel(cwd=str(it.home), stderr=subprocess.DEVNULL)
    client, (first, second) = manager.client(), CELLS.split("---")
    client.start_channels()
    client.wait_for_ready(120)
    client.execute(first, stop_on_error=False)
    it.require((it.home / "began").exists)
    it.fault("interrupt")
    began = time.time()
    manager.interrupt_kernel()
    while (reply := client.get_shell_msg(timeout=60))["msg_type"] != "execute_reply":
        pass
    it.saw("an interrupt", error=reply["content"].get("ename"), seconds=time.time() - began,
           left=len(psutil.Process(manager.provisioner.pid).children(recursive=True)),
           has_output=(it.home / "cells.zarr").exists())
    (it.home / "go").touch()
    reply = client.execute(second, reply=True, timeout=300)["content"]
    it.saw("calls in a notebook", error=reply.get("evalue"), **json.loads(read(it.home / "seen") or "{}"))


# ---- Requests on local machines


@scene(machines=0)
def python_api(it):
    for name in "inheritance", "values", "mistakes", "through_xarray":
        it.saw(name, **it.seen_by(it.api(name)))
    it.fault("kill")


@scene(machines=0)
def shared_chunks(it):
    wanted = it.write_chunks()
    for fault, words in {"stalled_reader": "stall", "kill": "stall --kill m0@0", "pause": "--freeze m1@0"}.items():
        it.fault(fault)
        seen = it.seen_by(it.api("chunks", *words.split(), *THREE, "--json"))
        it.saw("a sum of chunks", promises=[52], sum=seen.get("sum"), wanted=wanted)
        if words == "stall":
            it.saw("a stalled reader", abandoned=seen["input"]["fetches_abandoned"])
    for words in "--read-cache 0", "--read-cache 2 --kill m1@1", "untested":
        it.saw("a sum of chunks", promises=[128], sum=it.seen_by(it.api("chunks", *words.split(), *THREE)).get("sum"),
               wanted=wanted)


@scene(machines=0)
def memory(it):
    import netCDF4
    from footprint import Footprint

    def measured(*words):
        footprint = Footprint((run := it.api(*words, "--json", "--machines", 2, "--processes", 1)).process, 2)
        return it.seen_by(run) | {"peak": footprint.peak_mb()}

    job = it.folder / "job-on-a-disk"
    free, tight = (measured("spills", "--dir", f"{job}{size}", "--memory", size) for size in ["4G", "220M"])
    it.saw("spilling", sums=[free.get("sum"), tight.get("sum")], peak=tight["peak"], limit=220,
           spilled=tight.get("spilled_bytes", 0))
    for path in it.folder.glob("job-on-a-disk*"):
        shutil.rmtree(path)
    seen = []
    for length in 200, 800:  # of 1 MB each
        with netCDF4.Dataset(it.home / f"{length}.nc", "w") as file:
            axes = [file.createDimension(*axis) for axis in zip("tyx", [length, 512, 512])]
            u = file.createVariable("u", "f4", axes, zlib=True, complevel=1, chunksizes=(4, 512, 512))
            for first in range(0, length, 4):
                u[first:first + 4] = first
        seen.append(measured("formula", f"{length}.nc", "--memory", "400M"))
    it.saw("a large formula", maxima=[one.get("max") for one in seen], peaks=[one["peak"] for one in seen], limit=400)


@scene(ledger="s3", machines=0)
def remote_input(it):
    import http.server

    from object_store import make_certificate

    upload(it, it.folder / "old.nc", "bucket/old.nc")

    def census(*env, input="s3://bucket/old.nc", more=()):
        return it.launch("env", *env, BLOCKWORK, "census", input, "-o", "catalog.csv", *THREE, *more)

    def refusal(what, run):
        it.saw("a refusal of keys", what=what, status=run.wait(100), lines=len(run.stderr().splitlines()))

    refusal("wrong keys", census("AWS_SECRET_ACCESS_KEY=wrong"))
    refusal("a password", census(input=f"http://me:word@{HUB}:9000/bucket/old.nc"))
    certificate, key = make_certificate(it.folder, "127.0.0.1")
    subprocess.Popen(["openssl", "s_server", "-www", "-accept", "8443", "-cert", certificate, "-key", key],
                     stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(2)
    refusal("a certificate", census(input="https://127.0.0.1:8443/old.nc"))
    secrets = iter(["stale"])

    class Role(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps({"AccessKeyId": "audit", "SecretAccessKey": next(secrets, "audit-secret"),
                                         "Expiration": "2099-01-01T00:00:00Z"}).encode())

        def log_message(self, *_):
            pass

    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 8080), Role).serve_forever).start()
    it.saw("a role's keys", status=census("-uAWS_ACCESS_KEY_ID", "-uAWS_SECRET_ACCESS_KEY",
                                          "AWS_CONTAINER_CREDENTIALS_FULL_URI=http://127.0.0.1:8080/").wait(100))
    wanted = read(it.home / "catalog.csv")
    (it.home / "catalog.csv").unlink(missing_ok=True)

    sh("tc qdisc add dev lo root tbf rate 600kbit burst 70k latency 2s")  # so that the reads are caught under way
    run = it.launch(BLOCKWORK, "census", "s3://bucket/old.nc", "-o", "catalog.csv", "--processes", 2, "--dir", "job")
    it.require(lambda: it.local_status("job").get("state") == "running")
    it.fault("silent_input")
    it.cluster.server.send_signal(signal.SIGSTOP)
    sh("tc qdisc del dev lo root")
    began, status = time.time(), run.wait(150)
    seconds = time.time() - began
    it.cluster.server.send_signal(signal.SIGCONT)
    it.saw("silent input", status=status, seconds=seconds, said=run.stderr()[-500:],
           resumed=[it.run(BLOCKWORK, "resume", "job").status, read(it.home / "catalog.csv") == wanted])


@scene(machines=0)
def an_unreliable_server(it):
    from object_store import ObjectStore

    it.run(BLOCKWORK, "census", "../../old.nc", "-o", "local.csv", *THREE)
    with ObjectStore(it.home / "s3") as store:
        url = store.upload(it.folder / "old.nc")
        it.fault("unreliable_server")
        store.faults(slow_down=0.1, reset=0.1, lose_reply=0.1, truncate=0.1, stall=0.05, stall_s=2)
        os.environ.update(store.environment)
        statuses = [it.run(BLOCKWORK, "census", url, "-o", f"{n}.csv", *THREE).status for n in range(4)]
        it.saw("an unreliable server", statuses=statuses, counts=store.counts(),
               same=[read(it.home / f"{n}.csv") == read(it.home / "local.csv") != b"" for n in range(4)])


@scene(machines=0, ledger="etcd")
def files_and_folders(it):
    (it.home / "theirs").write_text("theirs")
    (it.home / "link.png").symlink_to("theirs")
    os.lchown(it.home / "link.png", 12345, 12345)
    os.mkfifo(it.home / "pipe.png")
    os.mknod(it.home / "device.png", 0o20600, os.makedev(1, 3))
    statuses = {name: it.run(PROGRAMS / "compositing", f"{name}.png", *THREE).status
                for name in ["link", "pipe", "device"]}
    kinds = [(it.home / "link.png").is_symlink(), (it.home / "pipe.png").is_fifo(),
             (it.home / "device.png").is_char_device(), read(it.home / "theirs") == b"theirs"]
    it.saw("a path that is no file", statuses=statuses, kept=kinds)

    it.plan["disks"] = "ext4"
    disk, sizes = Disk(it.cluster, it.folder / "disks/output", 50), set()
    run = it.launch(PROGRAMS / "compositing", disk.path / "new.png", *THREE)
    while run.status is None:
        with contextlib.suppress(OSError):
            sizes.add((disk.path / "new.png").stat().st_size)
        time.sleep(0.0005)
    whole = read(disk.path / "new.png")
    it.fault("drop_unsynced_writes")
    disk.fail()
    disk.boot()
    it.saw("a renamed file", sizes=sorted(sizes | {len(whole)}), lasts=read(disk.path / "new.png") == whole != b"")

    modes = {}
    for name in "new", "empty", "used":
        if name != "new":
            (it.home / name).mkdir()
            (it.home / name).chmod(0o755)
        if name == "used":
            (it.home / "used/notes").touch()
        run = it.run("sh", "-c", 'umask 0; exec "$@"', "sh", BLOCKWORK, "drill", *THREE, "--dir", name, "--ledger",
                     it.cluster.ledger)
        modes[name] = [run.status, (it.home / name).stat().st_mode & 0o777]
    it.saw("named directories", modes=modes, said=run.stderr()[:600])


@scene(machines=0)
def model_grids(it):
    import xarray

    it.run(BLOCKWORK, "synth", "4,2,60,96", "--grid", "curvilinear", "-o", "model.nc")
    it.fault("kill")
    it.saw("a model's grid", **it.seen_by(it.api("model_grid", ROOT / "reference", "model.nc")))
    data = xarray.load_dataset(it.folder / "old.nc", decode_times=False).isel({"time": [0, 1, 2, 3, 7]})
    data.time.attrs["units"] = "days since 2000-01-01"
    data.to_netcdf(it.home / "gap.nc")
    it.saw("what the census says", **{name: it.run(BLOCKWORK, "census", f"{name}.nc", "-o", f"{name}.csv",
                                                   *THREE).stderr() for name in ["model", "gap"]})
    real = Path(os.environ.get("REAL_FILES", ROOT.parent / "shared/data"))
    for number, (pattern, options) in enumerate({
            "nrt_*.nc": "--u ugos --v vgos", "models/nemo-gyre/*.nc": "--mask tmask", "models/mitgcm-latlon/*.nc": "",
            "models/pop-gx1/*.nc": "--u urot --v vrot --components east"}.items()):
        if files := sorted(real.glob(pattern)):
            it.fault("kill")
            run = it.run(BLOCKWORK, "census", *files, *options.split(), "-o", f"{number}.csv", *THREE, "--kill", "m1@2")
            reference = it.run(sys.executable, ROOT / "reference/census_grids.py", *files, *options.split(), "--check",
                               f"{number}.csv")
            it.saw("real files", files=pattern, statuses=[run.status, reference.status])


def main():
    os.umask(0o077)
    os.environ["ETCDCTL_API"] = "3"
    stage, status = Stage(Path(sys.argv[1])), 1
    try:
        SCENES[stage.plan["story"]](stage)
        status = 0
    except Exception:
        sys.excepthook(*sys.exc_info())
    os._exit(status)


if __name__ == "__main__":
    main()
