"""The run on separate machines, imitated in network namespaces: series.py on each, and then check_series.py.

What only an outsider can do is done from here: caps on the links, and killing a whole machine or etcd.
"""

import argparse
import os
import random
import shutil
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "cluster"))

import check_series  # noqa: E402
from etcd_members import EtcdMembers  # noqa: E402
from harness import Jobs, blockwork, wait_until, words  # noqa: E402
from namespaces import Network, why_unavailable  # noqa: E402
from object_store import SERVER, StoreClient  # noqa: E402
from record import Recorder  # noqa: E402
from series import LANES  # noqa: E402

SERIES = Path(__file__).resolve().with_name("series.py")
SECONDS_BETWEEN_FAULTS = 25
QUEUE_BYTES = 1 << 20
BUCKET_PORT = 9000


class LocalSeries:
    def __init__(self, folder, options):
        self.options, self.jobs, self.gathered = options, Jobs(folder), folder / "gathered"
        self.network = Network(folder / "disk")
        self.until = time.time() + options.seconds
        self.lanes = {}

    def build(self):
        folder = self.jobs.folder
        assert blockwork("secret", folder / "secret").returncode == 0
        self.etcd = EtcdMembers(self.jobs, self.network)
        self.ledger = self.serve_bucket() if self.options.bucket else self.etcd.node_options()
        self.machines = [self.network.add_host(disk_size="1g") for _ in range(self.options.machines)]
        (folder / "record").mkdir()
        for host in [*self.machines, self.network.add_host()]:
            (self.gathered / host.address).mkdir(parents=True)
            host.run("mount --bind", self.gathered / host.address, folder / "record")
            self.start(host)

    def serve_bucket(self):
        """Returns the options that put the ledger in it."""
        host, folder = self.network.add_host(), self.jobs.folder
        (folder / "buckets/bucket").mkdir(parents=True)
        self.jobs.spawn(host.inside(SERVER, folder / "buckets", f"{host}:{BUCKET_PORT}"), folder)
        wait_until(lambda: any(row.listens for row in host.sockets()), "the S3 server")
        os.environ.update(StoreClient(host.address, BUCKET_PORT).environment)
        self.options.series += f" --bucket {host}:{BUCKET_PORT}"
        return ["--ledger", "s3://bucket/ledgers"]

    def start(self, host):
        folder = self.jobs.folder
        options = words(f"--host {host} --hosts {','.join(map(str, self.machines))} --until {self.until}",
                        "--record", folder / "record", "--disk", self.network.mount_point, "--seed", self.options.seed,
                        "--ocean 4,4,256,512", self.options.series, "-- --secret", folder / "secret")
        self.lanes[host] = [self.jobs.spawn(host.inside(sys.executable, SERIES, lane, *options,
                                                        *self.ledger), folder)
                            for lane in self.options.lanes.split(",")]

    def rage(self):
        chance, recorder = random.Random(self.options.seed), Recorder(self.gathered / "outside/faults")
        uncapped_until = time.time() + self.options.seconds * (1 - self.options.capped_share)
        while time.time() < self.until - SECONDS_BETWEEN_FAULTS:
            if time.time() + SECONDS_BETWEEN_FAULTS > uncapped_until:
                for host in self.machines:
                    self.network.narrow(host, self.options.mbit_s, QUEUE_BYTES)
            time.sleep(SECONDS_BETWEEN_FAULTS)
            everything = chance.random() < 0.3
            victims = self.machines if everything else [chance.choice(self.machines)]
            label = ["kill_everything" if everything else "kill_machine",
                     *(f"m{self.machines.index(host)}" for host in victims)]
            recorder.fault(*label)
            for lane in (lane for host in victims for lane in self.lanes[host]):
                lane.kill()
            for member in self.etcd.hosts * everything:
                self.etcd.kill(member)
                self.etcd.start(member)
            time.sleep(chance.choice([0.5, 3]))
            for host in victims:
                self.start(host)
            recorder.repaired(*label)

    def run(self):
        try:
            self.build()
            self.rage()
            lanes = [lane for its in self.lanes.values() for lane in its]
            wait_until(lambda: all(lane.process.poll() is not None for lane in lanes), "the last jobs to end")
            assert not any(lane.process.returncode for lane in lanes), [lane.stderr for lane in lanes]
        finally:
            self.jobs.end_all()
            self.network.close()
            kept = check_series.report(self.gathered, 0, 4, self.options.least)
        return kept


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--machines", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=360)
    parser.add_argument("--lanes", default=",".join(LANES))
    parser.add_argument("--mbit-s", type=int, default=100, help="of each link, each way, while it is capped")
    parser.add_argument("--capped-share", type=float, default=0.25, help="of the time, at the end")
    parser.add_argument("--series", default="", help="more options for series.py")
    parser.add_argument("--bucket", action="store_true", help="for the ledger and the catalogs of the lane bulk")
    parser.add_argument("--keep", action="store_true", help="the record, even if every promise was kept")
    options = parser.parse_args()
    options.least = check_series.LEAST if options.seconds >= parser.get_default("seconds") else {}
    if reason := why_unavailable():
        sys.exit(f"The audit {reason}")
    folder = Path(tempfile.mkdtemp(prefix="blockwork-series-"))
    print(folder, flush=True)
    if not LocalSeries(folder, options).run():
        sys.exit(1)
    if not options.keep:
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
