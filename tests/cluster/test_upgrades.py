"""What 66255f74 has left on a machine is refused by its version, and is left whole."""

import json
import os
import signal

from harness import BLOCKWORK, blockwork, children, wait_until

LEDGER = {"ca": "", "certificate": "", "dir": "/ledger", "endpoints": [], "key": "blockwork/39c0", "private_key": ""}
# It has just the fields that 66255f74 writes. Add none.
JOB = {
    "command": ["blockwork", "drill"], "cwd": "/", "executable": "blockwork", "fingerprint": {"high": 1, "low": 2},
    "first_node": None, "host": "ash", "layout": 1, "ledger": LEDGER, "machines": 1, "node_instances": [3],
    "node": {"began_on_several": False, "dir": "/ash", "is_slurms": False, "jobs_dir": "", "lasting_copy": "",
             "ledger": LEDGER, "machines": 1, "name": "ash", "peers": [], "private_parent": "", "processes": 0,
             "network": {"advertise": "ash", "first_port": 0, "last_port": 0, "listen": "ash", "node_port": 0},
             "secret": "/secret", "share_with": ""},
    "position": {"identity": {"high": 0, "low": 0}, "named_dir": "", "ordinal": 0, "program_dir": "", "serial": 0},
    "own_etcd": False, "processes": 1, "resources_by_request": {}, "start": 0}
# A record that has a sound checksum, and that cannot be decoded.
RECORD = bytes.fromhex(
    "b7774c646772310a0100000000000000ae559c0c6e93293e072cff4b163cb4156000000000000000020000000300000000000000599802"
    "364e1cf918041800000000000000a4707d3f01000000007172a6a6b094b33f7172a6a6b094b33f991fbacb3ec2b23f0000000000000000"
    "00000000000000000001000000000000c817a804000000000000")


def test_a_store_of_the_last_release_is_not_taken_for_a_damaged_one(jobs, start_node):
    (jobs.folder / "ash").mkdir(mode=0o700)
    (file := jobs.folder / "ash/job.json").write_text(json.dumps(JOB))
    node = start_node("ash", [BLOCKWORK, "drill"], machines=1)
    assert node.wait() == 2 and "earlier version" in node.stderr, node.stderr
    assert json.loads(file.read_text()) == JOB


def test_a_new_machine_leaves_no_job_in_its_store_if_the_ledger_is_of_another_version(jobs, start_node):
    (jobs.folder / "ledger").mkdir(mode=0o700)
    (jobs.folder / "ledger/record-00000001").write_bytes(RECORD)
    node = start_node("ash", [BLOCKWORK, "drill"], machines=1)
    assert node.wait() == 2 and "another version" in node.stderr, node.stderr
    assert not (jobs.folder / "ash/job.json").exists()


def test_a_pool_of_another_version_is_refused_until_it_has_stopped(jobs):
    def start():
        pool = jobs.spawn([BLOCKWORK, "pool", "--dir", dir, "--processes", "1"], dir)
        wait_until(lambda: "ready" in pool.stdout or pool.process.poll() is not None, lambda: pool.stderr)
        return pool

    dir = jobs.folder / "pool"
    first = start()
    (dir / "format").unlink(missing_ok=True)  # That release writes none.
    assert "another version" in start().stderr
    client = blockwork("drill --pool", dir)
    assert client.returncode == 2 and "another version" in client.stderr, client.stderr
    for machine in children(first.process.pid):
        os.kill(machine, signal.SIGKILL)
    assert first.wait() == 1 and "ready" in start().stdout
    blockwork("drill --pool", dir, check=True)
