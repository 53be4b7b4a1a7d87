# When a script is run again, its own code reads the file that a later line has replaced

Group: scripts. Kind: wrong answer. Rank: 4. State: no fix is possible.

**Found by.** The design of [`exist_ok`](../records-that-are-ahead.md#the-rule-now).

**How it shows.** A script sums `out.nc` with xarray, replaces that file with `bw.compute`, and fails. Its resume sums the new file, and prints 12 in place of 1, with status 0.
The same holds for a census's append that was killed between two of its outputs: code before that call finds one of them extended.

**Cause.** A resume runs the script from its first line, and the earlier file is gone.

**Why no fix is possible.** Take two scripts that make the same calls of Blockwork, of which one also reads the file beforehand, in a library of C or in a child process. Without watching system calls, and the requests to a bucket, Blockwork sees the same of both.
The reading is over before Blockwork is first called, so it cannot be shown another file. To refuse both would refuse the resume of every script with a finished job that has replaced a file. Nor would that be enough: the script reads the new file just the same when it is run as a new one, and so does a serial program that has no Blockwork in it.

**The default.** Whatever can be seen is refused: an append that finds its part there, and a finished job whose output Blockwork itself has opened or read for this process.

**To avoid it.** Give a job an output that the script has not read.

**Test.** `test_records_that_are_ahead.py::test_nothing_shows_that_the_scripts_own_code_has_read_it`, which is expected to fail.
