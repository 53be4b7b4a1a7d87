# The launcher has one lease

2027-01-05

## The problem
Three parts of the launcher each had their own answer to "who acts if the one in charge falls silent?".

| role | claim | sign of life | durations |
| --- | --- | --- | --- |
| the writer of the output | none, so both holders could act | it rewrote the coordinator's status | 2 s, 10 s, and two unnamed |
| the leader between two jobs | a directory for each takeover, but none for the first leader | a file | 0.5 s, 10 s and a poll |
| a part of shared work | a register for each takeover, and one for the result | none | 3 s, and two for polling |

None was under a simulator, and the first could not say who was *about* to write, which [publishing](publishing.md) needs.

## The choice
`RoleLease` keeps a role's history in a chain of write-once registers. Each entry is a claim, or says that the work is done and carries a note. Finishing and taking over
both write the next register, so one compare-and-swap decides between them. With a separate register for "done", a holder that had been replaced could still have finished.
Signs of life go in a small value beside the claim, so an earlier holder cannot keep a later claim alive.

Three durations replace eight: a lease lapses after 2 s of silence or 10 s without progress, and waiting launchers poll at one rate. The first two double each time that a launcher returns to a role.
A takeover now makes the earlier writer fail, so two writers whose last `fsync` took 15 s would otherwise replace each other for ever.

**Our first rule doubled them with every takeover, and that was wrong.** Each resume that fails for a full disk leaves claims behind, so after five of them a holder waited for half an hour.
One of three million simulated seeds ran out of time that way. Only shared work still counts every takeover, since its chain lasts for one launch and all machines wait for it.

| role | its registers | what differs |
| --- | --- | --- |
| publisher | the job's ledger | Only the two holders use it. |
| leader | the sequence's shared directory | It lapses after 10 s, since a stalled file system would make the script go on twice. Every machine polls it, so it stays out of etcd. |
| a part of shared work | the job's ledger | It is neither renewed nor synced, since every machine may hold one. Any machine that finishes may record it, as the results are alike. |

A machine makes as many calls for shared work as before. Its first takeover comes after 2 s and not 3 s, so a slow inspection is repeated somewhat sooner.

The lease that guards a job's *directory* where the file system has no locks (`storage/lock.hpp`) stays. It excludes a second process for safety, which a role's lease never promises.
