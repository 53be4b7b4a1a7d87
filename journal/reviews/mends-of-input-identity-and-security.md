# A review of the later mends for input, identity and security

At fc05918d, by a reviewer who wrote none of them. Most of the time went into the wrong answers and losses that the three reviews and their pages named, but that had no test.

**Fixed,** each with a test that was seen to fail. Nobody has attacked these fixes.
- [Chunks that only Zarr reads](../bugs/chunks-that-only-zarr-reads-are-land-while-away.md), [dangling links](../bugs/a-dangling-link-is-land-outside-a-job.md) and
  [a callback's own read of declared remote input](../bugs/values-of-declared-remote-input-are-of-another-version.md).
- [A database's URI](../bugs/resume-misses-a-database-that-is-opened-by-a-uri.md), and [open files in the trial of C++ callbacks](../bugs/trying-the-callbacks-overwrites-open-files.md).
- [The user's own `attempt-` folders](../bugs/a-folder-named-as-the-staging-area-loses-its-attempts.md).

**Open,** each with a strict expected failure: [a store that only a callback names](../bugs/chunks-of-a-store-that-the-job-does-not-know-are-land.md),
[netCDF4's own requests](../bugs/netcdf4-reads-a-file-that-is-put-back.md), [signed URLs with one ETag](../bugs/signed-urls-with-one-name-and-etag-are-one-file.md) and
[a bare page that is always cut](../bugs/a-bare-page-that-is-always-cut-drops-snapshots.md). Six more routes of [what a callback looks up](../bugs/resume-mixes-what-a-callback-looks-up.md) were real, and have one now.

**Without a find.** 167a9f56 was run with new, linked and accented directories. 63b638cc, 08936e63, d842d873, 359865a3 and 0a120f02 were only read.

**The changed test.** `tests/cluster/web_server.py` is as strict. Faults are off unless asked for. A folder now has a page where it gave 404, as on a real server, and the older tests' replies for files are unchanged.

**Leads.**
- By reading, the script lists a local store just after the engine has stamped it. Chunks that are away both then and during a read, but not at the stamps, would be land.
- By reading, a 403 or a 404 in the check for replaced input may be repeated for the whole timeout.
- `bw.census(dir=...)` raises `TypeError` for a name that is not UTF-8.
- Not tried: a named pipe as `.ncrc`, very large headers, real NFS, and a kernel without seccomp.
