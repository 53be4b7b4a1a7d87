# What the documents had taken back at 66255f74

An independent reading of the documents made these lists when [the promises](../docs/promise-list.md) were frozen. They describe that commit.
[The verdicts](verdicts.md) say what has become of each case.

Promises 35, 53, 54, 61, 71, 79 and 96 were narrowed on purpose, since [no check of arbitrary code](closed-calls.md) could keep them. So was 81, for a server that answers late.
Promises 27, 32, 57, 60, 70, 80 and 130 were narrowed too, as the rows below say.

## Exceptions that the documents made after a failure

None of these excuses a breach of the requirements. The first table has what was written, in place of a whole fix, once a bug was known. **Quiet** means a wrong result or lost data with status 0, under default settings.

| | document | the exception | weakens | commit |
| --- | --- | --- | --- | --- |
| E1 | compute.md; known-issues.md | **Quiet.** Two appends of the same times both succeed, and one's values are lost. "One fails" was cut down to "different times" after the audit lost data. | 10, 225 | 4ed1277e |
| E2 | known-issues.md | **Quiet.** A `census --append` that stalls as it publishes replaces a later census's catalog. | 10, 78, 82, 232 | 4ed1277e |
| E3 | promises.md; known-issues.md | **Quiet.** If both holders stall for 20 s, a file that `finish` writes may be of the withdrawn result. | 6, 8, 27 | ef4d978f, 2f943474 |
| E4 | resuming.md; known-issues.md | **Quiet.** Settings that are edited during a launch are mixed. It was then widened to wrappers, and lost the words "unless it is declared input". | 6, 92, 182 | ba91c1f4, af5ee948, df16dd20 |
| E5 | promise-list.md; promises.md; resuming.md | A job of the user's own code resumes, survives a requeue and uses a restarted machine only on the user's word, since the checks kept missing changes. A false word mixes old and new. | 8, 35, 53, 54, 61, 71, 79 | f6214e6f, a4d4f32e |
| E6 | stencils.md; promise-list.md; apply.md | **Quiet.** A `depth` that is too small can pass and give wrong cells. The page called that a bug, and now calls it the user's word. | 6, 96 | a590ef07, a4d4f32e, 39559e1f |
| E7 | apply.md; known-issues.md | **Quiet.** A NaN that the function puts into a bin is skipped. | 6, 96, 219 | 4db1e44a, 34cf3c59 |
| E8 | apply.md | **Quiet.** `combine` is the user's word, and is false for the greatest of running means. The trial was only made longer. | 6, 96 | ec9ab5f8 |
| E9 | datasets.md | **Quiet.** A file that a callback opens is not compared unless it is declared. That was a listed bug. | 6, 88 | 168aefed |
| E10 | promise-list.md; CHANGELOG.md; known-issues.md | **Quiet.** A stale `valid_range` turns the strongest currents into land. The promised warning was dropped from 130. | 6, 130 | 185cb4c3, 99a8446c |
| E11 | known-issues.md | **Quiet.** Members that `ncecat` has joined count as time. | 6, 204 | 99a8446c |
| E12 | known-issues.md | **Quiet.** An append accepts the labels or links of another census of a Dataset that is in memory or computed. | 135, 137 | 34cf3c59, 2c8fae25 |
| E13 | known-issues.md | **Quiet.** Polarity on the equator depends on the blocks. | 93, 217 | 0ca42766, 76ff5843 |
| E14 | known-issues.md, as limits | A short first step in time ends all tracks. Wide outermost cells are cut off by a hole, and a hole beside the outermost rows is not seen. | 6, 207 | 99a8446c |
| E15 | promise-list.md; promises.md; output.md | **Quiet.** A damaged file of a Parquet folder is published if its size and time are unchanged. The check was restored for Zarr only. | 75, 80 | 194c068e, e93d6788 |
| E16 | known-issues.md | After 12 failed seeds: a job may return to a commit whose only copy is not synced, and one failed read drops a replica that was set aside. | 2, 28, 57, 255 | d3b3fda3 |
| E17 | known-issues.md | From the same seeds: a job computes again although a holder reaches the ledger, and names all blocks when only the plan's state is lost. | 56, 57, 253 | d3b3fda3 |
| E18 | promises.md; api.md; paused.md | A lone survivor runs rounds on input that is not re-readable and has one copy. | 11, 29 | 0acbb7ee, d7298b05 |
| E19 | promises.md; api.md | SIGTERM to every process makes no commit if callbacks run programs. | 60, 245 | d7298b05 |
| E20 | promises.md; cluster.md | Under Slurm, a stall of 10 s while the script writes NetCDF fails it. | 8, 51, 186 | d7298b05 |
| E21 | cluster.md; known-issues.md | A leaver cannot pass on a shared window, or one with labels. A long output log or window turns a notice into a death or a recovery. | 60, 244 | 880f892a, 89e8162f, 140fa52d |
| E22 | known-issues.md, as limits | If notices are over a second apart, the last machine cannot commit. A pool ignores `--grace`. Between jobs, SIGTERM simply ends a machine. | 60, 245 | 89e8162f |
| E23 | cloud.md; known-issues.md | A lone new machine commits nothing, so a fleet of one may never advance. A fleet refuses a job that began on one machine with local input. | 34, 250 | ef4d978f, 2f943474, 0ca42766 |
| E24 | cloud.md; known-issues.md | A job that cannot read its lasting copy goes back to its input, and returns to the copy at most twice. | 10, 34, 57 | e27bf4b3, 2f943474 |
| E25 | known-issues.md, as limits | `cancel()` hits whichever job is running. Its stalled writer is fenced only by later jobs of that pool. | 78, 152 | 8a5443b0 |
| E26 | known-issues.md | Two appends may both fail and need a run on the whole record. A killed append to Zarr in a bucket can block the next, even after a resume. | 136 | d30cf61b, 4ed1277e |
| E27 | known-issues.md | Some scripts that append cannot be resumed. | 55, 186 | 0ca42766, 140fa52d |
| E28 | known-issues.md | If a reader of headers is killed, its machine calls a sound file damaged, and exits with 2. | 51, 71, 208 | 4ed1277e |
| E29 | known-issues.md, as limits | Holders of stripes may wait only 2 s for the writer. One that dies before the output is published is not replaced. | 28, 163 | 0ca42766, 213d55a9 |
| E30 | promise-list.md; known-issues.md | Leaks: an unsettled store's record, late staged pieces, a range of a CSV, and the lasting copy can stay behind. | 81, 252, 260 | 2834fd5c, 89e8162f, 0ca42766, 140fa52d |
| E31 | known-issues.md | A healthy machine whose link is full of input may be evicted as slow. | 48, 176 | 76ff5843 |
| E32 | known-issues.md | A restored ledger that has the last commit can be refused. If input changes while the coordinator stalls, it pauses and does not exit with 2. | 188, 191 | 99a8446c |
| E33 | ledger.md | "Nothing is deleted" gained "but for the lasting copy" after the audit. | 119 | 4ed1277e |

