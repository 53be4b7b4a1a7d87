# A resume mixed two versions of an installed package

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** pip upgraded a package that a callback calls, and the resume ran both versions.

**Cause.** An installed module counted by its name alone.

**Fix.** A package that the walk meets is in the fingerprint, by its version and the hashes that pip recorded, or else by its sources. Every other package that the script or a worker has loaded is a dependency, which a resume compares.

**Test.** `test_resuming_after_changes.py::test_a_change_to_the_fingerprint_is_refused_whatever_the_user_says`, `test_resuming_after_changes.py::test_what_the_digest_cannot_see_into_keeps_a_job_open`, `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Review.** A reviewer changed only a package's data, and edited its code in place. [Both were missed](resume-misses-a-packages-table-or-an-edit-in-place.md), and are fixed.

**Cost.** Each script reads the RECORD files of its environment once. Machines with different versions refuse each other, and a resume after an upgrade that does not matter may need `--unchanged`.
