"""One machine's share of a batch of runs. Start it on each, with the same runs.

A run is a load of loads.py, and then any of the faults of faults.py: `census+m7@5+cold`. The machine named by --founder
starts before the others, and so is the first coordinator.
"""
import argparse
import gzip
import hashlib
import json
import os
import resource
import shutil
import subprocess
import time
from pathlib import Path

import barrier
import faults
import loads
import output_store
from disk_floor import disk_floor
from link_floor import link_floor
from samples import sampling

MAX_DISK_SAMPLE_BYTES = 2 << 30
PACKED_SHARE = 0.27  # of a catalog's bytes, as its rows travel: see journal/packed-rows.md
MAX_NOTES_OF_A_KIND = 200  # from one machine in one run


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for path, meaning in {"bundle": "from `make bundle`", "keys": "from keys.sh", "out": "for the events",
                          "scratch": "on this machine's own disk"}.items():
        parser.add_argument(f"--{path}", type=lambda text: Path(text).resolve(), required=True, help=meaning)
    parser.add_argument("--ledger", type=lambda text: text.split(","), required=True,
                        help="HOST,HOST,HOST on which ledger.sh runs")
    parser.add_argument("--hosts", type=lambda text: text.split(","), required=True,
                        help="HOST,HOST,...: the name by which each machine is reached")
    parser.add_argument("--servers", type=lambda text: text.split(","),
                        help="HOST,HOST,... on which store.py or output_store.py runs")
    parser.add_argument("--index", type=int, required=True, help="of this machine among those, from 0")
    parser.add_argument("--batch", required=True, help="a name that this ledger has not seen")
    parser.add_argument("--processes", type=int, help="workers of a machine; by default, one for each core")
    parser.add_argument("--ports", help="FROM:TO")
    parser.add_argument("--job-options", type=str.split, default=[], help="for every job, such as a --failure-timeout")
    parser.add_argument("--founder", type=int, default=1)
    parser.add_argument("--peers", type=int, default=32, help="how many hosts the others join through; 0 for none")
    parser.add_argument("--timeout", type=float, default=120, help="seconds for each run")
    parser.add_argument("--keep-snapshots", metavar="FIRST:END", help="of each catalog, for check_snapshots.py")
    parser.add_argument("--floors", action="store_true", help="each catalog's writer then times its disk and its link")
    parser.add_argument("runs", nargs="+")
    options = parser.parse_args()
    options.machines = len(options.hosts)
    options.host = options.hosts[options.index] if options.index < options.machines else None
    return options


def node_command(options, job, load, store):
    blockwork, keys = options.bundle / "bin/blockwork", options.keys
    ledger = ",".join(f"https://{host}:2379" for host in options.ledger)
    # Of several machines on one host, the first to start is the peer.
    peers = list(dict.fromkeys([options.hosts[options.founder % options.machines], *options.hosts]))[:options.peers]
    optional = {"--processes": options.processes, "--ports": options.ports, "--peers": ",".join(peers)}
    return [str(word) for word in [
        blockwork, "node", "--name", f"m{options.index}", "--listen", options.host, "--store", store,
        "--machines", options.machines, "--secret", keys / "secret", "--job", job, "--ledger", ledger,
        "--ledger-ca", keys / "ca.crt", "--ledger-cert", keys / "client.crt", "--ledger-key", keys / "client.key",
        *(f"{name}={value}" for name, value in optional.items() if value),
        "--", blockwork, *loads.command(load, options.machines, options.servers, output_store.catalog_of(job)),
        *options.job_options, "--json"]]


