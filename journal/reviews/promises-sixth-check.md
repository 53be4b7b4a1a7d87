# The promises, checked a sixth time

2027-01-06

A reviewer who wrote none of the code repeated [the fifth check](promises-fifth-check.md), with [the audit](audit-on-separate-machines.md#how-it-works) and further loads, on two commits:

    41f703848f1a6828dfcabeea34152d069a32a135
    d0f62a2ab073ed84b9255bef13c7d413d96ed421

**No job under faults gave a wrong answer or lost a commit. But four new bugs showed, and one large job did not end in time.**
The host had 32 cores and a load of up to 185. Later commits were not checked, but for the scripts of A to D. Nor was the installing.

## What ran

| what | at 41f70384, from seed 520000 | at d0f62a2a, from seed 530000 |
| --- | --- | --- |
| `promises.sh --first all` | 114 faults in 52 trials; passes | 113 in 51; **fails** in 1, by E |
| `promises.sh`, random trials | 481 in 31; **fails** in 1, by B | 265 in 18; passes |
| the same, with many short jobs to a script | 630 in 27; **fails** in 1 by B, and in 2 by [a known bug](../bugs/a-restarted-writer-takes-its-own-file-for-anothers.md) | |
| further loads under those faults | 1,637 in 109; **fails** in 2 by A, in 11 by C, and in 1 by [a flaw of the recorder](changed-tests.md#faults-on-the-processes-of-a-scripts-census-2027-01-06) | 239 in 16, with no output in a bucket; passes |
| the campaign of the first search | 443 in 34; fails in 13, only for two documented endings that its checker does not know | 273 faults in 34 jobs, knowing those; passes |
| the audit: `trials.py`, `local_series.py`, the timed limits | 178 in 10 jobs, and 140 in 189; all pass | 181 in 10, and 126 in 138; all pass |
| `named_tests.py` | 160 of 161 pass; [one needed a short path](../bugs/a-test-of-a-full-ledger-fails-under-a-long-path.md). 43 fail as expected | 161 pass, and 35 fail as expected |
| the 211 reproducers of the first bugs | 204 gave 0, and one showed D | 205 gave 0 |

The further loads were the census of four real sets of files, with labels; a script of seven calls that read each other's outputs; and a stencil with ghosts, a quiet loop and sums of floats.
Every result and output had to have the bits of an undisturbed run, and the stencil's those of NumPy. The same six reproducers as before gave no verdict.
At d0f62a2a the scene `memory` got no sample of a short job, and so no verdict. It was run again, and passed.

## What showed

| | what happened | promises | its script at 87fc36ed |
| --- | --- | --- | --- |
| A | [A writer that stalls just after it has renamed a census's catalog fails its script](../bugs/a-stalled-writer-of-a-census-fails-its-script.md) | 71 | passes |
| B | [A machine that returns after a script's last job calls the output on another's disk gone](../bugs/a-returning-machine-calls-the-last-output-gone.md) | 55, 71 | passes |
| C | [A call's NetCDF output in a bucket cannot be the next call's input](../bugs/a-netcdf-result-in-a-bucket-cannot-feed-the-next-call.md) | 55, 61, 71 | passes, as does its load through 40 faults |
| D | [A callback's child swallows an early SIGTERM](../bugs/a-child-swallows-an-early-sigterm.md), and the job hangs | 53 | passes |

**E is unexplained** (the scene `reserved_machines`, seed 530004). After the death of its coordinator, a job of 210 local machines reached round 15, went back to its commit of round 12, and had not ended
150 s after it was let go. The load was at its highest, and the scene keeps no logs. At a load of about 100, the same job ended within 5 s, 7 times of 7.

## Verdicts

They are for d0f62a2a. "Kept" means that a run put the promise to the test, often in one form only, and saw no breach.

| verdict | promises |
| --- | --- |
| **broken** by the 29 bugs that were open, and some by B to E too (24) | 6, 10, 27, 29, 35, 39, 45, 51, 53, 55, 60, 61, 62, 66, 71, 78, 79, 81, 88, 89, 91, 92, 96, 121 |
| **broken** by E alone, as the checker counts it: no answer came, but no wrong one (2) | 1, 8 |
| kept (107) | all others |
| not checked (1) | 134 |
