"""Promise 188: stores and a ledger that were backed up together can be restored together."""

import shutil

from harness import blockwork
from probe import Probe


def test_status_on_a_backup_does_not_make_it_newer_than_its_ledger(jobs, start_node):
    probe = Probe(jobs, 300).set("slow")
    backup, parts = jobs.folder / "backup", ["ash", "birch", "ledger"]

    def start():
        return [start_node(name, probe.command("--json --commit 2"), machines=2) for name in parts[:2]]

    def run_until(round):
        nodes = start()
        nodes[0].wait_for(lambda status: (status["committed_round"] or 0) >= round)
        for node in nodes:
            node.kill()
        return nodes[0].status()["committed_round"]

    saved = run_until(4)
    for part in parts:
        shutil.copytree(jobs.folder / part, backup / part)
    run_until(saved + 4)
    for part in parts[:2]:
        assert "committed_round" in blockwork("status --json", backup / part).stdout
    for part in parts:
        shutil.rmtree(jobs.folder / part)
        shutil.copytree(backup / part, jobs.folder / part)
    probe.clear("slow")
    assert {node.outcome().get("answer") for node in start()} == {None, probe.answer()}


def test_nor_does_status_on_a_backup_of_a_job_on_one_host(jobs, s3):
    job = Probe(jobs, 300).set("slow").start("--machines 2 --processes 1 --commit 2 --ledger s3://bucket/ledger")
    job.wait_for_commit()
    job.kill()
    saved, backup = job.status()["committed_round"], jobs.folder / "backup"
    shutil.copytree(job.dir, backup)
    (backup / "shown-record").unlink()
    resumed = jobs.resume(job)
    resumed.wait_for(lambda status: status["committed_round"] > saved)
    resumed.kill()
    assert "committed_round" in blockwork("status --json", backup).stdout
    assert not (backup / "shown-record").exists()
