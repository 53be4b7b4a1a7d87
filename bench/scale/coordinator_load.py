"""The processor time of the coordinator's node, while a job runs on many local machines.

It counts the node's own threads, in user and kernel mode. Loopback costs far less than a real network.
"""
import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

DRILL = "--rounds 1000000 --state-bytes 4096 --ghost-bytes 64"


def processor_seconds(pid):
    return sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("blockwork")
    parser.add_argument("machines", type=int)
    parser.add_argument("--seconds", type=float, default=5)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        job = subprocess.Popen([options.blockwork, "drill", "--blocks", f"1,1,{options.machines}", *DRILL.split(),
                                "--machines", str(options.machines), "--processes", "1", "--dir", f"{folder}/job"],
                               stdout=subprocess.DEVNULL)

        def status():
            printed = subprocess.run([options.blockwork, "status", f"{folder}/job", "--json"], capture_output=True)
            return json.loads(printed.stdout or "{}")

        try:
            while job.poll() is None and status().get("round", 0) < 5:
                time.sleep(0.5)
            first = status()
            nodes = {machine["name"]: machine["pids"][0] for machine in first["machines"]}
            before = {name: processor_seconds(pid) for name, pid in nodes.items()}
            time.sleep(options.seconds)
            shares = {name: 100 * (processor_seconds(pid) - before[name]) / options.seconds
                      for name, pid in nodes.items()}
            last = status()
        finally:
            job.kill()
            job.wait()
            time.sleep(1)
    coordinator, others = shares.pop(first["coordinator"]), sorted(shares.values())
    print(f"{options.machines} machines, {last['round'] - first['round']} rounds, {last['recoveries']} recoveries: "
          f"coordinator {coordinator:.1f}%, busiest other {others[-1]:.1f}%, median {others[len(others) // 2]:.1f}%")


if __name__ == "__main__":
    main()
