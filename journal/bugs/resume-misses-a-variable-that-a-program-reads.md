# A resume missed an inherited variable that a program or a shell command reads

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Superseded.** The code that this page describes has been deleted, since [saved work now belongs to one launch](../launches.md).

**Found by.** The developer of [the fix for exported variables](resume-misses-a-variable-that-only-one-launch-exports.md), which left it.

**How it showed.** A job was started with `GAIN=1`, and its callbacks ran a model that calls `getenv("GAIN")`. It was resumed with `GAIN=2`, and used both values, with status 0. So it did for `os.popen("model $GAIN")`.

**Cause.** Only Python's own reading of a variable was seen.

**Fix.** The hooks in `python/open_log/` stand in for `getenv`. They report the calls of a program's own code and of its Fortran runtime, unless the program is one of the system's. A shell makes no such call, so the worker takes the names
from the text of the command, but for those in single quotes and those that it assigns to. A variable counts only if the program has the launch's value of it, and not if it describes the login, the machine or a runtime, or names a scratch folder.
[Not seen](resume-mixes-what-a-callback-looks-up.md) are the variables that a script file or a shared library reads.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused` and `test_resuming.py::test_an_unchanged_job_passes_with_the_users_word`. No test runs a Fortran program.

**Review.** A reviewer ran Python, Perl, awk, gzip, Git, Make, GCC, Java, Node and Go from callbacks, most of them as copies outside the system's folders, and resumed with another terminal, locale, `PATH` and `TMPDIR`. The jobs went on.
Programs with threads, `fork`, an early `getenv` or GCC's sanitizers gave the same output under the hooks. [Some others did not](the-hooks-of-getenv-and-execve-change-a-program.md).
Two machines whose programs read values of their own accepted each other, also after a kill. No Fortran compiler was at hand.

**Cost.** As for a variable that Python reads, a resume is refused even if the program only logs it. `leave_out_of_fingerprint` takes its name.
