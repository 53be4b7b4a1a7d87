# An attack on the fixes of output

2027-01-06, at 0ea08b09, by a reviewer who wrote none of them.

**Finds.** Four gaps that the pages had only mentioned are real: [two jobs at once](../bugs/two-jobs-mix-their-outputs.md) and [a file that is saved at the last moment](../bugs/file-saved-just-before-the-rename-is-replaced.md)
were mended, [also in a bucket](../bugs/file-uploaded-just-before-the-output-is-replaced.md) and later [on NFS](../bugs/file-saved-on-nfs-just-before-the-rename.md); so was [a store that xarray has open](../bugs/open-store-in-a-bucket-turns-to-nan.md). [A slow copy](../bugs/slow-copy-lands-on-a-later-store.md) is open for some servers.
Two regressions that another reviewer had found were mended: [a hung disk](../bugs/hung-disk-of-the-writer-stops-delivery.md), and [a `finish` that adds to the output](../bugs/finish-that-adds-to-the-output-fails-the-job.md), later [also in a bucket](../bugs/finish-that-adds-to-a-store-in-a-bucket.md).

**Reproducers.** 26 of 27 pass. That of the earlier store in a bucket waits for keys that begin with `c`, and does not fire. Its copy differs only in taking any key of the array, and passes.

| changed test | verdict |
| --- | --- |
| `test_replacing.py` | Stricter: more kinds of edit, and no skip without extended attributes. A resume over a lost chunk is now refused, where it failed; it still does not vouch for the store. |
| `test_outputs_in_buckets.py` | As strict, with the same change. The edited file is now also sent with its metadata. |
| `staging_area_test.cpp` | Stricter: it had demanded that a user's file with the same header be replaced. |
| `test_report.py`, `zarr_reader.py` | As strict. The probe goes into a copy of the page, and the reader follows the metadata's encoding. |
| `test_output_in_buckets.py` | A condition was added. It looks for leftovers only under the first job's keys, which is where they would be. |
| the simulator of publishing | "Gets its result once" became "once for each publication". That is weaker, but a second publication needs its `finish`, which a new check demands. |

**Leads.** No real NFS was tried. A writer that dies between the exchange of names and its look at what it has displaced lost that, which is [fixed](../bugs/death-before-a-lent-output-is-kept.md).
