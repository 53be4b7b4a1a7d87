# A colleague swapped a running job's directory, and had his code run as its owner

Group: security. Kind: security. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** In a project's folder that a group can write to, he renamed the job's directory and put a finished job of his own there. The
launcher unpickled that result, and printed 666 for 4 with status 0. A script's `--jobs-dir` could be swapped in the same way.

**Cause.** A directory was checked once, and then used by name.

**Fix.** `HeldFolder` opens it once, judges the descriptor, and every later call goes through that. This covers the job's directory, `--store`,
`--ledger`, `--logs`, `--jobs-dir`, the trials of `--check`, and etcd's members, which run inside their directory.

**Test.** `test_security.py::test_a_job_keeps_to_its_directory_when_another_takes_the_name`,
`test_working_directory.py::test_a_job_removes_its_own_stores_and_not_those_behind_a_link_that_took_its_name`,
`test_security.py::test_a_node_keeps_to_its_directories_when_others_take_their_names`

**Review.** A reviewer read the calls by path that later changes added, and swapped the directory of `bw.census`. That was still
[read by name](census-reads-its-catalog-from-a-colleagues-directory.md).

**Cost.** A few descriptors, and one `fstat` for each call by path. `/proc` must be mounted. A running job follows a directory that is renamed.
