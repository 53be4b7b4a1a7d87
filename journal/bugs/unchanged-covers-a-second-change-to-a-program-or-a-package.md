# `--unchanged` also covered a second change to a program, a package or another machine's file

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** The developer of [the fix for a second change to a file](unchanged-covers-a-second-change.md), which left these.

**How it showed.** A user vouched for one change with `--unchanged`. After a second, which did bear on the answer, a plain resume gave the old answer with status 0. So it was for a file that had been removed and came back,
one in a new working directory, a temporary file, a program on the search path, a package that only callbacks import, the variables that the script exports, and a file or a variable that only another machine had read.

**Cause.** `--unchanged` dropped these notes, or waived them in the ledger, and made no new ones.

**Fix.** `Dependencies.renew` makes them too. A file that was removed may stay away, or come back as it was. Until the job is done it may also come back different, since a callback can make it again,
on another machine or in a worker that dies before it has noted that. A new note for another machine's file goes into the ledger, beside the waiver. One for its variable stays with the machine that was given the option:
machines that have values of their own would otherwise refuse each other's in turn. [That leaves some cases](resume-mixes-what-a-callback-looks-up.md).

**Test.** `test_resuming.py::test_the_users_word_covers_one_launch` and `test_resuming_on_nodes.py::test_an_unchanged_job_passes_with_the_users_word`.

**Review.** A reviewer removed a cache that a callback then made again, which [refused a later resume](a-removed-file-that-the-job-made-again-refuses-a-resume.md). The notes in the ledger were read, and tried only by their tests.

**Cost.** The ledger has new registers, `noted-*-renewed-*`, and each host notes when a Python job was done. A finished job whose temporary file differs in each launch needs `--unchanged` each time, as it does for any other file.
