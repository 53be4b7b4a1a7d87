# Hashing each byte once

2027-01-08

> **Continued.** [A later page](writing-in-parallel.md) has NetCDF read back once, and a staged chunk only by its maker.

## The problem, and how we knew
On 256 machines the 5.7 GB catalog came 22 s or more after two machines had every row. [The fixes for edited outputs and damaged drafts](seals.md), and
[that for crafted states](bugs/crafted-states-with-one-hash-replace-each-other.md), had been chosen without measuring. In a profile of the writer's machine at 7dd1fa42, SHA-256 cost about as much as Zstandard did, and the kernel more than either.

- The writer hashed the text with XXH3, read the file back to compare, and read it again to hash it with SHA-256 for the seal.
- A chunk of a NetCDF file went through SHA-256 three times in the writer, and one of a Zarr store twice.
- A blob went through SHA-256 where it was made, each time it was read from a store, and where it arrived.

**The roofline.** One core here does 1.7 GB/s of SHA-256, which is 0.6 s for a GB. The whole budget is 0.3 of about 4.4 s, and printing needs about 0.35 s. So SHA-256 cannot touch the text even once.

## The seal
It must be computed from what the pieces' makers know, and be checked later from the file alone.

| option | verdict |
| --- | --- |
| A hash of the pieces' hashes | The file does not say where its pieces end, and an extended attribute has no room for 65,536 offsets. |
| A tree over ranges at fixed offsets, as in BLAKE3 | A maker must know its offset, so all blocks would wait for a scan, and the bytes at each edge would have to travel. |
| Cuts that depend on the contents | The edges again, and each format would need its own rule. |
| **CRCs, which concatenate** | Chosen. The CRC of a whole follows from the CRCs and sizes of its parts, wherever they are cut. ISA-L, which we have already, computes them. |

A seal has no key, so whoever can edit an output could always seal it anew. It guards against accidents, and for those two CRC-64s with different polynomials are ample.
We took two because the ECMA polynomial has a period of only a GiB, and because files may embed CRCs of their own. The second costs 0.04 s for a GB.
Where a hash stands for bytes that nobody compares, it is still SHA-256: in a blob's name, and in the receipt by which a writer knows that a piece which was made again is the one that it has written.
[The formats](seal-format.md) has the details.

| output | who computes the checksum | what the writer reads back |
| --- | --- | --- |
| CSV, and the census's map | the writer, while the text is in its cache; the makers of packed rows never have the text | the file, once |
| Zarr, with staged chunks | the worker | each chunk once, to see that it is whole; it was twice |
| Zarr, with chunks that have travelled | the writer | only a file whose size or time has changed; the seal used to read all, and compared none |
| NetCDF | the writer | still twice: the chunks through HDF5, which also checks its index, and then the file for the seal |

Ranges that the page cache lacks are read with `O_DIRECT`, so that reading does not fill fresh pages.
We considered not reading a CSV back, on the word of inotify or of a lease. Neither sees another client of NFS, and a lease stalls whoever opens the file.

## Blobs
The name stays half of a SHA-256, but only the maker computes it. It also computes an XXH3, mixed with the name, which goes with the blob in messages and in the pack's header. Every check that used SHA-256 now uses that.
A crafted collision of the checksum gains nothing, since no blob is ever looked up or merged by it.

| option | verdict |
| --- | --- |
| Each store computes a checksum as it writes | It would vouch for damage between the worker and the disk, which SHA-256 used to find. |
| Some bits of the name are a checksum | Each bit makes a crafted collision of names cheaper, and there are only 128. |
| **The maker's checksum travels with the blob** | Chosen. It costs 8 bytes. The simulator's disk asserts that it arrives. |

## What each step gives
Four machines of one core each, on a busy host, ran `census --synthetic 512,1,2400,3600 --seed 91 --blocks 512,1,8,8`, which gives 0.78 GB. The builds took turns, and every catalog had the same digest.

| processor seconds for a GB on the writer's machine, with the kernel's; three runs | launcher | node |
| --- | --- | --- |
| 7dd1fa42 | 3.48, 3.28, 3.20 | 1.26, 1.06, 1.02 |
| the new seal, and one reading back | 2.03, 2.19, 2.12 | 1.06, 1.15, 1.03 |
| and [packed rows](one-writer.md), and the checksums of blobs | 1.20, 1.07, 1.02 | 0.78, 0.83, 0.71 |
| and one index of the store | 1.07, 1.07, 1.01 | 0.87, 0.78, 0.73 |
| **and a quicker printer, a lock around direct writes, and huge pages for direct reads** | 0.88, 0.85, 0.80 | 0.80, 0.75, 0.68 |
| a machine that holds no replica, before and after; one run | 0.14, 0.15 | 0.61, 0.48 |

The launcher needs 0.25 of what it did, and both together 0.35. Without what every machine spends, as the last row has it, that is 0.26.
The third and fifth rows each have several changes, which we did not time apart. The one index gains nothing that shows above the noise here.

| three runs each | 7dd1fa42 | now |
| --- | --- | --- |
| the launcher's seconds for a GB of NetCDF, 0.36 GB in all | 4.18, 4.27, 3.99 | 2.29, 1.98, 1.90 |
| for a GB of Zarr, 0.10 GB in all | 7.61, 7.31, 8.21 | 4.91, 4.71, 5.81 |
| a commit of the drill's 512 states of 1 MiB: user seconds for a GiB | 3.91, 3.91, 4.07 | 2.56, 2.37, 2.33 |
| the same with the kernel's | 6.12, 6.01, 6.11 | 4.84, 4.47, 4.37 |

The gain of commits is that of the blobs' checksums alone. It **misses** [the target of 1.5 s](commit-cost.md). Going by the addresses in a profile, the cipher has about 0.9 s of what is left, and the one SHA-256 0.7.

## The end of a small job
We looked for 0.3 s that small jobs were said to have lost since c3405da, and it is not there any more. A trivial drill on 4 machines of 4 workers takes 0.11 s from launch to exit, and 0.13 to 0.17 s at 7dd1fa42.
Of 16 separate machines, the last exits 0.09 s after a small catalog has appeared. But a machine that waits for the writer asks the ledger every 20 ms, plus 2 ms for each machine of the job. So 1,000 machines need 2 s to leave.

## What is left
- Nodes could pass on the word that a result is published, so that no machine polls.
- The reading back begins only after the last write, since damage may come until then. It takes as long as the disk needs for the whole file.
- NetCDF could be read back once, given the chunks' addresses. HDF5 1.10 searches its whole index for each one, and later versions have `H5Dchunk_iter`.
- The writer's node still puts the packed rows through the page cache, from which its launcher reads them. The kernel has two thirds of the node's time.
- A parallel writer needs only to send `Checksum`s, and to append them in order. It must then decide who reads back.
