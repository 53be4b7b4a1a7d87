# A job is known by its name

9 January 2027. It replaces [call sites](call-sites.md).

## The problem, and how we knew

A script writes a namelist for each member of an ensemble, runs a job whose callbacks read it, and skips finished members. Those jobs have one fingerprint, so [a resume gave the second the result of the first](bugs/jobs-with-one-fingerprint-are-confused-if-one-is-skipped.md).
We had told them apart by parsing the script for its loops. After three rounds of fixes, ten loops in the tests still gave a wrong answer, [three sound ones were refused](bugs/a-resume-takes-a-job-of-some-loops-for-another.md), and C++ had no guard at all.
No analysis can end that: a resume that skips a job makes the same calls as one that repeats it.

## The options

| option | what speaks for or against it |
| --- | --- |
| Read more kinds of loop | Each rule that caught a wrong answer refused a sound script, and the reverse |
| Never use the saved work of a job that is not closed | Input that cannot be read again would be lost |
| Put a name into the fingerprint, and nothing more | A job with a new name is then refused on one host, for standing in a finished one's place |
| Let `--any-order` or `--unchanged` vouch for it | One word would vouch for two things. An analyst who has changed nothing says `--unchanged` truly, and gets another member's result |
| Ask for a name only if the program has several jobs | A resume cannot tell. The first launch may have stopped in its first job, and the second skips that |
| **A name, or else the word `--same-jobs`** | Chosen. Every loop of the tests is right with a name |

## The choice

- The name is in the fingerprint, so separate machines agree on it, and their search by fingerprint passes over skipped jobs with no further code. On one host it is also the key of `EarlierJobs::find`.
- A job without a name is in doubt unless it is closed. In C++ it is so even if it is self-contained, since no fingerprint covers what a lambda captures. Python's does, so there `self_contained` is enough.
- `Doubts` (`src/job/words.hpp`) holds what a launch cannot prove, and makes the one refusal that lists all words.
- A node draws its ticket before its program starts, and so before anyone knows which words its jobs need. With a word it draws two, one for the launch whose work it found and one without. Each job takes the first only if all of its doubts are answered.
  With one ticket, `--unchanged` alone would have made the node a member of the old launch, and so have passed the gate for a job without a name.
- A repeated name is refused, but a job that has failed gives its name back, since a loop that tries again is ordinary.
- A `dir=` in the code is a name until a second job has had it. A script that deletes the directory after each member, and is resumed from its first, would otherwise give that one the commit of a later one.
- `--from-start` marks all named jobs that it has not come to, and not only those that stand later, since names may come in any order.

This deleted the parser of loops, the comparison of folders and variables of the environment, and the notes of call sites on separate machines.

## What it costs

- Every program of the analyst's own code needs one more line, or one more word at a resume.
- Separate machines refuse a new job in the place of an old one, where one host computes it. They could otherwise disagree about which job is next. `--from-start` does not lift that, as for any other fingerprint.
- A job in Python that is falsely said to be self-contained has lost the guard of its call site.
- A name that follows a count of what is left, as in `f"job {i}"`, is a false word, and nothing shows that.
