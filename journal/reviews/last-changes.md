# A second reading of the last changes

2027-01-08

A model that had written none of the code read the changes from bad99fff to cde7afce, checked the tests that they changed, and judged the old reproducers that no longer pass.
It found no wrong answer, lost data, crash or hang. It missed three faults that others found in the same hour: an append that woke late could cut a later one back (d57458c8), a repeated append returned too much (1e156946),
and a pool was sent a rule's links as a table (c6ec5e7c). So this reading is weak evidence on races between jobs. It did not read the benchmarks, or the launcher's changes for stripes.

## What was tried
| change | trial | result |
| --- | --- | --- |
| Printing of CSV | One C++ job was built against 0.1.0 and against this version. Its 738,814 rows had random bits, ties, subnormals, NaNs, floats, and square roots that sometimes broke their rule. | The files have the same bytes. |
| BLAKE3 | It was built for ARM, with Clang, and with the address and undefined-behavior sanitizers. It also ran on five emulated x86 processors, from plain SSE2 to Haswell. | Each gave the reference's values for seven sizes. |
| Seals | Catalogs, labels and maps of 0.1.0 and of bad99fff were replaced by a new job: in place, after being copied, and in a bucket. | All 21 cases passed. Seals use only `sha256_of`. |
| `origin` | Outputs of bad99fff, which have none, were appended to twice, in four formats. | They equal a run over the whole record. |
| Late files | Forty random records had files with other chunks and filters, and half had a packing for each file. Each was read from a folder and from a bucket. | All 80 catalogs equal that of one joined file with the same blocks. Two runs started again. |
| `job.json` | Real directories of 0.1.0 and bad99fff were given to `resume` and `status`, and a store of 0.1.0 to `node` as well. | Each was refused as an earlier version's, and no byte changed. |
| Links as rules, strips, forgotten rounds, compiled links, errands, the refusal of a partial fold | These were only read, beside their own tests. No real grid was tried against that refusal. | Nothing was found. |

## The tests that changed
| test | verdict |
| --- | --- |
| The simulator's ticks, and two rewritten planted bugs | As strict. All 128 planted bugs are still caught. |
| The checker of lineages | Stricter. A lineage that no longer counts as coming from a copy must pass one of the other branches. |
| `test_sweeps.py`, a job of an earlier version | It had traded the layout from before 0.1.0 for that of 0.1.0. **It now tries both.** The test under Slurm has only the later one, and those of `node` keep the earlier. |
| `test_compute_append.py::test_in_a_bucket` | It would have passed if a repeated append had cut the record back, since the next append restored it. **It now ends with that repetition, and reads the record.** |
| `test_chunks_that_outlast_a_window_go_through_the_disk_and_are_inflated_once` | **Looser on two machines, and left so.** The dealer does not promise the old bound, though 25 runs of 25 met it here. The case of one machine still shows a chunk that is inflated twice, and `Sliding.MachinesTakeWholeChunks` checks the dealing. |
| `test_a_dead_writers_request_to_complete_an_upload_comes_too_late` | **Looser in one point, and left so.** The late request may succeed for a CSV's range whose part was sent twice, [which is the server's doing](../parts-by-errand.md#wrong-guesses). The output must still be absent, but that range then stays in the bucket. |
| `test_the_rows_pass_through_no_replica_and_the_writer_needs_only_one_end` | As strict about the writer, which is now denied the early pieces. Nothing bounds what all machines download together any more, since by design they fetch the whole file. |
| `UnnumberedRows.OfACsvAreJoinedByErrands`, `FileInBucket` | As strict for the new design. The first counts the errands, and the second compares the bytes with and without them. |
| `test_a_store_whose_etags_are_no_hashes_gets_the_right_rows` | As strict, but it alters only the ETags of pieces, which errands do not use. It never covered a store whose parts have such ETags. |
| `PackedLines`, `DirectFile`, `ProbeSocket`, the stripes' late writer, the audit's scenes | As strict, or stricter. |

## The reproducers
Of 211 reproducers of earlier bugs, 178 pass as they are, and 21 more once they give `--unchanged`. None of the other 12 shows that a bug has come back.

| reproducer | why it fails | an adapted copy |
| --- | --- | --- |
| A resume mixes two seeds; two values captured in C++; what a callback looks up | Without `--unchanged` all three are refused. With it they mix, but that word is then false. | None is needed. |
| A requeue repeats `--from-start` | Its job is not closed, so a requeue starts it again, as documented. | Right with `self_contained()`. |
| Changed input that is open for writing | Its Zarr case is refused at the start, as documented. Its control meets the lesser find below. | With an older file, the control resumes, and the changed map is refused. |
| `u` and `v` of different regions | Its control now needs `--x` and `--y`. | Right. |
| A stalled writer damages a later store | The later job is refused, since the store is unsettled. | The woken writer leaves the published store intact. |
| A failed job destroys the earlier store | Blind, since chunks now take two kinds of name by turns. | Right. |
| A coordinator cannot write the ledger | Blind, since the ledger is opened through a held folder. | Right. |
| A death after a census hangs the script | Blind, since its sign of the reading machine no longer singles one out. | Right. |
| The half with every replica stays paused | Blind, since it searched the stores for rows as text. | Right. |
| A pause for output is never ended | Blind in the same way. | The table was right, but **the pause never came**: the others read the absent machines' stores in the shared folder. `Progress.AMachineThatReachesTheOutputsHoldersEndsThePause` covers it. |

## A lesser find
A writable memory map counts in the fingerprint by its cells if its file changed at most a second before the script began, and otherwise by its stamp. So a script that starts just after another program has written that file
cannot be resumed, even with `--unchanged`. The refusal keeps the saved work, but does not name this cause. Opening the map with `mode="r"` avoids it. The fault is older than these changes.
