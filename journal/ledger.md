# The two ledgers

2027-01-04. [The last section](#cached-lookups-and-missing-locks-2027-01-05) was added on 2027-01-05.
A third kind has [its own page](object-ledger.md).

## The problem
The ledger holds a job's *record*: its members, its placement and its last commit. All safety rests on changing the record by compare-and-swap, which is
a write that fails if another write has come first. A compare-and-swap must take no lock, it must answer or give up within 2 s, and the ledger must never go
back in time without our noticing. It must also be quick, since a trivial job makes about four of them and should end in 0.3 s.

## The choice
There are two kinds of ledger behind one interface. In a directory, a compare-and-swap creates the next numbered file with `link`, which fails if the name
already exists. In etcd it is a transaction. Each kind also keeps the coordinator's status, which shows that the coordinator is alive, and is written without
comparing.

Each kind consists of three blocking calls. One wrapper gives each call its own thread, so that writing the status never waits for a compare-and-swap. A fourth
thread reports a timeout for any call that hangs. It cannot cancel a system call, so it abandons it.

Times on this page are in ms, from `bench/storage`, on a busy shared host (load 3 to 9 on 32 cores unless we say otherwise).

| median | directory | etcd, three members on loopback, TLS |
| --- | --- | --- |
| first compare-and-swap | 3.1 | 8.9 |
| compare-and-swap of 2 kB | 0.84 | 2.0 |
| read of a known version | 0.06 | 1.3 |
| start the cluster, and start it again from its disks | | 289, 185 |

### The directory
- A reader looks for the file of its version + 1. It syncs the directory once for each new version that it sees, because the writer may have stopped between
  its `link` and its own sync.
- Records that are more than 16 versions old are emptied, but keep their names, so that no name can be linked twice. A reader that finds an empty record looks
  for a newer one. If there is none, the record is damaged and the read gives no answer.
- For NFS, we open the directory before looking for a file, and compare inodes after a failed `link`. Both steps follow its documented behavior. **They have not
  been run on NFS.**

## The options that were measured for etcd
**How long one try may take.** A request that is sent just as a member of etcd dies may hang. We killed the members in turn, 18 times, at a load of 26, and
measured the time to the next successful compare-and-swap.

| one try may take | median | most |
| --- | --- | --- |
| the whole call (1.8 s) | 1,830 | 1,855 |
| **300 ms**, growing after each timeout | **753** | 1,302 |

The first row was a change of one constant, and was not committed. It is safe to repeat a compare-and-swap. But if the repeat fails its comparison, it may have
lost to its own first try, so its outcome is reported as unknown.

**Starting the members.** When all three members were launched at once, starting took 2.15 s. Each member asks the others whether
it has been a member before, and at that moment they are listening but do not yet answer. We now launch them one by one, each
after the one before has created its log, which takes 0.16 to 0.57 s.

**Linking libcurl** adds 3.3 ms to the start of an empty program (4.0 against 0.7; NetCDF adds 5.2). Nodes and workers are forked,
so a job pays that once, which did not justify loading it with `dlopen`. It is initialized at the first request.

**The size of etcd's database.** We wrote 25 records of 100 kB and 25 statuses a second, with a compaction every 10 s. The
database was 61 MB after 20 s and 75 MB after 60 s, by which time 150 MB had been written. Longer runs were not measured.

## When may a member of etcd come back?
A member that returns with an old or empty disk can make etcd forget writes. This section is about the three members that `--ledger etcd` starts.

The simplest rule is to replace every member that dies, which trusts no disk. But replacing needs a quorum, so two deaths would
end the job. It also takes about 6 s, because etcd refuses `member add` until the others have been connected for 5 s. So a member
restarts on its own disk if that disk passes three checks, and is replaced otherwise.

- Its log directory has the same inode and birth time as before. We save these, so the check also works across a resume.
- Its log is at least as long as it was at the launcher's last regular check (`EtcdCluster::supervise`). We do not save that
  length. After a loss of power it could count writes that were never synced, and all three disks would then fail the check.
- It has not exited by itself twice in a row, as etcd does when it finds a bad checksum.

A new member gets a new peer port. So wherever a replacement was interrupted, etcd's own list of members says which step comes
next. We ran 40 seeds of kills during a replacement (`tests/soak/etcd_members.sh`), and nothing was lost.

**These checks cannot see** log files that are overwritten in place with old ones while nothing is running, or with ones that are
newer than the last regular check. Nor can they see a rollback of the whole file system. The client is a second line of defense:
it refuses a reply from another cluster, from an earlier revision, or with another history of the record. But only a process that
saw the later state can do that.

We planted four bugs, and the tests caught each: `rename` in place of `link`, no sync of the directory, no check of the log's
length, and a client that accepts any history.

## Wrong guesses
- In a directory, a compare-and-swap just after a write of the status took 1.2 ms against the usual 0.84. We blamed the flush that
  ext4 starts when a file is renamed over another, and tried `fallocate` to avoid it. In three pairs of runs both versions took
  0.58 to 0.79 ms, whether or not the status had just been written, so the plain rename stays. At a load of 26 the gap was back
  (1.6 against 0.9), and we cannot explain it.
- etcd 3.4 logs a warning for every request that comes through its gateway with a client certificate. We guessed that a
  certificate without a common name would stop that, and it does not. The members that we start log only errors.

## Cached lookups and missing locks (2027-01-05)
### The problem
A reviewer ran jobs under a preloaded library that imitates a shared file system, and found two faults.

Such a file system may cache the fact that a name is absent. A node that had looked for `record-N` too early then went on finding
it absent. When the coordinator died, the survivors either concluded that the ledger had gone back in time and exited, or stalled
for as long as the cache lasted.

Where `fcntl` has no locks, as on Lustre without `flock`, we ignored the error. A second set of nodes could then start on the same
stores. When it took over, its index of those stores was out of date, and the job paused.

### The options and the choice
| option for lookups | verdict |
| --- | --- |
| List the directory at every read. | Not built. Names are never freed, so the cost would grow with the job. |
| Link a real file to the name, to see whether the name is taken. | Not built. If the name is free, that creates a false record. |
| **Link the directory itself to the name.** | This can never succeed, but it makes the client look the name up afresh, and it gives `EEXIST` if the name is taken. |
| **Create and delete a file before believing that a known version is missing.** | NFS trusts its cache even for the link above, but drops the cache when it changes the directory itself. |

A read now also starts from the version that its caller knows. Safety never rested on these reads, only on `link`.

For locks there were three options. Refusing to run would have shut out such clusters. A lock file that must be deleted by hand
would have stopped every automatic resume. So **a lease** takes the place of the lock. It is a series of numbered files, of which
the newest names the holder. A holder on the same machine is looked up in `/proc`. A holder on another machine loses the lease
after 4 s without renewing it, and a store checks its lease before it creates or deletes a pack.

| on a busy shared host, one run each | 19c4ca3 | a0a3c41 |
| --- | --- | --- |
| absent names cached for 30 s, coordinator killed at 5 s | done at 54 s; both holders wrote the output | done at 12 s |
| no locks, the same nodes started twice | both sets ran, and the job paused when the first was cancelled | the second set is refused |

The raw figures of these four runs were not kept.

**This has not been run on NFS, Lustre or FUSE.** It has run only under `tests/cluster/shared_fs.cpp`, which follows our reading
of their clients. A mount whose locks work only within each machine (Lustre's `localflock`) was at first [taken for a sound one](bugs/local-locks-keep-out-no-other-machine.md).
