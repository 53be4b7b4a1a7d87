# Ctrl-C killed a Python job that was publishing, and no command was named

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Sending signals at random moments to a script of two jobs, on one host and on two nodes. It broke promise 60.

**How it showed.** The script printed the traceback of a `KeyboardInterrupt`, and died of the signal. On separate machines it also told the others that it had failed. A resume gave the right answer.

**Cause.** The launcher counts Ctrl-C only while it watches the job. Afterwards Python's own handler has it, since nothing else can interrupt `finish`.

**Fix.** That is still so, but if the delivery then ends in an exception, the launcher counts the signal and raises the usual error in its place. A notebook still gets `KeyboardInterrupt`.

**Test.** `test_stopping_scripts.py::test_ctrl_c_while_a_job_is_published_names_the_command_that_resumes`

**Cost.** A script sees `bw.JobFailed` there, as it does for a Ctrl-C at any earlier time in the job.
