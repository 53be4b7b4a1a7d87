"""A script whose machine has left a job ends with status 0, and does not run on."""

import signal

from harness import blockwork, send_signal, wait_until
from scripts import start_nodes, wait_until_reached, write

CARRIES_ON = """
try:
    {}
except BaseException as error:
    print("caught", repr(error))
print("the end")
"""


def test_a_script_does_not_run_on_past_a_job_that_it_left(jobs):
    write(jobs, CARRIES_ON.format('ones("first.nc"); held("hold"); ones("last.nc")'))
    leaver, other = start_nodes(jobs)
    wait_until_reached(jobs, leaver)
    leaver.process.terminate()
    assert (leaver.wait(), leaver.stdout) == (0, "") and "has left the job" in leaver.stderr
    (jobs.folder / "hold").unlink()
    assert (other.wait(), other.stdout) == (0, "the end\n") and (jobs.folder / "last.nc").exists()


def test_nor_past_a_census(jobs):
    """The other machine's worker is stopped, so that the census cannot end meanwhile."""
    assert blockwork("synth 1000,1,32,32 -o", jobs.folder / "ocean.nc").returncode == 0
    write(jobs, CARRIES_ON.format(
        'bw.census("ocean.nc", output="c.csv", blocks=(1000, 1, 1, 1), window=1, failure_timeout=60, grace=8)'))
    leaver, other = start_nodes(jobs)
    (workers,) = [one["pids"][1:] for one in leaver.wait_for_commit()["machines"] if one["name"] == "b"]
    send_signal(workers, signal.SIGSTOP)
    leaver.process.terminate()
    assert (leaver.wait(), leaver.stdout) == (0, "") and "has left the job" in leaver.stderr
    send_signal(workers, signal.SIGCONT)
    assert (other.wait(), other.stdout) == (0, "the end\n")


def test_holders_that_get_notice_while_they_publish_finish_that(jobs):
    write(jobs, """
def finish(result):
    pathlib.Path("hold-reached").touch()
    while os.path.exists("hold"):
        time.sleep(0.02)
    print("given", flush=True)

job = bw.Job(cells=4, blocks=4)
job.load(lambda: [0], rereadable=True)
job.merge(lambda state: 1, max)
job.run(finish)
""")
    nodes = start_nodes(jobs)
    wait_until_reached(jobs, nodes[0])
    wait_until(lambda: all(any(one["event"] == "ended" for one in node.events()) for node in nodes), "the end")
    for node in nodes:
        node.process.terminate()
    (jobs.folder / "hold").unlink()
    assert 0 in [node.wait() for node in nodes], [node.stderr for node in nodes]
    assert "".join(node.stdout for node in nodes) == "given\n"