These promises were weakened by a change of design, although their list was frozen. The head of that list names none of these changes.

| | document | the exception | weakens | commit |
| --- | --- | --- | --- | --- |
| W1 | promise-list.md; promises.md; paused.md | A paused job "never drops its commit by itself" is gone. By default it now does after 20 s or more, and `committed_round` may fall. | 5, 10, 27, 57 | d866384d |
| W2 | promise-list.md | What SIGTERM called saved may be given up in the same way. | 10, 60 | 665f5600 |
| W3 | promise-list.md; spec/command-line.md | Status 0 no longer means a complete answer, since a machine that has left gives it too. | 70 | 141bbc18 |
| W4 | promise-list.md; output.md | One holder alone can no longer write a striped output again. | 79 | c8142390 |
| W5 | promise-list.md; report.md | A library call on one machine no longer says that there is only one copy. | 32 | aed28fad |

These warnings also admit a wrong result, a loss or a leak under default settings.

| | document | the exception | weakens | commit |
| --- | --- | --- | --- | --- |
| D1 | cluster.md | Under Slurm both replicas lie on one shared file system. | 2 | by design |
| D2 | promises.md | Staged pieces of output have one copy. Losing one fails a job whose input is not re-readable, even after a commit. | 10, 11, 77 | 0a5ae48, 556b91b |
| D3 | datasets.md | Damage is not found in uncompressed, Blosc or zstd data. A Zarr chunk that was deleted beforehand reads as the fill value. | 6, 88 | 97c2bcb2 |
| D4 | datasets.md | A replaced file with the same shape and coordinates may give its new cells. | 89 | a9bd4093 |
| D5 | model-grids.md | A merged C-grid can be read as a B-grid, and land as water. | 6, 94 | bb89c020 |
| D6 | model-grids.md | `bw.label` and `swap_ghosts` take the north fold for an edge. | 6, 97 | 1e47ca62 |
| D7 | spec/census.md | An append does not notice a change to earlier snapshots. | 135 | c955d6bb |
| D8 | paused.md | A backup of the ledger that lacks the last commit is accepted if no machine had marked it. | 10, 66 | 8c21d0f0 |
| D9 | api.md | C++ jobs that differ only in what they capture are not told apart if a resume skips one. | 92 | 3b91f84f |
| D10 | ledger.md | On Lustre with `localflock`, locks keep out nobody on another machine. | 49, 118 | 5b845ea1 |
| D11 | output.md | A Zarr store of an earlier release counts as settled, although a late copy may still come. | 259 | efdc72b8 |
| D12 | memory.md; datasets.md; known-issues.md | Messages, merged values, readers of remote input and a window's rows can take a job beyond `--memory`. | 99 | 1763337, b8f9b9a0, 213d55a9 |
| D13 | known-issues.md | Leaks: a `Job` that its callbacks name is never freed, and a resumed script keeps its folder. | 194 | 0ca42766 |

