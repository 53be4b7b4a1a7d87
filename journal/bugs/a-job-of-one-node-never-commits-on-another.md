# A job for one machine never commits again once it has moved to another

Group: commits. Kind: broken promise. Rank: 2. State: open.

**Found by.** An independent check of the operator's tools (promise 250).

**How it showed.** Slurm requeued a job of one node on another node. It went on from the lasting copy, but saved nothing more, so each later preemption lost a whole allocation.

**Cause.** A commit could have one replica only if the job had one member, and the dead first node stays a member.

**Attempts.** b1946a12 let a machine with `--machines 1` commit alone. An independent check then saw one without the mount of the lasting copy start from the input, pass the old round, and give up the sound copy. That loses saved work, so it is undone. Left to try: only a replicated commit releases a copy that is set aside.

**To avoid it.** Ask for two nodes.

**Test.** `test_lasting.py::test_a_job_for_one_machine_keeps_saving_on_each_new_one`, which is expected to fail.
