# A later launch drops a commit that is set aside, without a word

Group: identity. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of a record of faults.

**How it showed.** Two of three machines died, and the survivor set their commit aside. A plain resume of that job of the analyst's code began at round 0 and dropped the commit, which `--unchanged` would have taken up.

**Cause.** The gate looked only at the present commit.

**Fix.** A commit that is set aside is saved work too, so such a resume is refused. A job that is still running, has no present commit, and has only machines of a later launch left, begins again as before.

**Test.** `Resuming.SavedWorkGoesOnlyToItsOwnLaunchOrToOneThatIsTrusted`.

**Cost.** None.
