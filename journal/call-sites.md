# Telling equal jobs apart by their call sites

9 January 2027. [Names](names-of-jobs.md) have replaced this, and its code is gone.

## The problem, and how we knew

A script writes a namelist for each member of an ensemble, runs a job whose callbacks read it, and skips finished members. All those jobs have one fingerprint, so [a resume gave the second the result of the first](bugs/jobs-with-one-fingerprint-are-confused-if-one-is-skipped.md).

## The options

| option | what speaks against it |
| --- | --- |
| Compute every finished job of the analyst's code again | We tried it. It breaks promises 79 and 186 for every script, and an unfinished job's commit is still confused |
| Count the equal jobs when the resumed script ends | It has used the wrong results by then. And two jobs of three look the same, whichever is missing |
| Put the working directory into the fingerprint | We did at first. It misses the namelist, and [refuses for good](bugs/a-script-that-enters-a-new-folder-is-not-resumed.md) a script with a new folder in each run |
| Compare all variables of the calling functions, or their arguments | Times and lists of results so far differ in every resume, so nothing would be used again |

## The choice

A job's call site is the lines of the analyst's code from which it is launched, the variables of the loops around those lines, and the folder that the script has entered. It is no part of the fingerprint.

- Among jobs with one fingerprint, a resume takes the one with the same call site.
- If there is only a finished one with another, the job is new and is computed. A harmless difference then costs time, and nothing else.
- An unfinished one with other variables or another folder is refused with their names. `--any-order` keeps its work, and `--from-start` drops it.

The count of `enumerate` is left out, since it begins anew when a script lists only what is left to do. So are the random names of temporary folders, and what `leave_out_of_fingerprint` names.

Under `map`, an executor or `while True` no loop has a variable, so the arguments of the called function stand in. Lists and objects among them are left out, and so are the floats in a dict, since they may hold the results and timings so far. A loop over `range(len(left))` also counts by its item.
We first counted lists and dicts by their length. An independent review then dropped the last member, and each job got the next one's result. For the same reason, a countdown, or a list of what is left, matches only the job with the same number of launches before it. That [refused unchanged jobs](bugs/a-resume-takes-a-job-of-some-loops-for-another.md), so a loop that begins by popping a plain member counts that member instead.

## On separate machines

They must all decide alike, so a job from another call site cannot become a new one there. At first the fingerprint covered the call site under Slurm, and other nodes had none. That [lost the folder](bugs/a-resume-under-slurm-gives-a-member-the-result-of-another-folder.md), and no word could overrule a harmless difference.
Now each machine notes its call site in the shared directory. A resume takes the earlier job that has its call site, and is refused if the job in its place has saved work from another. A job that takes the place of one which has saved nothing deletes that one's notes. Machines of one launch may differ, as when each enters a folder of its own.
