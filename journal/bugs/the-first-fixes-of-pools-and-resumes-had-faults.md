# The first fixes of pools and resumes made one object of two, and refused sound jobs

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent review of those fixes.

**How it showed.** After `scenarios.current = ALL["ssp585"]`, a pool gave 0 in place of 400. Folders named `tmp2m` and `tmpsfc` passed for temporary ones, so a resume still confused their jobs.
Six sound jobs were refused: nodes that were started from different folders; a scratch folder in the environment; `getattr` beside a module's unused time; and sets that were only asked, by a helper or as the items of a table. None of these refusals was released.

**Cause.** A sent object took over whatever the import had at one of its places. The other rules were too wide.

**Fix.** An imported object is used only if it has no place that the client's lacks; otherwise the copy is put in those places. The uses of a set are followed into helpers and through one subscript. Only the module that `getattr` is given counts. The folder is not compared on nodes that are started by hand, nor on a pool. A variable of the environment is named in its refusal, which a word can overrule, and a temporary path in one does not count.

**Test.** Rows of the tables in `test_one_answer.py`, its `test_nodes_may_be_started_from_different_folders`, and `test_resuming_series.py`.

**Cost.** None.

**A second review** found four more. A helper that derived a set from its argument still mixed orders on a pool, and a check for missing names was refused; uses are now followed through local variables, and a message does not count.
Machines were left without work in two ways. A command kept its own random number if the ledger refused writes for a moment; it now draws its ticket later. And the first machine of a resume said "running" until the old members counted as silent, which parted it from the next; that status no longer counts. The last two tests of `test_launch_members.py` cover these.
