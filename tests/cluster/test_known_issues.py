"""The lesser open bugs of machines and stores. Each test asserts what is right, and is expected to fail.

Once a bug is fixed, its test loses the mark and moves to the file of its subject.
"""


import pytest
from fleets import Fleets
from loads import Census

known_issue = pytest.mark.known_issue


@known_issue("a-fleet-refuses-a-job-that-began-on-one-machine")
def test_several_machines_go_on_with_a_job_that_began_on_one(jobs):
    fleets = Fleets(jobs, Census(jobs.folder)).start(1)
    fleets.advance_until(lambda status: status.get("lasting_round"))
    fleets.vanish()
    fleets.start(2).finish()
