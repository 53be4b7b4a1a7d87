# `blockwork restart` said that the job would load its input, and went to the lasting copy

Group: progress. Kind: wrong message. Rank: 4. State: fixed.

**Found by.** A try of an old report, that a restart had paused again.

**How it showed.** A job had lost its machines, and the objects of its older lasting copy too. The command said that the input would be loaded again. The job went back to the copy, and paused again. A second restart finished it, with the right answer.

**Cause.** Going to the copy first is intended, since that saves work. But the command had one message for both cases.

**Fix.** It says where the job will go, and that a second restart helps if the job pauses there.

**Test.** `test_lasting.py::test_a_restart_says_whether_it_goes_to_the_copy_or_to_the_input`

**Cost.** None.
