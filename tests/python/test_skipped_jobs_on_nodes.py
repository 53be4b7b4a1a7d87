"""On separate machines too, a resume that skips one of several jobs with one fingerprint confuses none."""

import re
import shutil
import sys
from pathlib import Path

import pytest
from scripts import resume_nodes, start_nodes, stop_nodes, write
from test_slurm import slurm  # noqa: F401

# It runs the members that the file "left" names, and then fails unless the file "mended" exists.
ENSEMBLE = """
import contextlib, os, pathlib, sys, blockwork as bw

def run():
    job = bw.Job(blocks=2)
    if not os.path.exists("../nameless"):
        job.name(os.path.basename(os.getcwd()))
    job.load(lambda: int(pathlib.Path("namelist").read_text()), rereadable=True)
    read = job.merge(int, max)
    return job.run(processes=1).get(read)

def enter_each():
    for member in pathlib.Path("left").read_text():
        with contextlib.chdir(member):
            yield

answers = [run() for _ in enter_each()]
print(*answers) if os.path.exists("mended") else sys.exit(1)
"""


def make_ensemble(folder, left, is_named=True):
    if not is_named:
        (folder / "nameless").touch()
    (folder / "script.py").write_text(ENSEMBLE)
    (folder / "left").write_text(left)
    for member in "123":
        (folder / member).mkdir()
        (folder / member / "namelist").write_text(member)


def mend(folder, left):
    (folder / "left").write_text(left)
    (folder / "mended").touch()


def ended(nodes, status):
    assert [node.wait() for node in nodes] == [status] * 2, [node.stderr for node in nodes]
    return "".join(node.stderr if status else node.stdout for node in nodes)


def test_each_job_gets_its_own_result(jobs):
    make_ensemble(jobs.folder, "12")
    ended(start_nodes(jobs), 1)
    mend(jobs.folder, "23")
    (jobs.folder / "2/namelist").unlink()  # so that it cannot be computed again
    assert ended(resume_nodes(jobs, "--unchanged"), 0) == "2 3\n"


def test_a_job_in_the_place_of_another_is_refused(jobs):
    make_ensemble(jobs.folder, "1")
    ended(start_nodes(jobs), 1)
    mend(jobs.folder, "2")
    assert "in another directory" in ended(resume_nodes(jobs, "--unchanged", "--same-jobs"), 2)
    for name in "a", "b", "jobs", "ledger":
        shutil.rmtree(jobs.folder / name)
    (jobs.folder / "secret").unlink()
    assert ended(start_nodes(jobs), 0) == "2\n"


@pytest.mark.parametrize("shared", ["--ledger ledger", "--ledger ledger --jobs-dir jobs"])
def test_so_is_any_job_without_a_name(jobs, shared):
    make_ensemble(jobs.folder, "1", is_named=False)
    for node in start_nodes(jobs, shared):
        node.wait()
    mend(jobs.folder, "2")
    for words in [], ["--unchanged"], ["--same-jobs"]:
        assert re.search("--from-start.* --unchanged --same-jobs", ended(resume_nodes(jobs, *words), 2))
    assert ended(resume_nodes(jobs, "--from-start"), 0) == "2\n"


def test_a_job_that_had_failed_does_not_get_the_result_of_the_one_that_would_take_its_place(jobs):
    make_ensemble(jobs.folder, "12")
    (jobs.folder / "2/namelist").unlink()
    ended(start_nodes(jobs), 1)
    (jobs.folder / "left").write_text("13")
    ended(resume_nodes(jobs, "--unchanged"), 2)
    mend(jobs.folder, "12")
    (jobs.folder / "2/namelist").write_text("2")
    assert ended(resume_nodes(jobs, "--unchanged"), 0) == "1 2\n"


def test_new_machines_are_given_remedies_that_need_no_earlier_store(jobs):
    def again(*more):
        return [jobs.spawn([*node.process.args[:2], *more, *node.process.args[2:]], node.dir) for node in nodes]

    make_ensemble(jobs.folder, "1", is_named=False)
    ended(nodes := start_nodes(jobs), 1)
    mend(jobs.folder, "1")
    (jobs.folder / "1/namelist").unlink()  # so that it cannot be computed again
    for node in nodes:
        shutil.rmtree(node.dir)
    assert "blockwork resume" not in ended(again(), 2)
    assert "the same blockwork node --unchanged --same-jobs" in ended(again("--unchanged"), 2)
    assert ended(again("--unchanged", "--same-jobs"), 0) == "1\n"


def test_a_finished_append_is_not_taken_for_the_same_call_further_on(jobs):
    (jobs.folder / "script.py").write_text("""if True:
        import os, sys, blockwork as bw, xarray as xr
        sst = xr.DataArray([1., 2], {"time": [0, 1]}, name="sst")
        bw.compute(sst, "out.nc", append_dim="time", exist_ok=True)
        total = bw.reduce(sst, "sum", output="total.nc")
        bw.compute(sst, "out.nc", append_dim="time", exist_ok=True)
        print(float(total)) if os.path.exists("mended") else sys.exit(1)
    """)
    ended(start_nodes(jobs), 1)
    (jobs.folder / "mended").touch()
    assert ended(resume_nodes(jobs), 0) == "3.0\n" and not (jobs.folder / "jobs/job-4").exists()


def test_the_commit_of_a_job_without_a_name_is_used_only_on_the_word(jobs):
    write(jobs, "bw.Job.self_contained = lambda job: None\nprint(held('hold'))")
    nodes = start_nodes(jobs)
    nodes[0].wait_for_commit(3)
    stop_nodes(jobs, nodes)
    assert "--unchanged --same-jobs" in ended(resume_nodes(jobs, "--unchanged"), 2)
    assert ended(resume_nodes(jobs, "--unchanged", "--same-jobs"), 0) == "was held\n"


@pytest.mark.parametrize("is_named", [False, True])
def test_so_it_is_under_slurm(slurm, is_named):  # noqa: F811
    def run(command):
        return slurm.run("salloc -N2 sh -c", Path(f"blockwork {command} 2>&1; echo status $?"), check=False)

    make_ensemble(slurm.dir, "12", is_named)
    assert "status 1" in run(f"slurm --dir job -- {sys.executable} script.py")
    mend(slurm.dir, "23")
    resumed = run("resume job --unchanged")
    if not is_named:
        assert "status 2" in resumed and "--unchanged --same-jobs" in resumed, resumed
        resumed = run("resume job --from-start")
    assert {"2 3", "status 0"} <= set(resumed.splitlines()), resumed
