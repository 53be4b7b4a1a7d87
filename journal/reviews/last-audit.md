# The audit of 8a484968

2027-01-08

This is an independent check of commit 8a48496800317e9644afe573635944551f8d3975 against [all 163 promises](../../docs/promise-list.md). Its verdicts are model-labelled.
The model wrote none of the product, except the fix of A below. All machines were processes on 12 cores of one host, whose load was 60 to 120.

**On that commit no job under faults gave a wrong answer or lost data.** A first pass, on earlier commits, found one loss of data, which was fixed before it.

## What ran on that commit

Each run was made once, with new seeds. Version 0.1.0 gave the bytes with which the CSV of a long or large census was compared.

| what | first seed | trials | faults | outcome |
| --- | --- | --- | --- | --- |
| `promises.sh --first all` | 620000 | 61 | 188 | passes |
| the new scenes, several times each | 621000 | 38 | 425 | **one verdict against promise 39**; see B |
| random trials of all workloads, on 3 to 40 machines | 622000 | 76 | 665 | passes |
| jobs that slide, and long censuses | 623000 | 42 | 500 | passes |
| long censuses with late files of other chunks | 624000 | 8 | 84 | passes |
| notices, bursts, and the loss of every machine or of all power | 625000 | 26 | 130 | passes |
| the scene of B, once it was corrected; its first seed is the one that failed | 621000 | 9 | 9 | passes |
| `fleets.sh` | | 41 | | passes |
| `pool.sh` | 620000 | 231 calls | 53 | passes |
| `launches.sh`, without and with `--slides` | 620000, 620100 | 24 | 106 kills, 34 pauses, 46 edits | passes |
| `tests/audit/trials.py` | 620000 | 8 | 160 | passes |
| `tests/audit/local_series.py` | 620000 | 219 jobs | 135 | passes |
| `named_tests.py` | | 261 cases | | all pass, and the 27 cases of known issues fail as expected |
| the unit tests `TableReading`, for promise 146 | | 12 | | pass |

The seven runs of `promises.sh` come to 260 trials and 2,001 faults. They had these among them:

| subject | what happened |
| --- | --- |
| stalled and duplicated windows | The jobs logged 1,726 duplicates. |
| late writers | 105 random faults struck a writer, and 84 requests were sent on to a bucket late. |
| errands | 40 faults came while another machine's part was on its way. That machine or the writer was killed or paused, or the part was kept back until this job or a later one had published. |
| notices | Several machines got notice 21 times, of which 7 were cut short. |
| the loss of every machine | There were 11 turnovers, 3 with notice and 5 in an outage of the lasting place. |
| appends | 22 trials interrupted seven or eight appends each. In each, one woke late, one raced another, and one raced a resume. |
| writes that were not synced | One disk forgot them 47 times, and all disks 286 times. Most of the latter came just after a job had exited with 0. |
| drafts and seals | A CSV's draft was damaged 28 times, in seven ways. One bit of Parquet in a bucket was flipped 32 times. |
| others | 11 machines came late and were given work, 11 forkers were killed or stopped, and 34 machines were partitioned 13 times. |

The checker rejected every doctored record that it was given. Those were 217 of its 234 kinds, with all 22 new ones, and the pool's 9.
Fourteen of the rest are about installing. No record suited the other three: a pause that names a sound block, a resumed script with another result, and machines that all leave before their lasting copy is made.

## The verdicts

| verdict | promises |
| --- | --- |
| broken by [an open bug](../bugs/README.md), and by none of these campaigns (11) | 6, 28, 29, 34, 45, 51, 55, 60, 93, 96, 148 |
| broken by what this audit found (2) | 56 by C, and 71 by D |
| not checked (2) | 134, on installing, and 145, on other programs' readers of tracks |
| kept (148) | all others |

Promises 137, 139 to 144, 146, 147, 149, 154, 161 and 163 were tried only by tests that their authors wrote. So was the compressed cache of 160.
No scene times the eviction of a hung machine after 4 s, or aims at idle nodes or at links as rules. The campaigns only run through that code.
The bucket's server never lost power, and no network file system was used.

## What was found

**A. [An append that woke late cut a later one back](../bugs/a-late-append-cuts-a-later-one-back.md).** That lost three days of a catalog which a job had confirmed. It is fixed.

**B. The larger side of a partition paused, and the scene was wrong.** With seed 621000, 18 of 34 machines took the role, and paused until the partition healed. The answer was right.
The scene means to leave the larger side a replica of everything, but it looked only for blocks. A job's merged values may be saved in a shard of their own.
The scene now marks those too, and its rule is unchanged. With the same seed it then found them on m0 and m22, which had both been on the smaller side. So the pause was right.

**C. That pause named the wrong holders.** It named all blocks, and 32 machines, many of them alive. It left out m22, one of the two that could have ended it. This is open.

**D. A reader of headers that is killed makes a sound file count as damaged.** With seed 614001 a SIGKILL that was meant for a worker came as a machine started.
That machine said that reading a header had crashed, and exited with 2. The others gave the right answer. This is open.

