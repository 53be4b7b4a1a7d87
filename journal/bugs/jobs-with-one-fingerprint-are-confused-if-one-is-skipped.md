# A resume confuses two jobs with one fingerprint if the program skips the first

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** Listing the exceptions to the promises. Independent checks found more loops that show it.

**How it showed.** A loop writes an undeclared file for each job, whose callbacks read it. If a resume with `--unchanged` skips the first job without making it, the second is given its result. So it is with values that callbacks in C++ capture.

**Cause.** A program that skips a job without making it looks exactly like one that comes to that job again.

**Attempts.** It was first fixed for a Python script whose jobs differ in a line, a loop's variable, the working directory or a variable of the environment, by [their call sites](../call-sites.md). That holds on one host, and [on separate machines](a-resume-under-slurm-gives-a-member-the-result-of-another-folder.md). It covers `map`, an executor, `range(len(left))`, a deque, and a function that `while True` calls.
It remained for C++, and for a loop whose head does not show its turn, such as `while is_any_left():`, `range(count)` with a shrinking count, or `map` over objects that differ in no text or whole number.
A later check also showed it for indexes into the rows of a 2-D array, a table's index or a dict by number, and for `while len(array)`, `min(left, key=run)` and `map` over dicts of floats or with a class. With `left.pop(0)` under `range(len(left))`, a new first member gets the old one's result. Lengths, floats in a dict and the arguments of such calls had counted for a while, but that shifted results or refused unchanged scripts. [Some loops are still refused](a-resume-takes-a-job-of-some-loops-for-another.md).
That check found that a countdown with a second condition, `while n > 0 and ok`, shifted all results if the last member was dropped. That is fixed: any whole number of the condition that the loop lowers is a countdown.

We also tried giving no saved result to a job that is not closed, on one host. That mends the test below. But every finished job of the analyst's code is then computed again in each resume, which four tests of promise 186 caught.
And it closes only a part. An unfinished job's commit still went to another job, so commits would have to be dropped too, and no such job could ever be resumed. A self-contained job in C++ would still be confused by what it captures.

**Why no guess covers all.** Take two resumes of one stopped program. In one it comes to its first job again, and in the other it skips that and comes to its second. If the two jobs differ only in a file that a callback will open, or in the bytes behind a captured pointer, then both resumes make the same calls to Blockwork.
Promises 181 and 186 ask for the saved work in the first case, and promise 6 forbids it in the second. To tell them apart, Blockwork would have to run the callbacks, or watch what they read.

**Fix.** Nothing guesses any more. Saved work is found by [the job's name](../names-of-jobs.md), and a job that has none and is not closed is refused until the analyst says `--same-jobs`. In C++ that holds for a self-contained job too.

**Test.** `test_skipped_jobs.py`, `test_skipped_jobs_on_nodes.py`, and for C++ `test_sweeps.py`.
