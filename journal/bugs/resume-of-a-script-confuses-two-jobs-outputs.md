# A resumed script took a later job's output for an earlier one's, or wrote over it

Group: scripts. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** With one path in two spellings, or two censuses, a resume gave [2, 2] for [1, 2]. On one host it replaced the later file.

**Cause.** Each later job left a note of what it had published, by the path as it was spelled, after the rename, and only if it ran in the script's process.

**Fix.** The notes are gone. The ledger has the stamp of what a job published, and `refuse_if_superseded` demands that file or none. The publisher asks before each claim of its role, even after one that was never finished, and a machine before it goes on from a saved result.

**Test.** `test_several_jobs.py::test_a_resumed_script_does_not_open_a_later_jobs_output` and `test_nor_does_it_write_over_it_on_one_machine`, `test_a_resume_that_died_before_does_not_let_the_next_write_over_a_later_job`; the checker `superseded` of the simulator

**Cost.** A resume refuses an earlier job's output that is damaged or was replaced in any way, until it is removed. That includes one which a resume wrote again, and died before it had recorded. On separate machines, each reads the ledger of every job that it passes.
