# One seal for every output, and drafts without names

2027-01-05

## The problem
[A reviewer](reviews/output-search.md) showed that a job could still destroy an analyst's work with status 0. We knew an output by five signs: a mark inside it, a CSV's header, a hash of a store's variables,
a size in an extended attribute, and an object's metadata. Each had been added for one case, and none saw a changed cell, an edit that kept the size, or a derived file under the same name.
All of them answered "did a job once write this?", where the question is "is this still what a job wrote?".

## How to know that an output is unchanged
We chose by reasoning, and built only the last.

| option | verdict |
| --- | --- |
| A hash of the contents, inside the output | It would make plain copies ours too. But a CSV has no place for it. HDF5 lays out a NetCDF file itself, so the pieces' hashes do not give the file's, and the one writer would read it back. It would need a cheap stamp in front of it anyway. |
| Size, inode and time in an extended attribute | NFS 3 and many Lustre systems have none. |
| A file beside the output | Good runs are to leave nothing there, and `mv` would part the two. |
| A list in the user's home | Machines may share a folder and not a home, and then a second run is refused. It is kept only for file systems that can do no better. |
| **A checksum in the modification time** | Chosen. Every write resets that time, on every file system and from every machine, so it needs nothing else to compare with. |

The digits below the millisecond hold the checksum, so an edit passes once in a million times. All nine digits would make that a billion, but two outputs of one size within a second would then have the same time,
and a resume and the check of inputs tell files apart by size and time. Since the job sets a time that the clock will not give, there is no window in which an edit keeps it, which git's index has to guard against.

Sealing a file takes one `futimens` and reads nothing. A store takes one `lstat` for each chunk to seal it, and one for each chunk of the store that it replaces. A thousand machines must not all do that as they start, so each array has
a seal of its own, and they pass over those of more than 2,000 chunks. In an object store the root's metadata object carries a hash of its own text and of the other objects' ETags.

**What this gives up.** `cp` without `-p` loses the seal, so such a copy is refused and must be removed by hand. We prefer that to reading 5.7 GB, and for a CSV there is no other way.
A store that has lost a chunk is refused too, where a new run used to replace it: Zarr removes a chunk when a user fills it with NaN, so the loss cannot be told from an edit.

## Drafts
An inotify watch reported whoever closed a draft after writing to it. It missed other machines, open descriptors and truncation. A draft is now opened with `O_TMPFILE` and linked only when it is finished, so there is nothing to watch.
NFS has no such files, and there the draft is read-only. We did not use that everywhere, since root ignores modes, and jobs in containers run as root.

HDF5 calls `realpath` on a path that is a link, which fails for `/proc/self/fd/N` of a file without a name. An empty file under the name that Linux makes up satisfies it.

## Links
The user's own link under an output's name used to be followed, for the analyst who points `catalog.csv` at a larger disk. But a link is not what a job wrote, and it let one file have two names that no check compared.
It is now refused. A link to a folder serves that analyst as well.

## Resumes
A script may use one path in several jobs. Each later job used to leave a note of what it had published, and a resume looked for notes. That missed a path that was spelled differently, a death between the rename and the note,
and `bw.census`, whose job is another process. All three come from asking the *later* job. The earlier one can answer alone, since the ledger has the stamp of what it published. So the notes are gone, and `refuse_if_superseded` is the one check:
the name has that file, or nothing. The publisher makes it before it writes an output again, and a machine makes it before it goes on from a saved result.

- **The stamps come from the ledger.** Our first plan was to keep them in the saved result, as the row counts were. But a holder that has been replaced may still save its result, with the stamps of files that its successor has replaced.
- **The publisher checks before it claims its role.** At first it checked afterwards. The simulator then showed a resume that wrote a deleted output again and died before it had recorded that, so that the next resume refused the job's own file.
  Now a claim that is not done means that the check was passed.
- **A machine with a folder of its own may have last week's file there.** So what a machine saw before the job was settled passes too. After a resume it cannot know that, and refuses.
- **A lone job under `blockwork node` is not checked.** It has no later job, and either holder may be asked to write its output again on a disk of its own.
- **Maps and small reductions are known by their contents**, since a `finish` cannot be fenced, and a stalled holder may write them again. They have one staging area for each user and path, which the next writer clears.
  Making them part of the job's attempts would have fenced them, but then a death at any time in the job would leave a folder.

## A worker that outlived its launcher
While we tested this, a fault test once found a process still alive after its launcher had ended. The machine had been evicted, and began to start new workers 5 ms before its launcher saw that the job was over and killed the node.
A node noted a worker's id only after the fork, so the launcher did not wait for that worker. A test that slows the fork repeats the symptom. A worker now notes its own id, and holds a socket until it has, for whose closing the launcher waits.