The older caveats A to T follow. Parts of L, M, N, P, S and T quote words that the pages no longer have.

## Caveats that contradict the requirements or weaken a promise

A caveat does not excuse a breach of the requirements. **After a failure** marks one that was written or weakened once a run or a search had shown the failure, with the commit that did it.

| | the caveat | source | weakens | history |
| --- | --- | --- | --- | --- |
| A | Staged pieces of output in a shared folder have one copy. One that is lost or damaged fails the job, even after a commit. | promises.md | 2, 3, 10, 77 | Added with the design (0a5ae48), and widened to CSV and NetCDF (556b91b). Row 77 still stands on the same page. |
| B | A deleted output that was staged cannot be written again without `--from-start`. | output.md; cluster.md | 79 | Weakened with the design (9bc1753, 556b91b), and widened to a lost chunk **after a failure** (54a832d). |
| C | A job with one working disk finishes with one copy of its result. | promises.md | 2, 32 | Widened from "one working disk" to "within reach" **after a failure** of the audit (61b475b). |
| D | A corrupt replica is found only when it is read, so one copy may be left unnoticed. | promises.md | 3, 28 | From the first page; widened to the output (0a5ae48). |
| E | Under Slurm both replicas lie by default on one shared file system, and local machines share one disk. | cluster.md; promises.md | 2 | By design. |
| F | A resumed job can tell that its ledger went back only by a copy that may lag or be lost. | promises.md | 9, 10, 66 | Narrowed, but not removed, **after a failure** (051aa93). |
| G | A running job tolerates round trips of 20 s, a first one of 1 s, and a first packet held for 9 s. | promises.md | 8, 53 | The 20 s were 40 s until the fix that came **after a failure** of the audit (29d42fe). The 9 s came **after a failure** too (4e52233). |
| H | `finish` may run twice, and only tables and fields in a folder that both holders see are safe from a late writer. | promises.md | 78 | Rewritten, and made stronger, **after a failure** (b18125e). |
| I | Two bad machines can get a sound block blamed, which fails the job. If most machines hang in callbacks, the job waits for ever. | promises.md | 8, 51, 53 | Written with the quarantine (ee7a511). |
| J | If the node that runs the Slurm script dies, the allocation ends. | cluster.md | 7 | By design. |
| K | Input is compared by size and time only. A change to one machine's copy of a Zarr store is seen only if that machine writes the output. | promises.md | 6, 88 | The second sentence came with the reader (97c2bcb). CHANGELOG.md says that it is now noticed. |
| L | Only 256 files of some Zarr arrays are watched, and no remote array of over 20,000 chunks. A chunk that was deleted beforehand reads as the fill value. | api.md; cloud.md; datasets.md | 6, 88 | Written with the readers (97c2bcb, cc5440d). |
| M | A store that was replaced after xarray opened it may leave no trace. Two kinds of Dataset silently lose their stagger or their land. | datasets.md; model-grids.md | 6, 89, 94 | **After a failure**: left over from searches (d7d2fdb, 5cc9672). |
| N | Objects of other libraries count in the fingerprint by their type alone, and only 256 references of a state are checked for sharing. | api.md | 6, 23, 92 | **After a failure**: left over from searches (b8f9b9a, 5cc9672, a262ea8). |
| O | `map_overlap` checks its depth in only a few blocks, so a wrong result can pass. | stencils.md | 6, 96 | **After a failure** (68ef662, df4941e, d6aec74). |
| P | An output that the user has added to is kept only "if that can be seen". The check of a script's resume needs paths spelled alike, and leaves out `bw.census`. | output.md | 11, 82, 83 | **After a failure**: left over from searches (54a832d, eb3a914). |
| Q | While a Zarr store is replaced in a bucket or on NFS, neither the old nor the new one can be opened. | output.md | 10, 75 | Written with the feature (b7adaf4, 1243e45). |
| R | Messages, merged values and gathered lists may take a job beyond `--memory`. | memory.md | 99 | Written with the feature (1763337). |
| S | Whoever can write to a folder above the job's can swap its directory while it runs. Jobs that share an etcd certificate can overwrite each other. | promises.md | 101, 102 | Written with the feature (b033052, ef08ee6). |
| T | A job can stall for tens of seconds, and faults that come faster than commits can hold it back. The audit's checker leaves such work out of a stall. | audit.md | 33, 53 | The checker's measure was changed **after a failure** of the audit (3afaec6). |
