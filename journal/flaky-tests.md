# Tests that failed now and then

2027-01-04

## The problem
`make test` failed once in CI, through no fault of the change that was being tested. A test that fails one time in fifty cannot be found by running it again.

## The options and the choice
We first ran the whole suite six times on a busy host of 32 cores, which found nothing. Then we ran eight tests at a time, pinned
to two cores, which found failures at the first try:

    taskset -c 0,1 /usr/bin/python3 -m pytest -n 8 tests

That is now how we look for them. Before changing anything, we made each suspected cause happen on purpose.

| what failed | the cause | how we know | the fix |
| --- | --- | --- | --- |
| The test of Slurm's time limit | The test read the job's state twice, and took `SIGNALING` for a final state. | When we polled without a break, 6 of 8 jobs showed that state between two readings of `RUNNING`. | The test waits for a final state, and returns that one. |
| The test that damaged replicas do not end a pause | Two machines were partitioned and killed, and then the partition healed. Their kernels delivered the heartbeats that had been queued behind it. The coordinator learned of their replicas, let the job go on, and paused it again 0.2 s later. | With 0.6 to 1.5 s between the partition and the kill, 16 of 48 runs failed. With the fix, none of 48 did. | The test discards those packets before the partition heals, as a loss of power would. |
| Reading a job's log | A worker was killed in the middle of a `write`, which Linux ends at a page boundary. The node's next entry followed on the same line, and the report lost it. | The line ended at exactly byte 8,192. | Every reader takes the last entry on a line. A file for each worker would not be enough, since a full disk truncates entries too. |
| Nothing yet | Pids are reused quickly on a host that has only 32,768, so the session id of an ended job could belong to another test. | We saw it by reading the code. | The harness notices a reused pid. |

One thing was left as it is. A late heartbeat cannot be told from that of a live machine whose partition has healed, so it may end
a pause for a moment. Nothing is restored from the dead machine, and the job pauses again.

## Wrong guesses
Our first guess for the second row was that the [longer timeouts under congestion](congestion.md) had made dead machines count as
alive. But the logs had no entry about congestion.

## A replay log that took more than its limit
2027-01-05. `test_a_worker_keeps_no_more_for_replay_than_it_may` failed with a peak of 323 MB, where it allows 320 for a log of 256. Six more runs gave 303
to 324 MB, and 274 to 285 with huge pages switched off. A message of 1 MiB and its header went into a buffer of 1.125 MiB, the log counted only the message,
and in a huge page the unused eighth is real memory. The test was right. The log now counts its buffers, and large buffers have room for a header beyond their
round size. Six runs then gave 272 to 276 MB.

## A machine that could not spill, and finished all the same (2027-01-05)
`test_a_machine_whose_disk_takes_no_spills_loses_its_blocks_to_one_that_has_room` failed once in a full run, and once in 160 repetitions. The sum was right, but
the machine was never quarantined: its spills had failed, and it had then loaded all its blocks, beyond `--memory`. After a failed spill a worker is blocked, and
rests from spilling for 250 ms. If memory sufficed for a moment, the block was lifted and the rest was not, so the worker neither spilled nor waited. Both now end
together. The flaw is an old one, although 160 repetitions at 8436f47 did not show it. The test is unchanged, and a unit test has that sequence.

## A job that ends before its input is replaced
`test_an_object_that_changes_is_named[http-replace-deflated-...]` failed once, under the address sanitizer and a load of over 100 on 32 cores: the job ended with status 0.
Nothing holds that job while the test asks for its status and replaces the object, so it had most likely ended first. Its files were not kept, so we could not confirm that. The test is unchanged.
