# A third search of security

2027-01-06, by a reviewer who wrote none of it. It was short, and aimed at the files and registers that are new since 5b6c6f27.

**Two finds: one of security, and one broken promise.** Both are fixed. No second reviewer has attacked those fixes.

| kind | find |
| --- | --- |
| security | [Notes in the ledger showed states, and hashes of passwords](../bugs/notes-in-the-ledger-show-states-and-hashes.md). It came with two recent fixes |
| broken promise | [A refused `--share-with` removed an ACL](../bugs/refused-sharing-strips-an-acl.md) |

## Tried in vain
- Two nodes ran with `--share-with` and `--jobs-dir` under umask 0, and one reported a change. The group could read status and logs, but no register, no `noted-*` file and nothing in `job-sequence`. Others could read nothing, and no file let either write.
- A password that a callback had read from the environment was in no file in the clear.

## Left as it is
- `change-N`, the objections and the record are not authenticated. [No safety is promised](../../docs/promises.md) from whoever can write to the ledger. By reading, a forged report can only stop a job, but a forged withdrawal can let it mix old and new.
- Nothing checks that a seccomp filter was installed. `libs/io/confine.hpp` says what the reader of headers then lacks, and [an open bug](../bugs/trials-run-callbacks-of-committed-rounds.md) what the trials do.
  Leaving out the trials there would let a resume mix captured values, which is worse. This was only read.

## Leads
- A report names the changed file or variable in the clear. By reading, the index of the input names files in the ledger too.
- Nothing was run with a ledger in etcd or a bucket, or under Slurm. `Relaunch` and the registers of first fingerprints were at most read.
