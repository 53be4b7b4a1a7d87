# A private folder that was given the staging area's name lost files

Group: security. Kind: security. Rank: 2. State: fixed.

**Found by.** A reviewer of the fixes for security, as a second account.

**How it showed.** He renamed a folder of mode 700 in the project's folder to the area's name. `blockwork synth` deleted the files in its subfolder `markers`.

**Cause.** The folder passes for our own, which it is, and the cleaning up took every file in `markers` and every empty subfolder.

**Fix.** It takes only the names that markers and folders of pieces have.

**Test.** `staging_area_test.cpp`: `SwappedArea.AFolderOfOursThatIsGivenItsNameLosesNothing`

**Review.** A reviewer showed that [subfolders named `attempt-...`](a-folder-named-as-the-staging-area-loses-its-attempts.md) were still lost.

**Cost.** None.
