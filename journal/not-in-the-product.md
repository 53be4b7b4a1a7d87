# Work that is not in the product

2027-01-05

**Nothing that this page measures is in the product.** After c3405da we went on with fixes, changes for speed and new calls on xarray objects, all mixed together. One test of that work failed,
and a search of c3405da then proved about 200 [bugs](bugs/README.md). So we went back to c3405da, kept the fixes, and left out whatever was new or only faster, since nobody had searched it.

The whole of it is in the history as the one commit ab4366e7, which was merged without its content. Its own commits, such as e8a00301, were not kept.
`git show ab4366e7:journal/README.md` lists its pages, and its raw figures are in its `bench/figures/`.

## What was left out

| what | its page in ab4366e7 |
| --- | --- |
| `bw.apply`, `bw.compute`, `bw.measure`, `bw.link`, a wider `bw.reduce`, and the atlas of eddies. Some quiet wrong answers were known to remain in them | `apply.md`, `compute.md`, `label-tables.md`, `wider-reduce.md`, `reviews/xarray-search.md` |
| spare machines, packed rows for the one writer, and less copying | `spare-machines.md`, `one-writer.md`, `less-busy.md`, `fresh-pages.md` |
| folded heartbeats, peers that are found in the ledger, and one rule for moves | `folding.md`, `one-rule-for-moves.md` |
| the fetching of chunks under the simulator, and a smaller engine | `chunk-cache.md`, `simplifying.md` |
| maps that are compared as the job reads them; a CSV of over 83 GB in a bucket; calls that leave no directory; the report's list of waits | `joining-files.md`, `stores-at-scale.md`, `report.md` |

| its figures | |
| --- | --- |
| the 3 TB census on 256 machines of one core, through a silent death, at e8a00301 | 23.0, 23.4 and 24.1 s; 8436f47 took 67.3, 68.8 and 54.3 s there, but not in turn with them |
| the census of 203 GB from 7 servers to 64 machines, through a death | 102 to 106 s; downloading and inflating alone took 80 s |

## Its fixes

| what | what became of it |
| --- | --- |
| [a worker that outlived its launcher](bugs/worker-outlives-its-launcher.md), [a spill file that was reopened](bugs/own-file-is-reopened-as-the-programs.md), [a stranded machine](bugs/holder-is-evicted-for-a-stranded-machine.md), [`--check` after `merge_along`](bugs/check-fails-a-merge-after-a-merge-along.md) | brought over, with their tests |
| [broken uploads](bugs/broken-upload-overwrites-its-repeat.md), [a bucket's refusal](bugs/machines-that-start-together-are-refused-by-the-bucket.md), [slow joining of parts](bugs/slow-joining-of-parts-costs-the-writer-its-role.md) | brought over, with their tests |
| the tests' S3 server, which could take another test's port for its own; the stages of `make test` side by side | brought over |
| signed URLs, [a remote store that was packed anew](bugs/remote-store-rewritten-after-open-uses-old-scale.md), and [a Dataset that has lost its stagger or its land](bugs/census-of-a-dataset-guesses-what-it-has-lost.md) | The search proved these too. Their fixes are kept, and their pages say so. |
| seals in an output's time of modification | Not kept. [Seals](seals.md) were written afresh, as a hash of the contents. The tests of edited, derived and moved outputs are kept. Those of times are not, nor the refusal of the user's own link, which is still followed. |
| drafts without names (`O_TMPFILE`) | Not kept, since NFS has none. A draft has a name, and [is read back](bugs/a-damaged-draft-is-published.md) before it is published. So its test expects a refusal, where that one expected an unharmed file. |
| the seeds and orders that a fingerprint missed | The search proved wider bugs of this kind, which need another rule: no guess in the fingerprint. So this was written afresh, and its tests kept. |
| in detail: [the seeds of `random` and of NumPy](bugs/resume-mixes-two-seeds.md), [arrays that are open for writing](bugs/changed-input-that-is-open-for-writing-is-mixed.md), and [the order of dicts and Datasets](bugs/resume-mixes-two-values-of-a-variable.md) | All are in the product, and every case of that work is in `test_fingerprint.py`. Two things that it put in the fingerprint are now [dependencies](fingerprint.md#turning-the-rule-around), which a resume compares but machines do not: NumPy's global generator if no callback is seen to draw from it, and the order in which Zarr happened to list a store. |

The limits that it wrote into the guides are not kept as limits. Each that holds for the product is one of the bugs.
