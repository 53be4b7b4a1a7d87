# `bw.census` returned a colleague's catalog

Group: security. Kind: security. Rank: 1. State: fixed.

**Found by.** A reviewer of the fixes for security, as a second account.

**How it showed.** In a project's folder he put his own directory in the place of the job's, just as the census ended. A script without `output=` got his 666 eddies.

**Cause.** The catalog lies in the job's directory, and Python read it by name.

**Fix.** The directory is held from before the census starts, and the catalog is read through that. It is still written by name, as any output is, so an earlier
swap should fail the call.

**Test.** `test_working_directory.py::test_a_census_returns_its_own_catalog_when_another_takes_its_directory`

**Cost.** None.
