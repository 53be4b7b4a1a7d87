# A resume missed a variable that only one launch had exported

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of [the fix for exported variables](resume-misses-what-a-script-has-cached-or-exported.md).

**How it showed.** A script exported a variable for a callback's program only under some setting, and that setting was changed. Or it called `os.environ.setdefault`, and the resume inherited another value. The resume used both values, with status 0.

**Cause.** A variable was compared only if both launches had exported it.

**Fix.** An exported variable is compared with the present value, even if that is inherited. A worker that starts a program notes the names in the environment, and a resume is refused if an exported one is gone, or if it exports one that was absent.
A variable that the first launch had inherited [was fixed later](resume-misses-a-variable-that-a-program-reads.md). [Still not seen](resume-mixes-what-a-callback-looks-up.md) is one that comes or goes and that only compiled code in the worker reads.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Review.** A reviewer killed and resumed scripts whose callbacks start programs, and that had set a variable, used `setdefault`, or imported Matplotlib. All went on. One that exported a variable only in work that the resume skipped was refused, as the cost says.

**Cost.** One more note. If callbacks start programs, a variable that the script exports only in work that a resume skips needs `--unchanged`.
