"""More scenes, for the clauses of promises that those of scenes.py leave out.

Usage: clauses.py FOLDER. It runs the scenes of all files.
"""

import contextlib
import json
import os
import signal
import stat
import sys
import time
from pathlib import Path

import crowds  # noqa: F401
import scenes
import writers  # noqa: F401
from machines import BLOCKWORK, HUB, send, sh
from scenes import THREE, read, scene

JOB = [sys.executable, scenes.HERE / "clause_job.py"]
STRANGER = 12345


def passing_fault(it, machines):
    """Pauses one of the machines, cuts it off or kills its worker, and then lets it be."""
    victim, seconds = it.random.choice(machines), it.random.choice([0.3, 1, 2.5])
    it.fault(name := it.random.choice(["pause", "split", "kill_worker"]))
    if name == "pause":
        it.signal(victim, signal.SIGSTOP)
        time.sleep(seconds)
        it.signal(victim, signal.SIGCONT)
    elif name == "split":
        heal = it.cluster.cut([victim], [one for one in it.machines if one is not victim])
        time.sleep(seconds)
        heal()
    else:
        send(victim.run.generation(2)[:1], signal.SIGKILL)


def seen_by_one(it, machines):
    return {key: value for one in machines for key, value in it.seen_by(one.run).items()} | {
        "statuses": [one.run.status for one in machines]}


@scene()
def other_steps(it):
    it.cluster.program = [*JOB, "steps", "--json", "--commit", it.random.choice(["every", "7", "40"]), "--recovery",
                          it.random.choice(["replay", "replay", "rollback"])]
    it.start()
    for number in range(12):
        it.require(it.more_commits)
        if number == 6:
            it.stop("kill")
            it.start(resume=True)
        else:
            passing_fault(it, it.machines)
    it.require(lambda: len(it.alive()) == 4 and it.more_commits())
    (it.home / "go").touch()
    seen = seen_by_one(it, it.machines)
    alone = it.seen_by(it.launch(*JOB, "steps", "--processes", 2))
    draws = sum(seen.pop("draws", []), [])
    it.saw("other steps", **seen, undisturbed_draws=alone["first_draws"], distinct=len(set(draws)) / max(1, len(draws)))


@scene(jobs=5, rate="2mbit")
def other_calls(it):
    """Each job meets a fault while it runs, and one machine dies for good."""
    it.cluster.program = [*JOB, "calls", it.plan["seed"], 4, "--json", "--commit", "3"]
    it.start()
    living, fatal = list(it.machines), it.random.randint(1, 5)
    for job in range(1, 6):
        it.until(lambda: (status := it.status()).get("job", 0) > job or status.get("job") == job and status["round"])
        if job == fatal:
            it.fault("kill")
            living.pop(it.random.randrange(4)).kill()
        elif running := [one for one in living if one.is_running()]:
            passing_fault(it, running)
    seen = seen_by_one(it, living)
    alone = it.seen_by(it.launch(*JOB, "calls", it.plan["seed"], 2, "--processes", 2))
    it.saw("other calls", **seen, seed=it.plan["seed"], undisturbed_ends=alone["ends"])


@scene("--commit 5 --failure-timeout 4", machines=5, declared=5)
def stated_times(it):
    """The limits have the slack of a busy host."""
    began = time.time()
    it.start(early := it.machines[:4])
    it.require(it.calls)
    start = it.calls()[0][0] - began
    it.start()
    it.require(lambda: len(it.alive()) == 5 and it.more_commits())
    waits = []
    for victim in it.follower(), it.coordinator():
        it.fault("pause")
        began = time.time()
        it.signal(victim, signal.SIGSTOP)
        waits.append(it.require(lambda: it.events("replay", "rollback", "epoch", "takeover", since=began))[0]["time"]
                     - began)
        it.signal(victim, signal.SIGCONT)
        it.require(lambda: len(it.alive()) == 5 and it.more_commits())
    it.fault("pause_everything")
    for machine in it.machines:
        it.signal(machine, signal.SIGSTOP)
    began = time.time()
    answers, status = bool(it.cluster.status(early[0])), time.time() - began
    for machine in it.machines:
        it.signal(machine, signal.SIGCONT)
    it.require(lambda: len(it.alive()) == 5 and it.more_commits())
    committed = it.status()["committed_round"]
    it.stop("kill")
    began = time.time()
    it.fault("late_start")
    it.start(it.machines[:1], resume=True)
    time.sleep(25)
    waited = it.machines[0].is_running()
    it.start(resume=True)
    it.require(lambda: len(it.alive()) == 5 and it.more_commits())
    it.saw("stated times", start=start, evictions=waits, status=status, answers=answers, waited=waited,
           committed=committed, first_iteration=min(call[4] for call in it.calls(began)))
    it.finish(35, 36, 61)


def watch_commits(it):
    """`auto` saves at least once a minute where that is cheap, and so within the ten minutes that are promised."""
    it.start()
    it.require(lambda: it.status().get("state") == "running")
    times, commits, end = [time.time()], 0, time.time() + 130
    while time.time() < end:
        if (now := it.status().get("commits", commits)) > commits:
            times, commits = [*times, time.time()], now
        time.sleep(1)
    it.saw("automatic commits", gaps=[b - a for a, b in zip(times, [*times[1:], end])])
    it.fault("kill")
    (victim := it.follower()).kill()
    return victim


