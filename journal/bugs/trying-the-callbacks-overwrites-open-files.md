# A resume of a C++ job overwrote files that `main` had opened or mapped

Group: identity. Kind: lost data. Rank: 3. State: fixed.

**Found by.** The developer of [an earlier fix](trying-the-callbacks-overwrites-their-files.md), by reading.

**How it showed.** The resume of a finished job wrote an early round's byte to a file that was open for writing, and to one that was mapped.

**Cause.** The trial's filter sees neither a plain `write` nor a store to memory.

**Fix.** In the trial, such descriptors lead to `/dev/null`, and a store to a mapped file ends the process.

**Test.** `test_identity.py::test_trying_the_callbacks_changes_no_file_that_the_program_has_open`

**Cost.** A changed value is not noticed in a round whose callbacks write to a mapped file.