def processor_seconds():
    """Of the job's processes in user and kernel mode, and of everything on this machine."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    user, nice, system, _idle, _waiting, *others = map(int, Path("/proc/stat").read_text().split()[1:9])
    return usage.ru_utime, usage.ru_stime, (user + nice + system + sum(others)) / os.sysconf("SC_CLK_TCK")


def rows_of_snapshots(catalog, first, end):
    """The header and those rows. The catalog is in the order of its snapshots, so they are found by bisection."""
    with open(catalog, "rb") as file:
        header = file.readline()
        column = header.strip().split(b",").index(b"snapshot")

        def offset_of(snapshot):
            low, high = len(header), catalog.stat().st_size
            while low < high:
                file.seek((middle := (low + high) // 2) - 1)
                file.readline()
                row = file.readline()
                low, high = (middle + 1, high) if row and int(row.split(b",")[column]) < snapshot else (low, middle)
            file.seek(low - 1)
            file.readline()
            return file.tell()

        stop, start = offset_of(end), offset_of(first)
        return header + file.read(stop - start)


def examine_catalog(options, job, folder, note):
    catalog = folder / "catalog.csv"
    size = catalog.stat().st_size
    with open(catalog, "rb") as file:
        note("catalog", sha256=hashlib.file_digest(file, "sha256").hexdigest(), bytes=size)
    if options.keep_snapshots:
        rows = rows_of_snapshots(catalog, *map(int, options.keep_snapshots.split(":")))
        (options.scratch / f"{job}.csv.gz").write_bytes(gzip.compress(rows, 1))
    if not options.floors:
        return
    packed = round(size * PACKED_SHARE)
    shutil.rmtree(folder)
    os.sync()
    sample = min(size, MAX_DISK_SAMPLE_BYTES)
    note("disk-floor", seconds=round(disk_floor(options.scratch / "floor", sample) * size / sample, 2))
    note("link-floor", seconds=round(link_floor(options.ledger, packed), 2), packed_bytes=packed)


def notes_in(logs):
    kept = {}
    for log in logs:
        # A kill or a loss of power may leave a note cut short, and the next on the same line.
        for line in log.read_text().splitlines():
            if (text := line[line.rfind('{"time":'):])[:1] + text[-1:] == "{}":
                note = json.loads(text)
                kept.setdefault(note["event"], []).append(note)
    # Connections break by the thousand as a job ends.
    kept["connection-broke"] = [one for one in kept.get("connection-broke", []) if "no answer" in one["detail"]]
    return [note for notes in kept.values() for note in notes[:MAX_NOTES_OF_A_KIND]]


def take_part(options, job, run, folder):
    """The events of this machine's share of one run."""
    def note(name, **more):
        events.append({"time": time.time(), "by": f"m{options.index}", "event": name, **more})

    events = []
    load, *fault_names = run.split("+")
    command = ["timeout", "--signal=KILL", str(options.timeout), *node_command(options, job, load, folder / "store"),
               *faults.freeze_options(fault_names)]
    begins_at = barrier.wait(options.ledger[0], job, options.machines)
    with faults.network_for(fault_names, options):
        founders_head_start = 1
        head_start = founders_head_start if options.index == options.founder else 0
        time.sleep(max(begins_at + founders_head_start - head_start - time.time(), 0))
        before = processor_seconds()
        note("command-started", machines=options.machines)
        process = subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
                                   process_group=0)
        time.sleep(head_start)
        in_force = faults.Faults(options, job, process, folder / f"store/logs/m{options.index}.jsonl", note)
        threads = [in_force.start(name) for name in fault_names]
        with sampling() as samples:
            printed, said = process.communicate()
        note("command-ended", status=process.returncode, outcome=json.loads(printed or "{}"), said=said[-1000:],
             processor_seconds=[round(b - a, 2) for a, b in zip(before, processor_seconds())], samples=samples)
        in_force.ended.set()
        for thread in filter(None, threads):
            thread.join()
    events += notes_in((folder / "store/logs").glob("*.jsonl"))
    if (folder / "catalog.csv").exists():
        examine_catalog(options, job, folder, note)
    return events


def main():
    options = parse_options()
    if options.host is None:
        return
    if options.servers:
        os.environ |= output_store.environment(options.servers, options.index)
    (options.keys / "secret").chmod(0o600)
    options.out.mkdir(parents=True, exist_ok=True)
    folder = options.scratch / "job"
    for number, run in enumerate(options.runs):
        job = f"{options.batch}.{number:02}.{run}"
        folder.mkdir(parents=True, exist_ok=True)
        events = take_part(options, job, run, folder)
        shutil.rmtree(folder, ignore_errors=True)
        with gzip.open(options.out / f"{options.batch}.m{options.index}.jsonl.gz", "at") as file:
            file.writelines(json.dumps({"job": job} | event) + "\n" for event in events)


if __name__ == "__main__":
    main()
