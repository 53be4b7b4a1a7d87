# A requeued batch script fails at one of its calls

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** In four ways, each of which ended the batch job. A requeued `resume blockwork-1` started again in `blockwork-1.2`, which was another call's. A census was refused because an earlier call had written its input again. A finished call failed because the nodes' disks were wiped. And other nodes did not go on from a result that was saved in the shared directory.

**Cause.** `blockwork slurm` passed over a directory only if its call had succeeded, took the next number unseen, and looked for a result only in the stores.

**Fix.** A requeued call passes over any directory that is another call's or that refuses it, and starts again if its finished result is gone. A saved result counts.

**Test.** The other four tests of `test_requeued_scripts.py`.

**Cost.** Such a call computes again.
