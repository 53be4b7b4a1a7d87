# A namelist that named the script's new working directory refused a resume

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for another directory](a-path-leads-to-another-file-and-resume-misses-it.md), which brought it.

**How it showed.** The script changed to a new temporary folder, and wrote there a file with that folder's name in it, which callbacks read. Each resume needed `--unchanged`.

**Cause.** The file was compared with its namesake byte by byte.

**Fix.** A namesake of up to 1 MB is also compared with the earlier directory's name in place of the present one.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Cost.** None.
