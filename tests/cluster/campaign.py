"""Runs many jobs under random faults, and checks each.

A seed fixes a job and its dice. Where a fault lands in the job is up to the host's timing.
"""

import argparse
import collections
import concurrent.futures as futures
import random
import shutil
import sys
import tempfile
import traceback
from pathlib import Path

from local_trial import LocalTrial
from harness import Jobs
from namespaces import why_unavailable
from random_trial import OutputTrial, RandomTrial

MAX_FAILURES = 10


def run_trial(kind, seed):
    """Its counts, and what went wrong if anything did. The folder of a failed one is kept."""
    jobs, counts = Jobs(Path(tempfile.mkdtemp(prefix=f"blockwork-faults-{seed}-"))), collections.Counter()
    try:
        kind(jobs, random.Random(seed), counts).run()
    except Exception:
        return counts, f"seed {seed} failed; see {jobs.folder}\n{traceback.format_exc()}"
    finally:
        jobs.end_all()
    shutil.rmtree(jobs.folder)
    return counts, None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", type=int, default=600, help="at least this many in all")
    parser.add_argument("--first", type=int, default=1, help="the first job's seed")
    parser.add_argument("--jobs", type=int, default=6, help="at the same time")
    parser.add_argument("--local", action="store_true", help="in place of separate machines")
    parser.add_argument("--output", action="store_true", help="on jobs that write tables and fields as they run")
    options = parser.parse_args()
    kind = LocalTrial if options.local else OutputTrial if options.output else RandomTrial
    if not options.local and (reason := why_unavailable()):
        sys.exit(f"The campaign {reason}")

    counts, running, seed, failures = collections.Counter(), set(), options.first, 0
    with futures.ProcessPoolExecutor(options.jobs) as pool:
        while running or counts['faults'] < options.faults and failures < MAX_FAILURES:
            while failures < MAX_FAILURES and len(running) < min(options.jobs, options.faults - counts['faults']):
                running.add(pool.submit(run_trial, kind, seed))
                seed += 1
            ended, running = futures.wait(running, return_when=futures.FIRST_COMPLETED)
            for its_counts, failure in (one.result() for one in ended):
                counts += its_counts
                failures += failure is not None
                print(failure or f"{counts['faults']} faults so far", file=sys.stderr, flush=True)
    for name, count in sorted(counts.items()):
        print(f"{count:6} {name}")
    print(f"seeds {options.first} to {seed - 1}: {counts['faults']} faults, {failures} jobs failed")
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    main()
