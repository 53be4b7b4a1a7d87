# `make test` starves its own timed tests on a crowded host

Group: base. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** CI.

**How it showed.** Three tests that make 50 to 600 commits reached their limit of 120 s. The one whose output was kept was still committing, at round 100 of 101. Alone they take 8 to 28 s.
The stage of the cluster's tests took 1,094 s, where it takes 417 s with fewer workers on a host that is only busy.

**Cause.** Compilers and simulations ran beside those tests, at a low priority. That helps only while the machine has all its cores. A virtual machine that is given less time than that
spends it on whatever can run, and then all its processes wait alike. This is the likely cause: CI keeps no figure of the time that was taken from it.
With a quota of three cores, 12 loops at that priority made the two tests of etcd take 51 s in place of 15, and the third 69 s in place of 30.

**Fix.** Whatever computes runs first, side by side. Each stage with real timeouts then has the machine to itself. No test, limit or workload has changed.

**Test.** `make test` itself, and the measurement above. No test of the order of its stages was added.

**Cost.** `make test` no longer uses the time in which tests wait.
