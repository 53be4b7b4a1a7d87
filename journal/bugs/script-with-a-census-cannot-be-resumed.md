# On one host, a script with `bw.census` could not be resumed

Group: scripts. Kind: broken promise. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The resume was refused at the census, or ran the census alone and exited with 0.

**Cause.** The census's process was not told of the resume, and recorded its own command.

**Fix.** The script chooses the census's directory as for any job, and hands that over with its own command (`command_job.hpp`).

**Test.** `test_resuming_scripts.py::test_the_printed_command_goes_on_from_the_commit`

**Cost.** A census of a Dataset that had to be copied is computed again by a resume, since the copy is gone.
