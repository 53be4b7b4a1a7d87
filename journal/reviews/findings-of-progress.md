# Findings about progress that had no reproducer

2027-01-06

The reviewers of c3405da saw these once, or only by reading.

| finding | what became of it |
| --- | --- |
| A holder that is cut off from one machine is evicted 1,300 times. | The cause that was named is [fixed](../bugs/repair-keeps-choosing-a-broken-link.md). |
| With only the nodes' ports open, a job gets nowhere. | [Fixed](../bugs/job-with-only-the-nodes-ports-open-gets-nowhere.md). |
| The sample that may vote includes the dead. | Confirmed, and [fixed](../bugs/dead-sample-cannot-outvote-a-coordinator.md). |
| The smaller side has every replica, and the job stays paused. | [Fixed](../bugs/half-with-every-replica-stays-paused.md). |
| Status calls a running job paused if the ledger is slow. | [Fixed](../bugs/status-takes-a-slow-ledger-for-a-stopped-job.md). |
| 4,096 workers on six cores get healthy machines evicted as cut off. | Still unconfirmed: no idle host was free for such a run. A dialer gives up only if the peer's kernel does not answer, so the suspect is a listener's queue that abandoned handshakes have filled. `false_alarms.sh` evicted nobody on its crowded core. |
| 256 nodes on one core finish no round. | No bug: the idle nodes alone take that core. |
| If all machines hang in callbacks, the job waits for ever. | It cannot be told from a slow step, so it still waits. After 20 s, status and the terminal [name the machines](../../docs/bad-machines.md#when-nothing-advances). |
| A callback's forked children keep their worker's port and files. | They now [end with it](../bugs/children-of-callbacks-outlive-the-job.md). |
| A node with `--ports`, and the launcher at the end, wait without limit for a killed worker that is stuck in the kernel. | Still unconfirmed, and unchanged. |
| Under strict overcommit, the optional mappings are charged in full. | Still unconfirmed, and unchanged: the setting is the whole host's. |

## The two stalls in the check of the promises

Both seeds of [that check](promises-at-c3405da.md) were run again, once each, with the fixes of the listed bugs and at a load of over 100. Every promise was kept.

| seed | its lasting fault | before | after |
| --- | --- | --- | --- |
| 410132 | TCP is cut | one machine ran alone, and saved nothing | five takeovers with votes; the longest stall was 20 s |
| 410136 | large packets are dropped | it stood still for 68 s | the longest stall was 36 s |

`tests/soak/false_alarms.sh` evicted no healthy machine in its 80 runs. It counted four needless takeovers on the full link, where c3405da had five.

## Later leads

| lead | what came of it |
| --- | --- |
| A holder with a wiped disk that restarts within 2 s starves the sound one. | [Confirmed and fixed](../bugs/a-holder-that-keeps-failing-starves-the-sound-one.md). |
| `send_event` takes a record that is too large for sent. | By reading, no answer depends on it. A repeat could not succeed, the end is told by an event of its own, and the launcher then reads the ledger. With Linux's default limits it takes a record of over 400 kB, twice that of 1,000 machines. Launchers that do not poll the ledger would then show no progress, keep no copy of the record, and not wait for a commit after SIGTERM. Unchanged. |
| The rebalancer keeps moving blocks back to a machine whose large packets are dropped. | Not examined. |
