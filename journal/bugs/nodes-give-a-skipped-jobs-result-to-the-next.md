# On separate machines, a program that skipped a finished job got that job's result for the next one

Group: scripts. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** A sweep in C++ that skips the cases whose file is there was stopped in its second job, on two nodes. The resume wrote the first case's answer for the second, with status 0. A Python script that skipped a job was refused.

**Cause.** [The fix for local machines](resume-gives-a-commit-to-another-job-of-the-program.md) had not reached `JobSequence`, which still found a job by counting launches.

**Fix.** Before any machine runs a job, the shared directory notes its identity and how many `Job`s the program had made. A machine finds its job by those, by the same rule as on local machines, and passes over the finished ones before it.
If no later job had begun, one machine takes the leader's role and goes on. A program that skips an unfinished job is refused, and keeps its commit.

**Test.** `test_sweeps.py::test_the_command_that_nodes_print_resumes_all_their_jobs` and the one after it; `test_between_jobs.py::test_a_script_on_separate_machines_may_skip_a_finished_job` and the one after it.

**Review.** A reviewer ran the first case again, and tried a late machine, `Job`s made in `finish`, one skipped of three equal jobs, and a skipped last job under Slurm. All gave the right answer.
A sweep in C++ that took up a case that it had skipped at first was refused, and so was a directory of 5b6c6f27, which that version then resumed. [A refused launch misled later ones](a-refused-skip-misleads-later-resumes-on-nodes.md), which was mended.
A script that does not even make its finished job is refused, as if it had changed, if no later job had begun.

**Cost.** One more small file is synced for each job. A program in C++ that skips a case before it makes its `Job` must still tell its cases apart with `add_to_fingerprint`.
