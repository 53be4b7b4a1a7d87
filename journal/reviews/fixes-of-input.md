# A review of the fixes for missing and changed input

At 0ea08b09, by a reviewer who wrote none of them.

**Finds.** One wrong answer, by four routes: [a chunk that is out of sight](../bugs/chunk-out-of-sight-is-land-by-another-route.md). It is mended, and so are four finds of the reviewer of the clients:
[Zarr 2 on the web](../bugs/zarr-2-on-the-web-is-refused-as-changed.md), [a short page of links](../bugs/short-listing-drops-snapshots.md),
[cut headers](../bugs/reply-cut-in-its-headers-is-believed.md) and [one 503](../bugs/one-503-fails-a-call-on-xarray-input.md). Nobody has attacked these mends yet.

**Reproducers.** All 34 of the group gave 0, at 08936e63.

**Against c3405da.** 57 censuses, most of them of real files, and 66 reads of stores were run on both builds. They differ in two refusals, both recorded as costs: a store with only
consolidated metadata, and a file of another variable whose dates the series lacks.

| changed test | verdict |
| --- | --- |
| `tests/cluster/shared_fs.cpp` | As strict. It gains two modes, and `nocto` now knows the ledger by where it really is, since its paths may begin with a descriptor |
| `tests/fuzz/zarr_fuzz.cpp` | As strict. The fuzzed stores have only consolidated metadata, so without the new line the first absent chunk would end the reading |

**Leads.** Not tried: copies on several machines and their objections, beyond the reproducers; real NFS; a remote chunk that is replaced and put back while a callback reads it by `.values`,
if its array is declared; a local store whose chunks are dangling links, read outside a job.
