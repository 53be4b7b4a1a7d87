# `--unchanged` also covers a second change to the same file

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the fixes to `--unchanged` saw it once, and a developer repeated it.

**How it showed.** A user edited a file that a callback had read, without changing its meaning, and resumed with `--unchanged`. After a second edit, which did change the answer, a plain resume gave the old answer with status 0.
So it was for a file that had appeared, a folder's listing, and a variable of the environment.

**Cause.** `--unchanged` dropped the notes that were no longer true, and left it to the callbacks to make new ones. In a job that is done, or past the step that reads the file, none does.

**Fix.** The launcher notes those things as they are when the user vouches for them (`Dependencies.renew`).
[A later fix](unchanged-covers-a-second-change-to-a-program-or-a-package.md) renews the note on a file that was removed or lies in an earlier working directory, a program, a package that only callbacks import, and a note that only another machine holds.

**Test.** `test_resuming.py::test_the_users_word_covers_one_launch`.

**Review.** A reviewer vouched for a new match of a pattern, a folder that was removed, a new folder, a new file of 3 MB, and a file that had become a link. Each job then resumed without the option.
With many files, [it was very slow](unchanged-takes-the-square-of-the-files.md).

**Cost.** A job whose file differs at each launch needs `--unchanged` each time, also once no callback reads it.
