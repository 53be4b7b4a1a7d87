# A folder or a link that the job's own program put beneath a declared path was refused

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for new files there](new-linked-and-open-files-of-a-declared-path-are-not-watched.md), which caused it.

**How it showed.** A callback looked in vain for a cache beneath a path in `rereadable=`, a later one put it there with `mv` of a folder or with `ln -s`, and a third read it. The job ended in "changed while it was in use". It had been right before that fix.

**Cause.** The hooks show a program's `mv` as a write of the folder, and not of its files. They do not show a new link at all.

**Fix.** A new folder that a program has moved there is the job's own, as one from `os.rename` is. So is a symbolic link that appears during a callback whose command names it.

**Test.** `test_changed_input.py::test_a_job_may_write_and_read_files_beside_those_that_it_declares`

**Review.** A reviewer swapped a folder, and turned a link, from outside the job, during a callback whose command named them. Both jobs were refused.

**Cost.** None. A hard link, or a link that no command names, still refuses a job that had looked for it, as a static program's file does. `os.link` and `os.symlink` do not.
