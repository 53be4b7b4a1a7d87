# A declared file that changes under a job is not named

Group: identity. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** An independent check of the record of requests. It breaks promise 191.

**How it showed.** Every machine exited with 2 and "an input file has changed", but none said which.

**Cause.** A worker compared one hash of all the files' stamps.

**Fix.** It compares the stamps one by one.

**Test.** `test_naming_the_cause.py::test_every_machine_names_a_declared_file_that_changes`.

**Cost.** 24 bytes of memory for each file.
