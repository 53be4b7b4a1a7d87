# A resume confuses two jobs with one fingerprint if the program skips the first

Group: identity. Kind: wrong answer. Rank: 3. State: open.

**Found by.** Listing the exceptions to the promises.

**How it showed.** A loop writes an undeclared file for each job, whose callbacks read it. If a resume with `--unchanged` skips the first job without making it, the second is given its result. So it is with values that callbacks in C++ capture, and on separate machines with a variable of the environment or, unless Slurm runs them, the working directory.

**Cause.** A program that skips a job without making it looks exactly like one that comes to that job again.

**Attempts.** It is fixed for a Python script on one host whose jobs differ in a line, a loop's variable or the working directory, by [their call sites](../call-sites.md).
It remains for `map(run, members)`, for a loop that pops its members inside `while True`, for C++, and on separate machines.

**Why no fix covers all.** Take two resumes of one stopped program. In one it comes to its first job again, and in the other it skips that and comes to its second. If the two jobs differ only in a file that a callback will open, or in the bytes behind a captured pointer, then both resumes make the same calls to Blockwork.
Promise 186 asks for the saved result in the first case, and promise 6 forbids it in the second. To tell them apart, Blockwork would have to run the callbacks, or watch what they read.

**To avoid it.** Make each `Job` before skipping it, or tell them apart with `add_to_fingerprint`.

**Test.** `test_skipped_jobs.py`. Its `test_so_does_one_that_is_launched_from_no_loop_of_the_script` is expected to fail.

**Cost.** A script's source is parsed once, and the variables of the loops around each job of its own code are hashed.
