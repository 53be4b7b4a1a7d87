"""What a silent death adds to a short census on eight local machines (journal/failure-detection.md)."""
import filecmp
import functools
import statistics

from eddies import STANDARD, ocean
from harness import SCRATCH, alternate, expect, row, run_job, stop_machine

ALLOWED_SECONDS = 0.5


def short_death():
    calm_catalog, catalog = SCRATCH / "calm.csv", SCRATCH / "disturbed.csv"

    def run(meanwhile=None):
        seconds, outcome = run_job(["census", ocean(STANDARD), "-o", catalog if meanwhile else calm_catalog,
                                    *"--smooth 8 --blocks 16,1,8,8 --machines 8 --processes 2".split()], meanwhile)
        expect(outcome["recoveries"] == bool(meanwhile), f"{outcome['recoveries']} recoveries")
        expect(not meanwhile or filecmp.cmp(catalog, calm_catalog, shallow=False), "a death changed the catalog")
        return seconds

    usual = statistics.median(run() for _ in range(3))
    cases = [(machine, share) for machine in [5, 0] for share in [0.25, 0.5]]
    calm, *runs = alternate(run, *(functools.partial(run, stop_machine(machine, share * usual))
                                   for machine, share in cases))
    row("census of 4.3 GB, 8 machines of 2 workers", calm)
    for (machine, share), figures in zip(cases, runs):
        added = figures.worst - calm.median
        row(f"{'the coordinator' if machine == 0 else 'a machine'} hangs at {share:.0%}",
            f"{figures}: adds {added:.2f} at worst", f"{ALLOWED_SECONDS} s", added <= ALLOWED_SECONDS)
