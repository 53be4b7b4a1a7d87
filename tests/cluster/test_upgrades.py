"""What 66255f74 has left on a machine is refused by its version, and is left whole."""

import json

from harness import BLOCKWORK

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


def test_a_store_of_the_last_release_is_not_taken_for_a_damaged_one(jobs, start_node):
    (jobs.folder / "ash").mkdir(mode=0o700)
    (file := jobs.folder / "ash/job.json").write_text(json.dumps(JOB))
    node = start_node("ash", [BLOCKWORK, "drill"], machines=1)
    assert node.wait() == 2 and "earlier version" in node.stderr, node.stderr
    assert json.loads(file.read_text()) == JOB
