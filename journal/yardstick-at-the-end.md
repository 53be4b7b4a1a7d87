# The seven loads and the 3 TB, after the work on reading, rounds and the writer

2027-01-08

This page records measurements and not a decision. We wanted to know whether the latest changes had slowed anything on one host.
Each series had a fresh virtual machine of 32 AMD EPYC cores that ran nothing else. The two commits took turns, and all runs are given. Times are seconds from launch to exit.

## Seven loads
[The seven loads](after-the-watchers.md#seven-loads) ran beside the release. Every census went through a silent death, and every answer was right.

| load | 7dd1fa42 | 8a484968 | times as fast, by the medians | the same [at 62d58c67](lasting-copy.md#the-seven-loads-and-the-3-tb-afterwards) | medians of processor time |
| --- | --- | --- | --- | --- | --- |
| synthetic | 37.80, 37.36, 37.52 | 22.59, 21.21, 22.62 | 1.66 | 1.69 | 9.55 and 6.45 ns a cell |
| rows | 5.86, 5.56, 5.89 | 3.09, 3.07, 3.03 | 1.91 | 1.74 | 15.10 and 9.18 ns a cell |
| deflated | 3.64, 2.92, 3.14 | 1.95, 1.91, 1.84 | 1.64 | 1.56 | 37.01 and 23.29 ns a cell |
| zarr | 2.93, 2.77, 3.07 | 2.12, 2.04, 2.04 | 1.44 | 1.21 | 24.28 and 17.69 ns a cell |
| commits | 15.29, 15.67, 16.99 | 13.80, 13.23, 13.91 | 1.14 | 1.28 | 79.4 and 60.3 s |
| tiny | 4.72, 4.74, 5.45 | 5.18, 5.09, 5.13 | 0.92 | 1.02 | 69.2 and 76.5 s |
| trivial | 0.11, 0.10, 0.11 | 0.09, 0.08, 0.09 | 1.22 | 1.22 | 0.3 and 0.2 s |

Two loads may have become slower, and three runs cannot settle either.

- The tiny blocks took 8% longer than with the release, and 11% more processor time, by the medians. They lost two pairs of the three, but all their runs lie within the release's range.
- The commits gain less over the release than they did. Their runs lie within those of 62d58c67 on another host, 12.33 to 14.65 s, and their processor time is the same.

## The 3 TB
This is [the full size](after-the-watchers.md#the-full-size), on 8 local machines of which one freezes. All six runs had one recovery, and their catalogs had the known digest, `fdb36a60f52be31e`.

| commit | seconds | user seconds | seconds that the processors waited for their host's, with the catalog's check |
| --- | --- | --- | --- |
| bad99fff | 96.6, 85.4, 100.1 | 2,592, 2,293, 2,688 | 20, 1, 14 |
| 76ff5843 | 99.9, 96.4, 89.7 | 2,696, 2,620, 2,455 | 65, 21, 5 |

The medians, 96.6 and 96.4 s, show neither a gain nor a loss. The older commit's own runs differ by 17%, so a change of a few percent would not show.
Both are above the 77.0 and 86.4 s that earlier commits took on other hosts. Neither those commits nor the release ran here, so this series does not show whether the host is the whole cause.
