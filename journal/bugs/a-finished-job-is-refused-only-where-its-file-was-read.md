# A finished job's old result is given by the machines that had not read the changed file

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, on three nodes and under Slurm.

**How it showed.** A program of one job ended well. A file that one block had read was corrected, and the same commands were given again. One machine refused, but another printed the old answer with status 0. Under Slurm the refusal was not shown.

**Cause.** Each host notes only what its own workers have read. A holder gives a finished job's result at once, and waits for nobody to compare their notes.

**Attempts.** [If a later job was stopped, the refusal now reaches it](one-machine-refuses-a-finished-job-and-the-rest-go-on.md), and [every machine compares the notes of all](a-finished-jobs-notes-were-known-to-one-machine.md), which mends the case above.
These are left, unless the machine that read the file has reported it before another takes the result:

- The file is on that machine's own disk. No fix is possible without a wait: the others cannot see the change, nor tell a slow machine from one that is gone for good, without which they must give the result. A file that was removed looks the same to them, and so does one whose folder was swapped for an older one.
  [Under Slurm those two are mended](slurm-gives-a-result-that-one-node-has-refused.md) on the job's own file system.
- The machine died before it had shared that note. It now [shares its notes after each commit too](a-finished-job-forgets-a-dead-machines-files-and-anothers-variables.md), and variables of the environment are compared.
  That leaves a death in the moment between a commit, or the job's end, and the sharing; a dead machine's listings and absent files; and a machine that joined only after that death.
  A machine that has died with notes leaves the same ledger as one that had none. To refuse for both would end the resuming of any script that has lost a machine, so the commit itself would have to wait for each machine's notes.
- The machine's disk [refused that note until the job had ended](a-job-that-ends-without-its-notes-gives-its-old-result.md). It refuses the resume itself, unless its disk took no mark either, but the others do not know of the mark.
- All machines are new, in name as well as in store, and the change is to a variable, or is in the last job of a program with `--jobs-dir`. Each looks like [a machine that is only late](wiped-stores-pass-a-changed-variable-or-a-programs-last-job.md).
- The job is in C++, whose notes are samples of steps. We shared those at the job's end, and had each machine try them all. That caught a changed file whose block [happened to be sampled](resume-mixes-two-values-captured-in-cpp.md).
  But both machines then refused an unchanged job in which each reads its blocks' files from its own disk, so it was undone.

Three fixes are left to try, and none was built: a commit that waits for each machine's notes; recording in the ledger that a machine's notes are lacking; and for C++, trying the others' samples as the job ends, to learn which of them this machine can reproduce. For the other cases none is possible without a wait for machines that may be gone.

**Fix.** [Saved work now belongs to one launch](../launches.md): the ledger says which launch made a result, so every machine of another one refuses it, whatever it has read or lost.

**Test.** `test_identity.py::test_no_machine_of_a_new_launch_uses_the_saved_work`.

**Cost.** None.
