# One damaged file made three sound etcd disks useless

Group: commits. Kind: lost data. Rank: 3. State: fixed.

**Found by.** A reviewer of durability, by reading.

**How it showed.** With `--ledger etcd` and an empty `members.json`, a resume was refused, and told to run the job anew.

**Cause.** The members' ports and the identities of their disks were in that file alone.

**Fix.** It has a spare copy, which is read if it is missing or does not parse. Damage that leaves valid JSON is not noticed here.

**Test.** `Etcd.ResumesWithADamagedListOfMembers`

**Cost.** One more small file is synced whenever a member starts or stops.
