# Telling equal jobs apart by their call sites

9 January 2027.

## The problem, and how we knew

A script writes a namelist for each member of an ensemble, runs a job whose callbacks read it, and skips finished members. All those jobs have one fingerprint, so [a resume gave the second the result of the first](bugs/jobs-with-one-fingerprint-are-confused-if-one-is-skipped.md).

## The options

| option | what speaks against it |
| --- | --- |
| Compute every finished job of the analyst's code again | It is sound, but breaks promises 79 and 186 for every script |
| Count the equal jobs when the resumed script ends | It has used the wrong results by then. And two jobs of three look the same, whichever is missing |
| Put the working directory into the fingerprint | We did at first. It misses the namelist, and [refuses for good](bugs/a-script-that-enters-a-new-folder-is-not-resumed.md) a script with a new folder in each run |
| Compare all variables of the calling functions, or their arguments | Times and lists of results so far differ in every resume, so nothing would be used again |

## The choice

A job's call site is the lines of the analyst's code from which it is launched, the variables of the loops around those lines, and the folder that the script has entered. It is no part of the fingerprint.

- Among jobs with one fingerprint, a resume takes the one with the same call site.
- If there is only a finished one with another, the job is new and is computed. A harmless difference then costs time, and nothing else.
- An unfinished one with other variables or another folder is refused with their names. `--any-order` keeps its work, and `--from-start` drops it.

The count of `enumerate` is left out, since it begins anew when a script lists only what is left to do. So are the random names of temporary folders, and what `leave_out_of_fingerprint` names.

Separate machines must all decide alike, and have only the fingerprint for that. Under Slurm it covers the lines and variables if the script has entered another folder, where it covered that folder's name before.
