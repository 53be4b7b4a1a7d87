# On separate machines, a program could not be resumed once a finished job's input had been restored

Group: scripts. Kind: lost data. Rank: 3. State: fixed.

**Found by.** The author of [the fix for jobs that are not re-readable](some-restored-input-still-strands-a-job.md).

**How it showed.** A script was stopped in its second job. The file that its first job had read was copied away and back with `cp -a`. The resume was refused with status 2, even with `--unchanged`. It takes a shared file system or a single machine, where a file is known by its inode.

**Cause.** A finished job is known by the fingerprint in its saved result, which `InputNote` does not reach.

**Fix.** The machine that saves a result also notes that fingerprint under one without the files' versions, with their paths and the job's place. A resume that finds it asks for `--unchanged`, and then goes on under the old fingerprint. The word is needed once, and never overrules a version that stands for contents.

**Test.** `test_resumed_input.py::test_so_is_a_script_on_a_node_whose_finished_job_has_read_that_input`

**Review.** A reviewer changed a small input's cells after a script's first job had read it on two nodes, with a new time and with the old one. Each resume was refused, even with `--unchanged`, and went on from the commit once the old file was back. A script that replaced its input between two equal jobs, under the old size and time, got the new answer.

**Cost.** One more synced file in the program's directory for each job that reads files. A resume that also skips an earlier job, or writes an output again that this job has read, is still refused, and keeps its commits.
