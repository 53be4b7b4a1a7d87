# On Debian, `--listen $(hostname)` left the job on one machine

Group: progress. Kind: broken promise. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The others never joined, and nothing was committed.

**Cause.** The machine's own name means 127.0.1.1 there.

**Fix.** With several machines, a name other than `localhost` that means loopback stands for the machine's one network address.

**Test.** `test_host_limits.py::test_a_host_name_that_means_loopback_on_its_own_machine_stands_for_its_network`

**Cost.** On a machine with several networks such a name is refused, with their addresses.
