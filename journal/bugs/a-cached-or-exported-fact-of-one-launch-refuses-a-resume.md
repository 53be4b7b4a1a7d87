# What a script caches or exports about one launch refuses a resume

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for caches and exported variables](resume-misses-what-a-script-has-cached-or-exported.md), which brought it. That fix stays, since it ended wrong answers.

**How it showed.** An unchanged job needed `--unchanged` if its script had exported a random `RUN_ID`. So it did if a cached function that callbacks name held a new folder, the name of the scratch folder, the allocation's count of cores, an array from `np.empty`,
or a lazy Dataset of a file that the script writes anew.

**Cause.** Such values count, as they would in a variable. Nothing shows whether a callback's answer depends on them.

**Attempts.** [Some names of variables](a-cluster-of-dask-in-the-script-refuses-a-resume.md) are now passed over. `RUN_ID` is not, since it may as well choose a run of the model. A folder that a cached function has had from `mkdtemp` now counts by its prefix and what it holds, if that is at most 255 files of 1 MB, and callbacks have not written there.
For variables, we built a preload that notes each `getenv`, so that only those which are read would count. It saw nothing when dash, bash, Python, Perl or awk read a variable, since they copy the environment. So it would have passed a changed `GAIN`, and was dropped.
For the other cached values no fix is possible: a count of cores may size a pool, or divide a sum, and the two jobs hold the same.

**Fix.** What a script exports is no longer compared, and neither are the contents of its caches. [The job is not closed](../closed-calls.md), so it needs the analyst's word like any other that has callbacks. That refusal is no bug: it keeps what was saved, and names a remedy of one step.

**Test.** `test_resuming.py::test_an_unchanged_job_passes_with_the_users_word`, in the rows "what the script exports" and "what it caches".

**Review.** A reviewer changed what a cached folder holds in a subfolder, a hidden file, a link and a file of 2 MB, and then its parent and its suffix. All six were refused.

**Cost.** A job with callbacks needs `--unchanged`, or `job.self_contained()`, to be resumed.
