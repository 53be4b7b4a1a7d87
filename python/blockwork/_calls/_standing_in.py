"""A call that finds its work done still takes its place among the script's jobs."""

from collections.abc import Mapping
from typing import Any

from .._fingerprint._arguments import present_call
from .._fingerprint._digest import digest_of
from .._launching import _node, _options
from .._plans._job import Job
from .. import _engine


def name_call(job: Job) -> None:
    """For a job whose place a later run of the same call may take with `stand_in`."""
    if _engine.takes_turns():
        job._plan.name_call(digest_of(present_call().describe()))


def stand_in(record: bytes, options: Mapping[str, Any]) -> None:
    """A resume finds its jobs by their places, and on separate machines only a job chooses the one that goes on."""
    if _node.shared_name() and not _engine.takes_turns():  # Such a node has only one job to give.
        return
    job = Job(blocks=1)
    job.self_contained()
    job.add_to_fingerprint(digest := digest_of(present_call().describe()))
    job._plan.name_call(digest)
    job.load(lambda: None, rereadable=True)
    job._useful_processes = 1
    job._plan.stand_in(record)
    job._run_here(_options.run_options(options), None)  # On one host this launches nothing.
