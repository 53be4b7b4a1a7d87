# A job outlasted its grace while the bucket of its output was silent

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of recorded histories. It broke promises 60 and 245.

**How it showed.** A census wrote to a bucket whose server had stalled. After SIGTERM with `--grace 5`, one machine stayed for 135 s, until its requests had timed out.

**Cause.** The timer of the grace was armed only if the watch returned, and not if it threw, which is how it stops a job. The timer was also deleted before the outputs were torn down, it sent a SIGTERM that any living `StopSignals` swallowed, and a job on one host had none.

**Fix.** The handler of the first signal arms one timer, which has a signal of its own. At 95% of the grace it prints the last words, ends the launch's processes and exits.
`LastWords` outlives the outputs, the machines and the ledger's client, and also covers the hashing of input after a stop. Once the watch has a verdict, that becomes the last words, with its line of JSON and its exit status. So a machine that has left still exits with 0.
The watch counts its own nine tenths from the signal, and no longer from when it noticed it.

The timer runs only if the signal would have killed the process. So Ctrl-C never ends a notebook's kernel, and a program with its own handler keeps control.

**Test.** `test_grace.py::test_nodes_end_in_time_though_their_outputs_bucket_is_silent` and `test_a_job_on_one_host_ends_in_time_though_its_outputs_bucket_is_silent`.

**Cost.** A job on one host that finishes its analysis after the signal used to publish for as long as that took. Now it stops at the end of the grace, and the resume publishes. The launcher takes the signal `SIGRTMAX - 3` for itself.
