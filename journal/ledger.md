# The two ledgers

**Problem.** The ledger holds a job's *record*: its members, its placement and its last commit. All safety
rests on the *swap*, a write that fails if another has come first (compare-and-swap). It must take no lock,
answer or give up within 2 s, and never go back in time unnoticed. A trivial job makes about four swaps and
should end in 0.3 s.

**Choice.** Two kinds behind one interface. In a directory, a swap makes the next numbered file with `link`,
which fails if the name exists. In etcd it is a transaction. Each also keeps the *pulse*, the coordinator's
sign of life, which is written without comparing.

Times are from `bench/storage`, on a busy shared host (load 3 to 9 on 32 cores unless said), in ms.

| median | directory | etcd, three members on loopback, TLS |
| --- | --- | --- |
| first swap | 3.1 | 8.9 |
| swap of 2 kB | 0.84 | 2.0 |
| read of a known version | 0.06 | 1.3 |
| start the cluster, and again from its disks | | 289, 185 |

Each kind is three blocking calls. One wrapper gives each call its own thread, so a pulse never waits for a
swap, and a fourth thread completes whatever hangs. It cannot cancel a system call, so it leaves it behind.

## Directory
- A reader probes for version + 1, and syncs the directory once for each new version that it sees: the
  writer may have stopped between its `link` and its sync.
- Records more than 16 versions old are emptied, and keep their names. A reader that finds one empty looks
  for a newer; if there is none, the record is damaged and there is no answer.
- A swap just after a pulse took 1.2 ms against 0.84. We blamed the flush that ext4 starts on a rename over a
  file, and tried `fallocate` to avoid it. In three pairs of runs both took 0.58 to 0.79 ms, with or without a
  pulse. So the plain rename stays. Under load 26 the gap was back (1.6 against 0.9), and is unexplained.
- The steps for NFS (open the directory before probing; compare inodes after a failed `link`) follow its
  documented behaviour. **They have not been run on NFS.**

## etcd
**Short tries.** A request that is sent as a member dies may hang. Time to the next successful swap when the
members are killed in turn, 18 kills, load 26:

| one try may take | median | most |
| --- | --- | --- |
| the whole call (1.8 s) | 1,830 | 1,855 |
| **300 ms**, growing after each timeout | **753** | 1,302 |

The first was a change of one constant, not committed. Repeating a swap is safe, but one that then fails its
compare may have lost to itself, so it is reported as unknown.

**Start-up took 2.15 s** when all three members were launched at once: each asks the others whether it has been
a member before, and they listen but do not yet answer. Launched one by one, each after the last has made its
log, they take 0.16 to 0.57 s.

**Linking libcurl** costs an empty program 3.3 ms at start (4.0 against 0.7; NetCDF costs 5.2). Nodes and workers
are forked, so a job pays once. That did not justify `dlopen`. It is initialised at the first request.

**etcd 3.4 logs a warning for every request** through the gateway with client certificates. We guessed that a
certificate without a common name would stop it; it does not. Our members log errors only.

**Quota.** With 25 records of 100 kB and 25 pulses a second, and compaction every 10 s, the database was 61 MB
after 20 s and 75 MB after 60 s, by when 150 MB had been written. Longer runs were not measured.

## When may an etcd member come back?
A member that returns with an old or empty disk can make etcd forget writes. This is about the three members
that `--ledger etcd` starts. Replacing every member that dies is simplest, and trusts no disk. But it needs a
quorum, so two deaths would end the job, and it takes about 6 s (etcd refuses `member add` until the others
have been connected for 5 s). So a member restarts on its disk if we can vouch for it, and is replaced
otherwise:

- Its log directory has the same inode and birth time. This is saved, so it holds across a resume.
- Its log reaches as far as it did at the launcher's last regular look (`EtcdCluster::tend`). This is not
  saved: after a loss of power it could name writes that were never synced, and condemn all three disks.
- It has not exited twice in a row by itself, as etcd does when it finds a bad checksum.

A new member gets a new peer port, so etcd's own list says which step of a replacement is next, whatever was
interrupted. 40 seeds of kills during a replacement (`tests/soak/etcd_members.sh`) lost nothing.

**What this cannot see:** log files overwritten in place with old ones while nothing runs (or with ones newer than
the last `tend`), and a rollback of the whole file system. Behind it stands the client, which refuses a reply from
another cluster, an earlier revision or another history of the record; but only a process that saw the later state can.

Four bugs were planted, and the tests caught each: `rename` for `link`, no sync of the directory, no check of the
log's length, and a client that accepts any history.

## Cached lookups and missing locks (2027-01-05)
**The problem.** A reviewer ran jobs under a preloaded library that imitates a shared file system. Where absent names were cached, a node that had
probed for `record-N` too early went on finding it absent. When the coordinator died, the survivors either took the ledger to have gone back and
exited, or stalled for as long as the cache lasted. Where `fcntl` has no locks, as on Lustre without `flock`, the error was ignored. A second set
of nodes then started on the same stores, and paused the job when it took over with an old index of them.

| option for lookups | verdict |
| --- | --- |
| List the directory at every read | Not built: names are never freed, so the cost grows with the job. |
| Link a real file to the name, to see if it is taken | Not built: if it is free, that makes a false record. |
| **Link the directory itself to the name** | It can never succeed, but the client looks the name up afresh and says `EEXIST` if it is taken. |
| **Make and delete a file before believing that a known version is missing** | NFS trusts its cache for the link above, but drops it when it changes the directory. |

A read now also starts from the version that its caller knows. Safety never rested on these reads, only on `link`.

For locks, refusing to run would have shut out such clusters, and a lock file that must be deleted by hand would have stopped every automatic resume.
So **a lease** takes the lock's place: numbered files, of which the newest names the holder. A holder on the same machine is looked up in `/proc`.
One on another machine loses the lease after 4 s without renewing it, and a store checks its lease before it makes or deletes a pack.

| on a busy shared host, one run each | 19c4ca3 | a0a3c41 |
| --- | --- | --- |
| absent names cached for 30 s, coordinator killed at 5 s | done at 54 s; both holders wrote the output | done at 12 s |
| no locks, the same nodes started twice | both sets ran, and the job paused when the first was cancelled | the second set is refused |

**This has not been run on NFS, Lustre or FUSE,** only under `tests/cluster/shared_fs.cpp`, which follows our reading of their clients. A mount whose
locks work on each machine alone (Lustre's `localflock`) cannot be told from a sound one.
