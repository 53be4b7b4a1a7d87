# An independent check of the faster writer and kernels

2027-01-08

The checker wrote none of this work: the [census's kernels](../census-reading-to-candidates.md), [labelling](../labelling-speed.md), [inflating](../inflating.md),
[hashing once](../hash-once.md) and [packed rows](../packed-rows.md). "The release" is 7dd1fa42. All ran on 8 cores of a host whose load was 40 to 50 on 32.

**It found no wrong answer and no lost data.** It found two faults on other processors, and both are mended.
Everything ran at 1797077f. The scenes and the random catalogs ran again with new seeds at 4f14ed81, after the mends, and the figures are for both runs together.

## What was mended
| fault | cause | how the mend was checked |
| --- | --- | --- |
| The library did not compile for ARM. | GCC cannot compile a struct of NEON vectors that has no initializer, and `overlaps.cpp` had one. | The 30 files with kernels compile for ARM. The tests of runs, overlaps, unshuffling and decimals pass there under QEMU. |
| The checksum of an output ended the process with SIGILL on a processor that has SSE4 but not PCLMULQDQ, which the level x86-64-v2 allows. The release did not use that checksum. | ISA-L picks its carry-less CRC-64 without testing for the instruction. We now call its plain version there. | The tests of checksums and kernels pass under `qemu-x86_64 -cpu Nehalem` and `qemu64`. Before, the first of them crashed as Nehalem. The suite itself does not run QEMU. |

## The promises, and what was recorded
The numbers are those of [the list](../../docs/promise-list.md).

| promise | what put it to the test | verdict |
| --- | --- | --- |
| 28, 77: what a commit covers is on two machines | 28 scenes that destroyed a machine with its store in mid-run, and both soaks | kept |
| 30: a damaged replica restores no wrong state | 59 scenes flipped bits in every pack of the writer's store, and 29 of them then killed it. The logs of 56 report damage | kept |
| 75: a file has its name only when it is whole | A reader fetched the CSV 9,249 times during the scenes. It saw the old catalog or the new one, and never the old after the new | kept |
| 76, 93: machines and faults change no row or cell | Each scene's catalog and labels were compared with the release's | kept |
| 78: another replica writes if the writer dies or pauses | 26 kills and 26 freezes of the writer, 12 of each just as the job was done; and 12 kills of everything | kept |
| 80: a damaged piece or draft is never published | 26 scenes flipped a bit in the staging area. In 16 a machine exited with 1 and another published. All 26 gave the right output | kept |
| 81: the staging area is removed | The folder after the scenes, and the soak for buckets | kept |
| 82, 125: an edited output is not replaced | 14 edits during a job gave status 1, and all edits before one gave 2. Every edit survived | kept |
| 84: a CSV keeps every digit | 16.6 million random cells, below | kept |
| 88: damaged input gives an error | 3,820 damaged chunks, below | kept where the format has a checksum, as [the guide](../../docs/datasets.md) says |
| the release's outputs open, are replaced, and are refused once edited | The scenes, and the edits below | kept |

**The scenes** were 195 censuses on four nodes with stores of their own, which wrote a catalog and labels as CSV, NetCDF or Zarr. Of these, 76 wrote to a bucket on loopback.
Each replaced earlier outputs, which the release had written in about two thirds of them. Afterwards a further job replaced the result, or was refused after an edit.
In 18 more than the 59 above, the script looked for the packs in the wrong folder and damaged nothing.

**Edits** flipped one bit, and in a folder put the file's times back. All 20 combinations of the two builds, folder or bucket, and five kinds of output were refused with status 2.
A CSV and a NetCDF file of about 118 MB pass the first look by their times. The writer then refused all 24 edits of them with status 1, whether or not the page cache had the file, and replaced each once the bit was restored.
The release refuses to replace a new output in a folder, as the guide says.

**The soaks.** `audit.sh --first 4100 --count 4` met 69 faults. `promises.sh --seed 49100`, with seven scenes on outputs, `both_holders_die` and 150 s of random trials, met 155 faults in 19 trials.
No promise was broken. The second put 68 to the test, and rejected 54 kinds of doctored record.

## Answers
| what | compared with | result |
| --- | --- | --- |
| 627 random inputs, each on the baseline, SSE4, AVX2 and AVX-512 | the release's catalog to the byte, and for three in ten its labels | 623 were the same, with 2.4 million rows; 84 had no row. Both builds refused 4 that held 3e38 |
| Real altimetry by velocities and by `--ssh`, and NEMO, POP and MITgcm, at three values of `--smooth` | the release, on each instruction set and through a death | all the same |
| Two synthetic oceans of 730 and 220 million cells, through a death | the release | the same |
| 453 random calls of `bw.label`, in 1 to 4 dimensions, with seams and tracks | SciPy's labels, and tracks by their definition | all the same |
| 92 random tables, with powers of ten, ties, subnormal numbers and columns of few values | Python for integers and doubles, and the release's printer for floats | all the same |
| 382 random chunks of zlib, gzip, zstd and Blosc, on each instruction set, with all of zlib's levels, strategies and flushes | the bytes that went in | all the same. 107 were deflated and large enough for our own inflater |
| 2,560 damaged chunks of zlib, gzip, and zstd with its checksum | | 2,525 errors, and 35 that still gave the right cells |
| 1,260 damaged chunks of Blosc | c-blosc | 760 errors, 6 right, and 494 with other cells, which c-blosc gives too. No shortened chunk gave cells |

The random inputs varied in shape, blocks, windows, smoothing, land, packing, tiny and infinite values, grid, stagger, `--ssh`, chunks, codec and level.
Blosc has no checksum, so a flipped bit in a literal cannot be found. For two of the 494, the c-blosc in numcodecs answers otherwise than Debian's, and we agree with Debian's.

A wrong guess: the floats of a CSV first seemed wrong, since `0.0001220703125` ends in 3 where printf has 2. The release rounds that tie the same way, and both texts give the same float.

## The earlier reproducers
Of the 62 on security, output and commits, 57 passed as they are.

| reproducer | why it did not | then |
| --- | --- | --- |
| `committed_output_has_only_one_copy`, `resume_keeps_a_damaged_store`, `own_disk_is_taken_for_a_shared_folder` | A later launch of the analyst's own code now needs the analyst's word. | They pass with `BLOCKWORK_UNCHANGED=1`. |
| `stalled_writer_damages_a_later_jobs_store` | The later job is now refused, since the store is not settled. | It passes once the marker is removed, as the message says. |
| `failed_job_destroys_the_earlier_store_in_a_bucket` | Its trigger no longer fires, [as before](promises-on-the-merged-fixes.md). | It was not adapted. |

## Changed tests
The tests of stores and packs were adapted to blobs that carry a checksum, and their differences were read. None lost an assertion, and no limit or seed changed.
The fuzzer of packs now calls a blob sound by that checksum and not by SHA-256, which is what the product now promises.

## What was not checked
- The digest of the full 3 TB, although the float64 moments changed their order. Its catalog needs more disk than the check had. `bench/run.py full-size` checks it.
- A whole job on ARM or on an older x86, since workers do not start under QEMU's emulation of one process. The four instruction sets above were chosen in a copy of the command, whose other loops still used AVX-512.
- A real network file system, a CSV of over 83 GB in a bucket, and a real S3 service.
