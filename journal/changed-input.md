# Noticing that a file has changed

2027-01-05

## The problem

No cell of a file that changed during the run may reach the answer. We notice a change by a file's *stamp*, which is its size and
modification time. Each worker used to `stat` every file of the job once it had loaded its blocks, and the census checked a file
again after each read. That would overload a shared file system at the full size ([the counts](inspecting-once.md)). The aim was
two requests to the file system, in all, for each file that a worker reads.

## The options

| when a worker checks | requests for each file | is it safe? |
| --- | --- | --- |
| after every read | an open, and an `fstat` for each read | yes |
| when its blocks finish (d4f2139) | an open and an `fstat` | not if machines have copies of their own |
| **when it opens the file; and after every read if the file may be its own copy (4ccb89d)** | an open and an `fstat` on one host or a shared file system | yes |

In the last two, the machine that writes the output first checks every file once more, with a `statx` that bypasses the client's cache of attributes.

## A wrong guess

We built the second option first, and took it to be safe because the job would fail in the end. It stopped being safe on the same
day, when a failure on one machine came to mean [quarantine](quarantine.md), and
[chunks began to travel between machines](chunk-cache.md). If one machine's copy of a file changes, what it read may by then be in
a commit or in another machine's blocks. The job would drop that machine and go on, and the last check would look at a good copy.
We found this by reasoning while writing the documents, and did not reproduce it on that commit, where the test's worker happened
to check at the end of loading. With the check after each read taken out, the test
`test_what_was_read_from_one_machines_changed_copy_is_never_used` gets a wrong sum with status 0, three times of three.

## The choice

We chose the third option. Where all machines see one file, the last check is enough, since a stamp that has changed stays
changed. Where each has a copy, it is on a local disk, and there an `fstat` burdens no server. `statfs` tells the two apart, and
any file system that we do not know counts as local.

## What it costs, and what is left

- A file that may be a copy is never mapped, since a mapping cannot be checked before its cells are used. For uncompressed local
  copies that gives up what [mapping gained](chunk-cache.md), 6.6 against 8.8 processor seconds in the best case there. A check
  after each callback, before its messages leave, would win it back.
- On one host or a shared file system, a file that is overwritten after the workers have opened it may be noticed only at the end of the job.
- A Zarr array's stamp is a digest of the names, sizes and times of all its files. It is made when the job starts and before the
  output. A machine with its own copy lists that itself at the start, because an absent chunk is no error.

## A machine's own copy of a Zarr store

At first a change to such a copy during the run was noticed only if that machine wrote the output, and we had listed that as a
limit. It was a wrong answer. `test_nor_are_the_chunks_of_one_machines_changed_store` deletes or overwrites one machine's chunks
while the job waits, and got a sum of 64,876,724 for 103,799,962, with status 0.

| option | what is wrong with it |
| --- | --- |
| list the copy again before each commit, and before cells go to another machine | a listing of the whole store each time |
| keep every chunk's stamp | memory that grows with the input |
| refuse a chunk that is newer than the job's start | the file system's clock may not be ours |
| **refuse a chunk that is newer than the newest file at the start** | one `stat` for each chunk, on a local disk |

For an absent chunk we look at its directory, which a deletion changes. We compare the inode's change time, since `rsync` and `cp -p` set
the modification time back. The machine is then quarantined like any that cannot read its copy, and the others give the right sum.

## Stamps that cannot be put back

All of the above rested on "a stamp that has changed stays changed", which is false: `cp -p`, `rsync -a` and `tar` restore the size and the time. A review proved
a dozen wrong answers from that, and from taking any chunk that could not be opened for land. These rules replace the last two sections' choices.

- A stamp has a *version*. Where all machines see one file, that is its inode and time of change. The inode is left out on CIFS and on FUSE over a network, whose clients may make it up.
- Copies have different inodes, so their version is a hash of the contents. It is kept by inode, and made again only if that changes. A folder that the machine exports by NFS is no copy.
- The versions are in the fingerprint. So the ledger needs no record of a failed check: a file that was read unchecked can never have its version again, and a resume is refused.
- A job keeps its listing of each Zarr array (`ChunkListing`), and compares every chunk with it. We had rejected that for its memory, which is about 70 bytes for each chunk.
  A listing that machines share has only two bytes of each version, so that it fits in a register; the last check compares the whole.
