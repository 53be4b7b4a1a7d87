# One damaged etcd member blocked every resume

Group: commits. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** One flipped bit in e0's database made every resume fail, although two members were sound.

**Cause.** A wrong checksum did not turn the client to the next member, and nothing compared the databases.

**Fix.** The client asks the next member. A resume compares all keys and values of the three, and replaces one that differs from both others.

**Test.** `Etcd.ReplacesAMemberWhoseDatabaseIsDamagedAtAResume`

**Cost.** A resume waits for all three members to answer, for up to 10 s.