**E. The checker again reported promise 39 for a survivor whose two peers were dead**, with seed 610000. [An earlier check](fleets.md#what-is-left) met that too. The checker was left as it is.

## The first pass

It ran on four cores, on commits of the hour before, while the new scenes were being written.

| what | first seed | trials | faults | outcome |
| --- | --- | --- | --- | --- |
| random trials, stopped early to build the fix of A | 610000 | 15 | 174 | E |
| the new scenes | 611000 | 8 | 60 | An append was refused because its store was unsettled, as [the guide](../../docs/output.md#in-an-object-store) says. The scene now follows the guide. A ninth trial had a mistake, and could not be made. |
| the new scenes | 612000 | 12 | 164 | **A** |
| the same, after the fix | 613000 | 3 | 45 | passes |
| late files of other chunks | 614000 | 2 | 15 | D |
| `--first all` | 615000 | 61 | 186 | One verdict against promise 119. Its scene was older than the lasting copy, and took the sweeping of that copy for a deletion from the ledger. It now leaves those objects out. |
| appends | 616000 | 20 | 312 | passes |
| `fleets.sh -k append` | | 12 | | passes |
| `pool.sh` | 617 | 103 calls | 29 | passes |
| `launches.sh --slides` | 6180 | 6 | | passes |
| `tests/audit/trials.py`, stopped by a time limit | 6190 | 6 of 8 | 120 | no breach in those six |

At first no fault met one of Parquet's errands, since the catalog's pieces were small, and the scene passed all the same. Each fault's name now says whether it met one, and the pieces are larger.

## The recheck of a4928e17

Everything above is about 8a484968 or earlier. Another model, which wrote none of the code, then checked a4928e176c54a27522fc931c9deae58e8ae6d6fc.
By `git diff`, the product differs only in one condition of `python/blockwork/_plans/_job.py`, so the compiled parts were not rebuilt. Each run was made once, on eight cores of a busy host.

| what | first seed | trials | faults | outcome |
| --- | --- | --- | --- | --- |
| `promises.sh` for 240 s, on 3 to 8 machines | 630000 | 16 | 249 | passes: 63 promises kept, and 100 not checked |
| of those, the library's seven Python calls on nodes | | 8 | 157 | passes |
| `pool.sh` for 150 s | 630000 | 225 calls | 41 | passes, and rejects its 9 doctored records |
| the tests of both fixes, and of a census on nodes | | 4 | | pass |
| the test of a4928e17, with the older `_job.py` | | 1 | | fails, as it should |
| appends stopped by `DRAFT_STOP_AT_NAME` or `DRAFT_STOP_AT_SYNC` | | 4 | 4 | **three lose a confirmed output**; see F and G |

### The second reading

| change | verdict |
| --- | --- |
| a4928e17 | Right. A node, which may exit inside `run`, no longer imports on a thread. The one with the result now imports after the job; that time was not measured. |
| d57458c8, the fix of A | Right for two appends with different notes: each marks, withdraws and then checks, so one loses its draft or sees the other's output. By the code both may lose their drafts, which costs only time. It does not cover F or G. |
| `a_large_partition` | Right, and as strict. Its rule, sizes and limits are unchanged, and it now asserts that it found all 25 sets of holders. Its job gains one merge, which carries the mark. |
| `jobs_share_a_ledger` | Right, and as strict for the record and the registers. It leaves out only `lasting-` folders, whose removal [the guide](../../docs/cloud.md) states. |
| the assertion in `named_tests.py` | **Less strict.** Some bugs do break no promise, but a page's kind now decides that unread. It excused 13 open pages. An explicit empty entry in `BROKEN_BY` for each would keep the check. |

By their pages, three of those 13 go against a promise that is called kept above:
[a big-endian filter](../bugs/a-big-endian-filter-is-called-an-unknown-codec.md) against 127, [a repeated append](../bugs/a-node-repeats-the-last-append.md) against 135, and arguably [a forbidden key](../bugs/a-forbidden-key-is-noticed-only-at-the-end.md) against 125.
The verdicts above also do not count the bugs that [the 200,000 seeds](last-seeds.md) found.

**F. An append that wakes late still cuts back a census that ran without `--append`.** A CSV had 5 days, and an append to 7 was stopped just before its rename. A plain census of 10 days wrote 324 rows, and exited with 0.
The append woke, left 222 rows, and exited with 0 too. Only a writer with a condition withdraws its rivals' drafts. Stopped before its last check, the append rightly failed. This breaks promise 10, and is open.

**G. Two appends of the same times with other values both succeed.** One `compute(append_dim="time")` of ones to a NetCDF file was stopped. Another appended twos at the same times, and returned. The first woke, replaced them with ones, and returned too.
That also happened when it was stopped before its last check, so it needs no narrow gap. The note of `succession_of` covers the earlier stamp and the times, but not the values, so each takes the other's output for its own.
[The guide](../../docs/compute.md) says that one of the two fails. This breaks promise 10, and is open.
