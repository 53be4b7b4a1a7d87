# Removing a temporary folder hid a change to input of the same name

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in [the third search](../reviews/third-search-of-identity.md).

**How it showed.** A callback copied `gain.txt` into a `TemporaryDirectory`, as one does with a model's namelist. The original was changed. The resume used both values, with status 0. An unchanged job was refused once the working directory had a folder `figures`, as the temporary one had had.

**Cause.** `shutil.rmtree` names each file relative to a descriptor of its folder, and the name was taken to be in the working directory. So the original counted as written by the job. So did a file that a callback had failed to create with mode `"x"`.

**Fix.** A path begins at the call's `dir_fd`. The event of `os.open` leaves that out, so a worker wraps the function. An exclusive open of an old file is no write.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Review.** A reviewer's callbacks copied, walked and removed trees, and ran git, a shell and asyncio's subprocess with their own `env`. They worked, and were resumed. [A class could not hold `os.open`](what-decides-nothing-refuses-a-resume.md), which is fixed.

**Cost.** None.