@scene("--commit auto")
def automatic_commits(it):
    it.finish(33, without=[watch_commits(it)])


@scene()
def a_loop_without_messages(it):
    it.cluster.program = [*JOB, "alone"]
    watch_commits(it)


@scene(ledger="s3")
def keys_of_the_ledger_expire(it):
    def serve(secret):
        it.cluster.server.kill()
        it.cluster.server.wait()
        words = it.cluster._serve
        words[words.index("--secret") + 1] = secret
        it.cluster.start_server()

    it.begin()
    it.fault("expired_keys")
    before = [len(run.stderr()) for run in it.runs()]
    serve("another")
    time.sleep(55)  # longer than a launch would wait
    said, waiting = "".join(run.stderr()[start:] for run, start in zip(it.runs(), before)), len(it.runs())
    serve("audit-secret")
    it.saw("expired keys", said=said[-1500:], waiting=waiting, goes_on=it.more_commits())
    it.finish(69)
    it.fault("pause_ledger")
    it.cluster.server.send_signal(signal.SIGSTOP)
    began, run = time.time(), it.run(BLOCKWORK, "drill", *THREE, "--ledger", it.cluster.ledger)
    it.saw("a silent store at launch", status=run.status, seconds=time.time() - began)


@scene(machines=0)
def a_damaged_spill(it):
    """The file has no name, so it is reached through its worker."""
    def spill_files():
        for pid in next((one["pids"] for one in it.local_status(job).get("machines", []) if one["name"] == "m1"), []):
            for path in Path(f"/proc/{pid}/fd").glob("*"):
                with contextlib.suppress(OSError):
                    if os.readlink(path).startswith(f"{job}/m1") and not (info := path.stat()).st_nlink and (
                            info.st_size > 30e6):
                        return path

    job = it.folder / "job-on-a-disk"
    run = it.launch(*JOB, "spills", "--machines", 2, "--processes", 1, "--memory", "260M", "--dir", job, "--json",
                    "--commit", 100000)
    with it.require(spill_files).open("r+b", buffering=0) as file:
        it.fault("damaged_spill")
        for offset in range(1 << 20, os.fstat(file.fileno()).st_size, 1 << 20):
            os.pwrite(file.fileno(), b"\x7f" * 16, offset)
    seen = it.seen_by(run)
    sh(["rm", "-r", job])
    it.saw("a damaged spill", sum=seen.get("sum"), status=run.status, recoveries=seen.get("recoveries"))


@scene(machines=0)
def what_an_output_meets(it):
    import xarray

    def plant(kind, path):
        if kind == "pipe":
            os.mkfifo(path)
        elif kind == "device":
            os.mknod(path, stat.S_IFCHR | 0o600, os.makedev(1, 3))
        elif kind == "link":
            path.symlink_to(it.home / "elsewhere.nc")
        else:
            path.write_bytes(b"" if kind == "theirs" else b"mine")
        if kind in ["link", "theirs"]:
            os.lchown(path, STRANGER, STRANGER)
        return identity(path)

    def identity(path):
        return [(info := path.lstat()).st_ino, info.st_mode, info.st_uid, info.st_mtime_ns, info.st_size]

    statuses, kept = {"before": [], "during": []}, []
    for kind in "pipe", "device", "link", "theirs", "mine":
        for when in statuses:
            path, dir = it.home / f"{kind}-{when}.nc", f"{kind}-{when}"
            (it.home / "go").unlink(missing_ok=True)
            before = when == "before" and plant(kind, path)
            run = it.launch(*JOB, "writes", path, *THREE, "--dir", dir)
            it.require(lambda: run.status is not None or it.local_status(dir).get("round"))
            before = before or plant(kind, path)
            (it.home / "go").touch()
            statuses[when].append(run.wait(100))
            kept.append(identity(path) == before and not (it.home / "elsewhere.nc").exists())
    it.saw("what has an output's name", **statuses, kept=kept)
    it.fault("kill")
    made = []
    for umask, fault in ("022", "m0@1"), ("027", "m1@1"):
        it.run("sh", "-c", f'umask {umask}; exec "$@"', "sh", *JOB, "writes", "out.nc", "--api-key=hunter2",
               f"http://me:hunter2@{HUB}/?hunter2", *THREE, "--kill", fault)
        made.append([(path := it.home / "out.nc").stat().st_mode & 0o777, xarray.load_dataset(path)])
    it.saw("what an output records", modes=[mode for mode, _ in made], cells=made[0][1].cells.values.tolist(),
           attributes=[json.dumps(data.attrs, default=str) for _, data in made], has_secret=b"hunter2" in read(path))


@scene(machines=3, jobs=4)
def jobs_of_one_script(it):
    def nodes(divisor):
        return len(list(it.home.glob(f"ran{divisor}-*")))

    status = it.run(*JOB, "after_a_failure", *THREE).status
    overridden = [nodes(1), nodes(2)]
    it.fault("throwing_block")
    it.cluster.program = [*JOB, "after_a_failure", "fails", "--json"]
    it.start()
    errors = [it.seen_by(machine.run).get("errors") for machine in it.machines]
    it.saw("jobs of one script", status=status, overridden=overridden, failed=nodes(0), followed=nodes(3),
           errors=errors, statuses=[machine.run.status for machine in it.machines])


if __name__ == "__main__":
    scenes.main()
