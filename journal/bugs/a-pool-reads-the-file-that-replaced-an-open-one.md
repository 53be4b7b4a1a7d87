# A pool reads the file that has replaced an open one

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** A file was open through xarray's engine `scipy`, and another with the same coordinates was renamed over it. The pool gave the new mean, and xarray the old one.

**Cause.** `paths_of_leaf` found no path under that engine, so nothing was compared.

**Fix.** It now takes the path from the file's manager. An open file that was given to xarray, and that has lost its name, is refused too.

**Test.** `test_one_answer.py::test_an_edit_gives_the_same_answer_or_a_refusal`.

**Cost.** None.
