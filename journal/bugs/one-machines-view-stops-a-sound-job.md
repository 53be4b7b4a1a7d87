# A machine that could not see its files stopped a sound job on all

Group: identity. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the fix by which [one machine's refusal stops the others](one-machine-refuses-and-the-rest-mix-old-and-new.md), which brought it.

**How it showed.** A machine returned to a running job with another value of a variable in its environment. It was rightly refused. But the other machine, where nothing had changed, stopped with status 2 too.
A disk that is not mounted yet after a reboot looks the same to the machine.

**Cause.** A report said only that something had changed, and the others took its word.

**Fix.** The report carries the machine's notes. Each launcher compares them, and its own, with what it sees, and passes over the report if all agree. It does so again before it writes an output.
So a file that has been restored no longer needs the machine that reported it either.
[A later fix](a-report-that-cannot-be-examined-stops-a-sound-job.md) examines the samples of C++, and notes of over 1 MB.
[A report still holds](a-report-about-own-copies-stops-a-sound-job.md) if each machine has its own copy of a noted file that is too large to hash, since the copies' times differ. The saved work is kept.

**Test.** `test_resuming_on_nodes.py::test_a_machine_that_returns_with_another_value_neither_uses_it_nor_stops_the_job`. By hand: a folder that is hidden from the returning machine, a file that has really changed, and one that was restored.

**Review.** A reviewer resumed two machines together after a file of one was removed, or edited with its size and time kept, and after a variable that one had read was set on both. Both were refused each time.

**Cost.** A register `change-N` holds up to 1 MB. Each launcher that reads one looks at the files that it names.
