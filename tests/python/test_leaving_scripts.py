"""A script whose machine has left a job ends with status 0, and does not run on."""

import pytest
from harness import blockwork, wait_until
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
    assert blockwork("synth 200,1,64,64 -o", jobs.folder / "ocean.nc").returncode == 0
    write(jobs, CARRIES_ON.format('bw.census("ocean.nc", output="c.csv", blocks=(200, 1, 2, 2), window=1)'))
    leaver, other = start_nodes(jobs)
    leaver.wait_for_round(1)
    leaver.process.terminate()
    assert [leaver.wait(), other.wait()] == [0, 0], leaver.stderr
    assert leaver.stdout + other.stdout == "the end\n"
    if "has left the job" not in leaver.stderr:
        pytest.skip("the census ended first")
    assert leaver.stdout == ""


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
    assert [node.wait() for node in nodes] == [0, 0], [node.stderr for node in nodes]
    assert "".join(node.stdout for node in nodes) == "given\n"
