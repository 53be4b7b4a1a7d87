# An attack on the fixes for security

A reviewer who wrote none of them, at 82cce85d. All 13 bugs have a page and a test that exists, and their 15 reproducers pass.

**Seven finds,** of which two came with fixes. Six are fixed: [a folder named as a seal](../bugs/a-folder-named-as-a-seal-is-deleted.md) or
[as the staging area](../bugs/a-folder-named-as-the-staging-area-loses-files.md), [a colleague's catalog](../bugs/census-reads-its-catalog-from-a-colleagues-directory.md),
[two URLs with one name](../bugs/urls-that-differ-in-their-signature-are-one-file.md), [sparse files](../bugs/a-sparse-file-in-a-job-fills-the-viewers-memory.md) and
[a missing warning](../bugs/no-warning-of-a-ledger-in-a-store-without-tls.md). [A catalog that takes the name of `output=`](../bugs/census-returns-a-catalog-that-took-its-outputs-name.md) was mended later.

**Changed tests.** `shared_fs.cpp` finds the ledger behind a descriptor, and the examples' libraries are looked for in `build/` alone. Both are as strict as before.

| finding of the search that had no reproducer | what became of it |
| --- | --- |
| the NetCDF library overruns its own buffers | [It is confined](../bugs/long-attribute-name-overwrites-the-stack.md). No fuzzer reads whole NetCDF-4 files, so the hostile files are in no corpus |
| a short coordinate, a huge axis, a short key | [Fixed](findings-of-input.md) |
| a folder that takes a store's name at the last moment | It is kept: `test_publishing.py` |
| Slurm's logs were truncated through a link | By reading, they are opened through the held directory |
| no warning of an object store without TLS | It had been missed, and is fixed now |

## Leads
- The writer of NetCDF reads `.ncrc`, `.daprc` and `.dodsrc` from the working directory. A named pipe there hangs it. Six malformed files did no harm. [Fixed](../bugs/a-pipe-named-ncrc-hangs-a-job.md).
- A header with 13,000 variables is called damaged. One with 10,000 takes 660 of the 768 MB. On a busy host, c3405da timed out on the former.
- By reading, the confined reader keeps the program's shared mappings, and can read any file of the user's.
- By reading, two signed URLs with one name are refused only within one list. In separate calls, only their ETags tell them apart.
- By reading, a private folder that is given the staging area's name loses subfolders whose names begin with `attempt-`.
