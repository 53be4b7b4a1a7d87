"""A batch script that Slurm queues again goes on with nobody attending. A variable is all that tells a requeue."""

import sys
from pathlib import Path

import pytest
from harness import BLOCKWORK
from test_slurm import slurm, wrap  # noqa: F401

OWN_JOB = BLOCKWORK.parent / "setting_job"
AGAIN = "export SLURM_RESTART_COUNT=1;"


def last_answer(slurm, *script):  # noqa: F811
    batch = wrap(slurm, "set -e; touch go; echo 1 1 1 1 0 5 >settings;", *script)
    assert batch.wait() == "COMPLETED", batch.output("err")
    return batch.output("out").splitlines()[-1]


def test_the_word_in_its_environment_does_not_count_again(slurm):  # noqa: F811
    call = f"BLOCKWORK_UNCHANGED=1 blockwork slurm --dir job --json -- {OWN_JOB}"
    assert '"2 6 "' in last_answer(slurm, f"{call}; echo 2 2 2 2 0 6 >settings; {AGAIN} {call}")


def test_a_resume_starts_again_beside_the_directory_of_another_call(slurm):  # noqa: F811
    resume = "blockwork resume --unchanged --json blockwork-$SLURM_JOB_ID"
    assert '"1 5 "' in last_answer(slurm, f"blockwork slurm -- {OWN_JOB}; blockwork slurm -- blockwork drill;",
                                   f"{resume}; {AGAIN} {resume}")


def test_a_finished_call_passes_although_the_nodes_disks_were_wiped(slurm):  # noqa: F811
    call = "blockwork slurm --store $PWD/local --json -- blockwork drill"
    assert "answer" in last_answer(slurm, f"{call}; rm -r local; {AGAIN} {call}")


def test_an_unfinished_call_starts_again_if_an_earlier_one_has_replaced_its_input(slurm):  # noqa: F811
    call = "blockwork slurm --json -- blockwork census sea.nc -o eddies.csv"
    assert "eddies" in last_answer(slurm, f"blockwork synth 2,1,64,64 -o sea.nc; {call} >/dev/full || true;",
                                   f"{AGAIN} blockwork synth 3,1,64,64 -o sea.nc; {call}")


def test_other_nodes_go_on_from_a_result_in_the_shared_directory(slurm):  # noqa: F811
    first = slurm.submit("--nodes 2 --nodelist n0,n1 --wrap", Path(
        f"blockwork slurm --store {slurm.dir}/local -- blockwork drill >/dev/full"))
    assert first.wait() == "FAILED"
    other = slurm.submit("--nodes 1 --nodelist n2 --wrap", Path(f"blockwork resume {first.dir}"))
    assert other.wait() == "COMPLETED", other.output("err")


@pytest.mark.parametrize("first", ["a.nc --append", "a.nc"])
def test_two_finished_appends_pass(slurm, first):  # noqa: F811
    calls = [f"blockwork slurm --json -- blockwork census {one} -o all.csv --exist-ok;"
             for one in (first, "?.nc --append")]
    assert "eddies" in last_answer(slurm, "blockwork synth 4,1,64,64 --snapshots 0:2 -o a.nc;",
                                   "blockwork synth 4,1,64,64 --snapshots 2:4 -o b.nc;", *calls, AGAIN, *calls)


@pytest.mark.long
@pytest.mark.parametrize("last, word", [("first.nc", "--exist-ok"), ("last.nc", "")], ids=["to one path", "to two"])
def test_tracks_after_each_append_end_as_they_did(slurm, last, word):  # noqa: F811
    """Only the last tracks are kept in the first case. In the second, the requeued script stops at its first append."""
    calls = [f"blockwork slurm -- blockwork census {files} --append {word} -o all.csv &&"
             f"blockwork slurm -- blockwork tracks all.csv -o {output} &&"
             for files, output in (("a.nc", "first.nc"), ("?.nc", last))]
    (slurm.dir / "length.py").write_text("import netCDF4; print(netCDF4.Dataset('first.nc').dimensions['obs'].size)")
    turn = [*calls, "status=0 || status=$?;", f"{sys.executable} length.py >>lengths;"]
    assert last_answer(slurm, "blockwork synth 4,1,128,256 --snapshots 0:2 -o a.nc;",
                       "blockwork synth 4,1,128,256 --snapshots 2:4 -o b.nc;", *turn, AGAIN, *turn,
                       "echo $status $(uniq lengths | wc -l)") == ("0 1" if word else "2 1")
