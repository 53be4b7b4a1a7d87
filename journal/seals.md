# Seals, and publishing in two phases

2027-01-05

## The problem
We knew an output by a mark, a header, a size and the names of its variables. All of these say that a job once wrote it, and none that it is still what the job wrote, so a second run destroyed corrections.
And each output was finished and renamed before the next was looked at. [The bugs](bugs/README.md) of the group `output` have the cases. We chose by reasoning, and measured nothing.

## Where a hash of the contents is kept
| option | verdict |
| --- | --- |
| In the modification time | It says nothing of the contents, and `touch` breaks it. |
| In an attribute | Attributes would then depend on the storage, and a CSV has none. |
| Always in a file beside the output | It survives `cp -r`, but every good run would leave a hidden file. |
| **With the output, wherever there is room** | Chosen. A Zarr store has it as white space after its root's JSON, an object in its metadata, and a file in an extended attribute. Only without those is there a file beside it. |

The hash covers the name, so that a copy which the user has put aside stays. Every machine checks an output at the start, so a large one passes there if its times show no change. The writer always reads it.

A store that has lost a chunk is now refused, where it used to be replaced. Zarr removes a chunk that the user fills with NaN, so the loss cannot be told from an edit.

## Drafts
A draft without a name (`O_TMPFILE`) cannot be damaged by name, but NFS has none, and that is where other machines can reach a draft. So the writer reads back what it wrote.

## Buckets
- **Two kinds of key.** A store cannot be switched at once if old and new chunks have the same keys. Zarr 3 has two encodings without slashes, and writers use them in turn.
- **Every write is a copy out of the attempt.** Staged pieces outlive a fence, so they are first copied into the attempt. Fencing empties that, and a late request finds no source.
- **Tombstones.** `If-Match` on a delete does not help if a later store has the same bytes under that key. So a key is first overwritten with a text that no other object has, and deleted if it is still that.
  Those of the last store's chunks [stay](bugs/open-store-in-a-bucket-turns-to-nan.md).
- **Claims** name the attempt, so the claim of a job that has failed holds nobody up.

A server that has read a copy's source, and stores it only after a later job has published, is beyond this. So each copy also has a condition on its target, which [not all servers heed](bugs/slow-copy-lands-on-a-later-store.md).

## Settled stores
2027-01-08. On a server without those conditions nothing can recall a copy, so the only safe course is not to write there again while one may be on its way. We chose by reasoning, and measured nothing.

| where to record that a copy may be on its way | verdict |
| --- | --- |
| A bit in the seal | The root is sealed before its own copy and the tombstones after it have been answered. A writer that dies before the root leaves no seal at all. |
| The claim stays | A claim also says that a store is half switched, and readers would find it in the store. A writer whose bucket is full could not rewrite it to say that all was answered. |
| **An empty object beside the store, for each attempt** | Chosen. It is put before the first copy, and deleted after the last answer, so a death leaves it by itself. Its key is never used again, so a late delete is harmless. Seals do not change. |

An answer is definite if it is a success, a status from 400 to 499, 501, or `SlowDown`. A reset, a stall and any other status are not. A job that failed with definite answers only, as on a quota, leaves the store settled.
A job may resume over its own markers, since its attempts copy the same chunks. The server is tested only if a marker is found, with three copies in the staging area: two whose conditions are false, and one whose condition holds. If it passes, the markers go.
Removing the store does not remove the markers, since the copy could land on a new store just as well.

The first release kept no such record. Its stores count as settled: refusing them would break every program that replaces its output, to guard against a copy that stays on its way through an upgrade.

## `finish`
The lease is renewed for as long as the process runs `finish`. We did not record the files as published before it, because a successor would then run `finish` on files that another had half changed.
Meanwhile the outputs are **lent** to it, which a hidden file beside each says. Sealing them again afterwards [lost data](bugs/edit-during-finish-is-replaced-later.md): nothing tells the work of `finish` from a user's, so the next writer keeps that version under another name.
What `finish` writes is not known beforehand, so it cannot be part of the job's attempts. Its writers fence each other instead: see `publisher_role.hpp`.

## In the simulator
A job has one or two outputs, whose disk may fill as either is sealed. `finish` may be slow, and adds to the outputs. A rename may be carried out up to 20 s after its sender has died.
A planted bug shows that each is found. The keys, claims and tombstones of a bucket are not modelled: `test_publishing.py` repeats every request to a real server late instead.

## What they cost
We measured that later: see [hashing each byte once](hash-once.md), and [the formats of seals](seal-format.md).
