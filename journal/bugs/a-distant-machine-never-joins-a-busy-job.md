# A distant machine never joined a job whose record changed often

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A developer, in trying [the fix for evicted machines on slow links](an-evicted-machine-never-joins-over-a-slow-link.md) with three machines. It broke promise 48.

**How it showed.** One machine's round trip rose to 8 s, and it was evicted. The other two made nine commits a second. Its connections were open again after about a minute, but in two runs it had not joined after 220 and 260 s.
In three other runs it joined, and was evicted as silent 25 s later.

**Cause.** A node that misses the coordinator keeps reading the ledger. Its record was therefore newer than every reply, by the time that the reply came. Such a reply was dropped, so the node went on missing the coordinator.
Its heartbeats said so, and the coordinator takes a machine that says so for silent. We first blamed TCP's slow start, since over 1 MB was queued for that machine. But it stayed out after the queue had drained.

**Fix.** A reply for an older record counts as hearing the coordinator, unless it is from before the node learned of the present one. Its orders are still ignored.
In three runs the machine then joined after 41 s, and stayed for the rest of the 300 s.

**Test.** `DistantMachine.JoinsAgainAlthoughTheLedgerIsAheadOfEveryReply`, in which a delay of 1 s is enough.

**Cost.** The job then waits for that machine in each round, as it does if the machine is there from the start. These three went from nine rounds a second to about one in 100 s.
