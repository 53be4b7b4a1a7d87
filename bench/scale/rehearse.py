"""Runs a load of loads.py on machines that are network namespaces of this host, and prints a line of timings for each
build. It needs root. The machines share the host's cores, so it shows what waits and not what computes.

    /usr/bin/python3 bench/scale/rehearse.py --machines 48 --cold 2 --mbit 400 rows-192 OLD/blockwork NEW/blockwork
"""
import argparse
import hashlib
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import loads

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/cluster"))
from etcd_members import EtcdMembers  # noqa: E402
from harness import Jobs, words  # noqa: E402
from namespaces import Host, Network  # noqa: E402


def introduce(hosts: list[Host]) -> None:
    """All namespaces share the kernel's table of neighbors, which takes only 1,024 that are not permanent."""
    macs = {host: f"02:00:00:00:00:{number:02x}" for number, host in enumerate(hosts)}
    for host in hosts:
        neighbors = [f"neighbor replace {peer.address} lladdr {macs[peer]} dev eth0 nud permanent" for peer in hosts]
        host.run("ip -batch -", input="\n".join([f"link set eth0 address {macs[host]}", *neighbors]))


def received_bytes(host: Host) -> int:
    line = next(line for line in Path(f"/proc/{host.pid}/net/dev").read_text().splitlines() if "eth0" in line)
    return int(line.split()[1])


def run(options: argparse.Namespace, build: Path, jobs: Jobs, network: Network) -> dict[str, object]:
    etcd = EtcdMembers(jobs, network)
    hosts = [network.add_host(disk_size="4g") for _ in range(options.machines)]
    introduce(network.hosts)
    for host in hosts if options.mbit else []:
        network.narrow(host, options.mbit, queue_bytes=2 << 20, packet_bytes=60_000)
    if options.cold:
        network.slow_first_packets(hosts, options.cold)
    subprocess.run([build, "secret", jobs.folder / "secret"], check=True, capture_output=True)
    command = [build, *loads.command(options.load, options.machines), *options.job_options]
    launchers = {}
    for number, host in enumerate(hosts):
        (home := jobs.folder / f"m{number}").mkdir()
        node = words(f"node --name m{number} --listen {host.address} --processes 1 --machines {options.machines}",
                     "--job rehearsal --store", network.mount_point / "job", "--secret", jobs.folder / "secret")
        job = jobs.spawn(host.inside(build, *node, *etcd.node_options(), "--", *command), home, cwd=home)
        launchers[job.process.pid] = number
    began = time.time()
    processor_seconds, peak_mb, samples = {}, {}, []
    exits: list[int] = []
    while len(exits) < len(hosts) - sum("--freeze" in word for word in options.job_options):
        pid, status, usage = os.wait4(-1, os.WNOHANG)
        if pid == 0:
            samples.append((time.time() - began, [received_bytes(host) for host in hosts]))
            time.sleep(0.1)
            continue
        processor_seconds[launchers[pid]] = usage.ru_utime + usage.ru_stime
        peak_mb[launchers[pid]] = usage.ru_maxrss // 1000
        exits.append(status)
    ended = time.time()

    notes = [json.loads(line) for host in hosts for log in host.disk.glob("job/logs/*.jsonl") for line in log.open()]
    for note in sorted(notes, key=lambda note: note["time"]):
        if note["event"] in options.show:
            print(f"{note['time'] - began:6.2f} {note['by']} {note['event']} {note['detail']}")
    (catalog,) = jobs.folder.glob("m*/catalog.csv")
    writer = int(catalog.parent.name[1:])
    received = sorted(received_bytes(host) for host in hosts if host is not hosts[writer])
    return {"build": str(build),
            **{event: round(min(note["time"] for note in notes if note["event"] == event) - began, 2)
               for event in ["start", "result-made", "ended", "delivered"]},
            "gone": round(ended - began, 2), "failed": sum(status != 0 for status in exits),
            "writer_seconds": round(processor_seconds[writer], 2),
            "writer_peak_mb": peak_mb[writer],
            "median_seconds": round(sorted(processor_seconds.values())[len(hosts) // 2], 2),
            "writer_mb_by_second": list({int(at): counts[writer] // 10**6 for at, counts in samples}.values()),
            "writer_mb": received_bytes(hosts[writer]) // 10**6, "next_mb": received[-1] // 10**6,
            **{event: sum(note["event"] == event for note in notes)
               for event in ["transfer-timeout", "replay", "commit"]},
            "catalog": hashlib.file_digest(catalog.open("rb"), "sha256").hexdigest()[:16]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--machines", type=int, default=32, help="at most 250")
    parser.add_argument("--cold", type=int, help="a first packet is lost for this many seconds, each way")
    parser.add_argument("--mbit", type=int, help="of each machine's link")
    parser.add_argument("--job-options", type=str.split, default=[], help="such as a --freeze")
    parser.add_argument("--show", type=str.split, default=[], help="events to print")
    parser.add_argument("load")
    parser.add_argument("builds", type=lambda text: Path(text).resolve(), nargs="+", help="which take turns")
    options = parser.parse_args()
    for build in options.builds:
        with tempfile.TemporaryDirectory() as folder:
            jobs, network = Jobs(Path(folder)), Network(Path(folder) / "disk")
            try:
                print(json.dumps(run(options, build, jobs, network)), flush=True)
            finally:
                jobs.end_all()
                network.close()


if __name__ == "__main__":
    main()
