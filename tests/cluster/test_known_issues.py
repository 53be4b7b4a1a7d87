"""The lesser open bugs of machines and stores. Each test asserts what is right, and is expected to fail.

Once a bug is fixed, its test loses the mark and moves to the file of its subject.
"""

import re

import pytest
from fleets import Fleets
from harness import wait_until
from loads import Census
from outputs import Writing
from request_hook import hooked, refusal
from test_output import givers_of

known_issue = pytest.mark.known_issue


@known_issue("a-fleet-refuses-a-job-that-began-on-one-machine")
def test_several_machines_go_on_with_a_job_that_began_on_one(jobs):
    fleets = Fleets(jobs, Census(jobs.folder)).start(1)
    fleets.advance_until(lambda status: status.get("lasting_round"))
    fleets.vanish()
    fleets.start(2).finish()


@known_issue("a-forbidden-key-is-noticed-only-at-the-end")
def test_an_output_whose_own_key_is_forbidden_is_refused_before_the_job_starts(jobs, s3, monkeypatch):
    def forbid(request):
        is_forbidden = request.method in ("PUT", "POST") and request.target.partition("?")[0] == "/bucket/eddies.csv"
        return refusal(403, "AccessDenied") if is_forbidden else request.send()

    with hooked(s3, monkeypatch, forbid):
        job = jobs.start("census --synthetic 2,1,64,96 --processes 1 -o s3://bucket/eddies.csv")
        assert job.wait() == 2, job.stderr


@known_issue("a-lone-holder-does-not-say-that-the-output-exists")
def test_a_holder_that_returns_alone_says_where_the_output_is(cluster, monkeypatch):
    monkeypatch.setenv("BLOCKWORK_STRIPE_ALL", "1")
    (writer,) = givers_of(cluster.build(Writing(field="-"), 6).start())
    others = [machine for machine in cluster if machine is not writer]
    names = re.search(r"the same command on (.*) writes", "".join(one.node.stderr for one in others))[1]
    holder = next(machine for machine in others if machine.name in names)
    holder.resume()
    wait_until(lambda: holder.has_ended() or "must come from" in holder.node.stderr, "the holder to end or to wait")
    assert f"the output is written on {writer.name}" in holder.node.stderr, holder.node.stderr
