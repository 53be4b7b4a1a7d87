"""One machine's share of a batch of runs. Start it on each, with the same runs.

A run is a load of loads.py. With `+m7@5` after it, machine 7 stops without a word as it reaches round 5; with
`+m0@result`, as it first saves anything. With `+writer@fetching`, the machine that is to write the catalog stops
once it has fetched half of it; with `+writer@output`, as it begins to write it. The machine that did write it then
times its disk.
The machine named by --founder starts a second before the others, and so is the first coordinator.
"""
import argparse
import contextlib
import hashlib
import json
import os
import resource
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import barrier
import loads
from disk_floor import disk_floor

FETCHING_BYTES_PER_MACHINE = 280_000  # about half of the compressed catalog
STOPPED_SECONDS = 8  # long after the others have given it up


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for path, meaning in {"bundle": "from `make bundle`", "keys": "from keys.sh", "out": "for the events",
                          "scratch": "on this machine's own disk"}.items():
        parser.add_argument(f"--{path}", type=lambda text: Path(text).resolve(), required=True, help=meaning)
    parser.add_argument("--ledger", required=True, help="HOST,HOST,HOST on which ledger.sh runs")
    parser.add_argument("--host", required=True, help="the name by which others reach this machine")
    parser.add_argument("--index", type=int, required=True, help="of this machine, from 0")
    parser.add_argument("--machines", type=int, required=True)
    parser.add_argument("--batch", required=True, help="a name that this ledger has not seen")
    parser.add_argument("--processes", type=int, default=16)
    parser.add_argument("--ports", help="FROM:TO")
    parser.add_argument("--founder", type=int, default=1)
    parser.add_argument("--timeout", type=float, default=120, help="seconds for each run")
    parser.add_argument("--again", action="store_true", help="return to a run, with what is left on the disk")
    parser.add_argument("runs", nargs="+")
    return parser.parse_args()


def node_command(options, job, run, store):
    load, *freezes = run.split("+")
    freezes = [one for one in freezes if one[-1].isdigit()]
    blockwork, keys = options.bundle / "bin/blockwork", options.keys
    ledger = ",".join(f"https://{host}:2379" for host in options.ledger.split(","))
    return [str(word) for word in [
        blockwork, "node", "--name", f"m{options.index}", "--listen", options.host, "--store", store,
        "--machines", options.machines, "--processes", options.processes, "--secret", keys / "secret",
        "--job", job, "--ledger", ledger, "--ledger-ca", keys / "ca.crt", "--ledger-cert", keys / "client.crt",
        "--ledger-key", keys / "client.key", *(["--ports", options.ports] if options.ports else []),
        "--", blockwork, *loads.command(load, options.machines), "--json", *(f"--freeze={one}" for one in freezes)]]


def bytes_in(folder, pattern):
    return sum(path.stat().st_size for path in folder.glob(pattern))


def is_first_writer(options, folder):
    """One that takes its place says more in this note."""
    return 'is to write the output"' in (folder / f"store/logs/m{options.index}.jsonl").read_text()


def moments_to_stop(options, folder):
    packs, half = "store/*/pack-*", FETCHING_BYTES_PER_MACHINE * options.machines
    return {f"+m{options.index}@result": lambda: bytes_in(folder, packs) > 0,
            "+writer@fetching": lambda: bytes_in(folder, packs) > half and is_first_writer(options, folder),
            "+writer@output": lambda: bytes_in(folder, ".blockwork-*.part") > 0 and is_first_writer(options, folder)}


def stop_once(process, has_come):
    while process.poll() is None:
        with contextlib.suppress(FileNotFoundError):
            if has_come():
                os.killpg(process.pid, signal.SIGSTOP)
                time.sleep(STOPPED_SECONDS)
                return os.killpg(process.pid, signal.SIGKILL)
        time.sleep(0.02)


def processor_seconds():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime, usage.ru_stime


def take_part(options, job, run, folder):
    """The events of this machine's share of one run."""
    def event(name, **more):
        return {"time": time.time(), "by": f"m{options.index}", "event": name, **more}

    before = processor_seconds()
    events = [event("command-started", machines=options.machines)]
    command = ["timeout", "--signal=KILL", str(options.timeout), *node_command(options, job, run, folder / "store")]
    process = subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
                               process_group=0)
    for moment, has_come in moments_to_stop(options, folder).items():
        if moment in run:
            threading.Thread(target=stop_once, args=(process, has_come)).start()
    printed, said = process.communicate()
    events.append(event("command-ended", status=process.returncode, outcome=json.loads(printed or "{}"),
                        processor_seconds=[round(b - a, 2) for a, b in zip(before, processor_seconds())],
                        said=said[-2000:]))
    catalog = folder / "catalog.csv"
    if catalog.exists():
        with open(catalog, "rb") as file:
            digest = hashlib.file_digest(file, "sha256").hexdigest()
        events.append(event("catalog", sha256=digest, bytes=catalog.stat().st_size))
        catalog.replace(options.scratch / f"{run.split('+')[0]}.csv")  # the last of each load is kept
        events.append(event("disk-floor", seconds=round(disk_floor(folder / "floor", events[-1]["bytes"]), 2),
                            stored_bytes=bytes_in(folder, "store/*/pack-*")))
    for log in (folder / "store/logs").glob("*.jsonl"):
        # A kill or a loss of power may leave a note cut short, and the next on the same line.
        notes = (line[line.rfind('{"time":'):] for line in log.read_text().splitlines())
        events += [json.loads(note) for note in notes if note[:1] + note[-1:] == "{}"]
    # Connections break by the thousand as a job ends.
    return [one for one in events if one["event"] != "connection-broke"]


def main():
    options = parse_options()
    if options.index >= options.machines:
        return
    (options.keys / "secret").chmod(0o600)
    options.out.mkdir(parents=True, exist_ok=True)
    folder = options.scratch / "job"
    for number, run in enumerate(options.runs):
        job = f"{options.batch}.{number:02}.{run}"
        if not options.again:
            shutil.rmtree(folder, ignore_errors=True)
            barrier.wait(options.ledger.split(",")[0], job, options.machines)
            time.sleep(0 if options.index == options.founder else 1)
        folder.mkdir(parents=True, exist_ok=True)
        events = take_part(options, job, run, folder)
        with open(options.out / f"{options.batch}.jsonl", "a") as file:
            file.writelines(json.dumps({"job": job} | event) + "\n" for event in events)


if __name__ == "__main__":
    main()
