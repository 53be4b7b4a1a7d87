# A script that began before a `--from-start` joins it with what it had cached

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A developer, following a reviewer's lead.

**How it showed.** A script read a file through `functools.cache`, and was held up before its job. The file was changed, and another machine was given `--from-start`. The script went on and joined, and the answer mixed old and new.

**Cause.** Machines do not compare what a cache holds, and nothing tells a launcher that its script is older than the start.

**Attempts.** [A machine whose node had seen the earlier start now leaves](a-stalled-machine-joins-a-from-start-with-its-caches.md). That misses one that had seen no record yet, and a `--from-start` that found no commit to drop, which changes no record.
Left to try: have `blockwork node` read the count of starts before it runs the script, and count a start that drops nothing too.
That has not been built. It needs care: the machines that are given the option after the first also drop nothing, and if they were counted the first would leave.

**Fix.** [Saved work now belongs to one launch](../launches.md): a process has a ticket from before its script started, every `--from-start` is counted, and a process with an older count leaves.

**Test.** `test_identity.py::test_but_not_of_one_that_a_from_start_has_begun_meanwhile`.

**Cost.** None.
