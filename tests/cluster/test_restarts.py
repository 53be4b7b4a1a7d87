"""Promise 58: `blockwork restart` ends only the pause that it has seen."""

import shutil
import signal

from fleets import Fleets
from harness import BLOCKWORK, blockwork, send_signal, wait_until, words


def test_the_slower_of_two_restarts_does_not_drop_the_lasting_copy_too(jobs, drill):
    fleets = Fleets(jobs, drill)
    fleets.options += ["--on-loss", "wait"]
    copied = fleets.start(2).commit()
    place, = fleets.ledger.glob("lasting-*")
    fleets.nodes = fleets.stall()
    shutil.move(place, jobs.folder / "away")
    place.touch()  # so that the copy lags
    send_signal([pid for node in fleets.nodes for pid in node.processes()], signal.SIGCONT)
    fleets.commit(is_lasting=False)
    fleets.vanish()
    place.unlink()
    shutil.move(jobs.folder / "away", place)
    fleets.start(2).wait_for(lambda status: status["missing_blocks"])

    # It saves the record in which it has seen the pause, and is stopped there.
    store, calls = fleets.nodes[0].dir, jobs.folder / "calls"
    stop = words("strace -o", calls, "-e inject=rename,renameat,renameat2:signal=STOP:when=1")
    slower = jobs.spawn([*stop, BLOCKWORK, "restart", store], store)
    wait_until(lambda: calls.exists() and "stopped by SIGSTOP" in calls.read_text(), lambda: slower.stderr)
    assert "go back to its lasting copy" in blockwork("restart", store).stderr
    fleets.wait_for(lambda status: status["lineage"] == 1)
    send_signal(slower.processes(), signal.SIGCONT)
    assert slower.process.wait() == 0
    assert fleets.commit() > copied
    assert fleets.nodes[0].status()["lineage"] == 1
    fleets.finish()


def test_a_store_whose_job_file_is_damaged_loses_nothing_and_names_the_remedy(jobs, drill):
    fleets = Fleets(jobs, drill, node_options="--lasting-copy none").start(2)
    saved = fleets.commit(is_lasting=False)
    fleets.vanish(with_disks=False)
    for node in fleets.gone:
        (node.dir / "job.json").write_bytes(b"\xff" + (node.dir / "job.json").read_bytes()[1:])
    refused = blockwork("resume", fleets.gone[0].dir)
    fleets.nodes = [jobs.spawn(node.process.args, node.dir, cwd=fleets.home) for node in fleets.gone]
    fleets.finish()
    fleets.check_never_went_behind(saved)
    assert refused.returncode == 2 and "give that machine's `blockwork node` command again" in refused.stderr
