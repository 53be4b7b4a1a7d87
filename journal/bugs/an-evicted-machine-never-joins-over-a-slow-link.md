# An evicted machine never joined again over a slow link

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of a recorded run. It broke promise 48.

**How it showed.** The round trip between two machines rose at once to 8 s. One was evicted, since that looks like a death at first. It had not joined again 150 s later, and the other saved nothing meanwhile.
With 4 s it joined after 150 s, by the chance that an old connection measured the delay.

**Cause.** For 20 s after a connection to a host has broken, a new one gets 1.5 s to be answered, and not 9. Each such try that failed counted as another break, so those 20 s never ended.
[The fix for a first connection](machines-never-join-over-a-round-trip-of-two-seconds.md) did not cover that.

**Fix.** The failure of a short try is not remembered. So a host that stays silent gets a full try after every 20 s, and the connection then measures the delay. No timeout is longer.
In one run each, with a true delay, two machines worked together again 55 s after a rise to 4 s, and 94 s after one to 8 s.

**What was no bug.** Over a steady round trip of 7 s, two machines made no commit in 100 s. A longer run of the same code made its first after 130 s, and later one every 41 s.
A commit takes about six round trips, and the first also waits for several connections in turn, each of which takes two and a half.

**Test.** `test_slow_connections.py::test_an_evicted_machine_joins_again_although_every_connection_now_takes_two_seconds`

**Cost.** In a partition of over 20 s, one try in about 14 is reported as failed after 9 s in place of 1.5. A healed network is found as soon as before.
A job whose rounds wait for every machine is slowed to the pace of one that joins over such a link, as it is if that machine is there from the start.
