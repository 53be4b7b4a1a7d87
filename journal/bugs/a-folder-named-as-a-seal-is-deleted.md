# A colleague had a job delete a private folder, by giving it the name of a seal

Group: security. Kind: security. Rank: 1. State: fixed.

**Found by.** A reviewer of the fixes for security, as a second account.

**How it showed.** On a file system without extended attributes, he renamed a folder of mode 700 in the project's folder to `.seal-...`. The next job deleted all
that was in it, and ended with status 0.

**Cause.** The new [seals](../seals.md) moved whatever had such a name into the attempt's folder, which is removed as a tree.

**Fix.** An earlier seal is renamed over an empty file, which the kernel refuses for a folder.

**Test.** `test_publishing.py::test_a_folder_that_is_given_the_name_of_a_seal_is_kept`

**Cost.** None.
