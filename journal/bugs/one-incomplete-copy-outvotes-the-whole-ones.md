# One incomplete copy outvoted two whole ones

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The first machine lacked half of `u`. The other two were refused as another job's, and it wrote half a catalog alone.

**Cause.** A machine that was refused told nobody.

**Fix.** It leaves an objection in a register. If some machines never joined, the writer reads those, and writes nothing if one has more files or chunks, or if they are as many as the members. A machine that starts only after the output is written cannot object: the job then knows of no other copy, and a chunk that was lost beforehand looks like one that was never written.

**Test.** `test_missing_input.py::test_an_incomplete_copy_does_not_outvote_a_whole_one`

**Cost.** New registers, `objection-N`. Such a job must be started anew.
