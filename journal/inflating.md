# From a file's bytes to decoded chunks

2027-01-08

## The problem
A census of deflated floats spent half of its processor time in libdeflate, and one of deflated int16 a third. We profiled it with `perf` on six files of
1 x 7 x 2400 x 3600 cells, with `--smooth 8 --blocks 6,1,8,8` and two workers. These are shares of the whole run, at 884a657f:

| input | decompressing | unshuffling | copying stored bytes | mapping | zeroing new pages |
| --- | --- | --- | --- | --- | --- |
| plain NetCDF | | | | 9 to 13% | 1 to 4% |
| deflated slices of floats | 50% | 6% | 2% | | 11% |
| deflated int16, in chunks of 1 x 7 x 341 x 720 | 36% | 1% or more | | | 12% |
| Zarr with zstd | 38% | | 3% | | |
| Zarr with Blosc and LZ4 | 11% | 9% | 4% | | up to 11% |

All figures on this page are from a virtual machine with a Zen 5, at a load of 70 to 130 on 32 hardware threads. So each thread shared its core, the time of one
program varied by 20% between runs, and only ratios from programs that took turns mean much. Nothing was timed on an idle core.

## Inflating
A decoder cannot look up a word until it knows the length of the one before. In a loop that does nothing else, that chain took 2.9 ns a token. With four chains
side by side it took 0.85 ns, with five 0.75, and with six it was no quicker, since x86 then runs out of registers. That is the limit for the decoding alone.

There are two places to find several chains.

**In several chunks.** A prototype for AVX-512 with VBMI2 decodes four or six streams in turn. It was 1.35 to 1.55 times as fast as libdeflate on chunks
of a few megabytes, and 1.65 on four copies of a slice, which flatters it. But it needs four stored chunks to be at hand, and the first of them is ready three times as late. Slices have 35 MB each,
and the census reads about two ahead for each worker. It would also do nothing for a chunk that a caller loads by itself. We did not build it into the cache.

**In one chunk.** A Huffman decoder that starts at a wrong bit soon falls into step. So five lanes start at five places of one block, with one table, and a lane's tokens
count from the first position that it shares with the true sequence. This needs no more chunks and about 150 KB of stack, and makes each chunk ready sooner. The cache does not know of it.
The price is about a tenth more tokens, which overlap or lie beyond the block's end. And in the low bytes of floats nearly all words have 8 bits, so
lanes fall into step slowly, and up to a fifth of such a block is decoded in one lane.

**We chose one chunk,** although the prototype is quicker where it can be fed. These are times as fast as libdeflate 1.14, in two runs each, with four lanes (58fc725d).
The first four inputs were used for tuning, and the others were not.

| input | libdeflate's ns for a byte | AVX-512 | AVX2 |
| --- | --- | --- | --- |
| synthetic floats with noise, shuffled, slices | 1.45 | 1.43, 1.28 | 1.24, 1.40 |
| the same in tiles of 512 x 512 | 0.92 | 1.28, 1.17 | 1.11, 1.26 |
| the same as int16, level 1, in GLORYS's chunks | 1.35 | 1.28, 1.20 | 1.22, 1.25 |
| real altimetry as it is published: int32, shuffled, level 4 | 0.70 | 1.10, 1.03 | 1.11, 1.08 |
| the same, not shuffled, level 6 | 1.38 | 1.33, 1.33 | 1.26, 1.36 |
| the same as int16, level 1 | 1.16 | 1.11, 1.06 | 1.01, 1.05 |
| the same, deflated by libdeflate | 0.75 | 1.04, 1.10 | 1.06, 1.14 |
| real output of POP, shuffled, level 4 | 1.15 | 1.31, 1.25 | 1.34, 1.27 |
| the same, not shuffled, level 1 | 1.70 | 1.20, 1.27 | 1.33, 1.39 |
| the same, deflated by libdeflate | 1.25 | 1.07, 1.12 | 1.19, 1.15 |
| synthetic floats, not shuffled | 2.44 | 1.46, 1.54 | 1.45, 1.59 |
| synthetic doubles, shuffled | 1.55 | 1.08, 1.22 | 1.07, 1.22 |
| tiles of 64, 128 and 192 cells a side | 1.9, 0.8, 0.95 | 1.24, 0.99, 1.24 | 1.25, 0.99, 1.19 |
| 29 MB of nothing but land | 0.08 | **0.94, 0.89** | **0.92, 0.99** |

A fifth lane then gave 0 to 7% more. A chunk of nothing but land is a tenth slower, which is 0.01 ns a byte. Streams of under 64 KB go to libdeflate, as do all on processors
without AVX2. That includes ARM, where we could not time it.

We had hoped for twice libdeflate's speed, and missed that. Decoding takes 40 to 60% of the time, and is near its limit above. Writing takes up to 40%, at about 60 instructions for a match, and
in the high bytes of real data nearly every token is part of one. libdeflate also loses less than we thought to its chain, probably because the core's other thread fills the waits.

### What we tried
The first version ran at 0.70 to 0.98 times libdeflate's speed. The early steps were timed against noise of about 8%, so their figures are rough.

| step | effect |
| --- | --- |
| four lanes with no spilled registers, a binary search for the common position, and a table for the header's code | from 0.70-0.98 to 0.83-1.06 |
| lanes of 1,280 tokens and not 512, in groups of five tokens for each load | to 0.94-1.18. The share that was decoded in one lane halved |
| a match's first 32 bytes by two shuffles, with no branch on its distance | about 12% on int16 and on altimetry |
| lanes of 3,500 to 4,000 tokens, so that one round covers one of zlib's blocks | 0 to 9% against half that length |
| prefetching the next input and output while decoding | 2 to 10% |
| tables of 11 or 13 bits, not 12; six tokens in a group | within 3%, but for six tokens on unshuffled altimetry, which lost 20% |
| six lanes | lost 3 to 6% |
| copies of 64 bytes | no gain, since their loads wait for more of the earlier stores |
| listing the matches first, and computing their distances in vectors | lost 3 to 7% |
| dropping one of the two stores for each token | 4% of the loop, in a model of it; not built |

Writing matches without checks while they are far from both ends of the output came last, and gave 3 to 13%. With it, the six inputs that we timed again (tiles, int16, altimetry
in three forms and unshuffled POP) ran at 1.12 to 1.36 times libdeflate's speed, and the altimetry as it is published at 1.17.

We first took the loop to be limited by its stores or by the cache, and spent several trials on that. The model of the loop showed that it was still the chain.
We should also have begun with the tool that we wrote last, which loads every variant into one process and lets them take turns on each chunk. It resolves 2% on a busy host.

### How it is kept safe
It checks the header, the size and the checksum. It declines incomplete codes, dictionaries, gzip's optional fields, streams of many short blocks and all damage, and libdeflate then decodes the chunk or
reports the error. A lane that is out of step only fills its own arrays. `inflate_fuzz` requires that whatever we take, zlib takes with the same bytes, also after the checksum has been
made to match our output, and that we take whatever zlib writes. The unit tests run each instruction set, cut a stream at every byte, and flip each of its bits.

## Unshuffling
The compiler's loop was already as quick as `memcpy` while in the cache. The cost was in [unshuffling in place](reading-speed.md), which copied pages of 4 KB to a tile first. One kernel on Highway now
takes a pointer for each plane, and the pages have 16 KB. These are ns for 8 bytes of floats, beyond those of writing them once:

| chunk | in place, before | in place, now | through a second buffer | `memcpy` |
| --- | --- | --- | --- | --- |
| 3.4 MB | 0.52 | 0.28 | 0.16 to 0.26 | 0.13 |
| 35 MB | 1.25 | 0.72 | 0.49 to 0.55 | 0.55 |

Pages of 32 KB were better for slices (0.49) and worse for chunks of 1 MB (0.43 against 0.22). The limit is the memory's speed, so the rest can go only if the census reads the planes themselves.

Blosc's library copies the planes that LZ4 could not compress, and then unshuffles. For its usual kind of chunk we now read the frame ourselves, and give the kernel those planes where they lie.
In two profiles of the census, unshuffling and copying fell from 1.03 and 1.02 times LZ4's own time to 0.60 and 0.71, which is about 0.4 ns a cell.
`blosc_fuzz` compares that with the library.

## Mapping
Uncompressed bands of about 2 MB were each mapped from their first page to their last, so no mapping covered a whole huge page. These are ns for mapping and unmapping 8 bytes:

| the file in the page cache was | exactly | **in whole huge pages** | touched, not populated | copied by `pread` |
| --- | --- | --- | --- | --- |
| read from its disk (ext4) | 0.55 | 0.08 | 0.30 | 0.35 |
| just written by HDF5 in large pieces | 0.63 | 0.19 | 0.45 | 0.75 |
| just written by `blockwork synth` | 1.05 | 0.94 | 0.79 | 0.79 |

Touching gains where pages are small, but would turn an error of the disk into a signal. A worker's largest resident size rose from 101 to 157 MB, since two neighboring mappings both count
the huge page that they share. The limit on memory goes by the proportional size, which counts it once.

## The whole census
These are processor ns for a cell, in three runs each, taking turns. Every catalog kept its bytes.

| input | 884a657f | with this page's changes |
| --- | --- | --- |
| plain NetCDF, read from its disk before | 7.96, 8.04, 8.53 | 7.72, 7.65, 8.15 |
| deflated slices | 23.96, 21.48, 21.68 | 17.77, 17.37, 16.50 |
| deflated int16 | 14.94, 13.15, 12.81 | 12.09, 11.81, 11.81 |
| Zarr with zstd, for which nothing changed | 14.69, 13.30, 13.68 | 13.45, 14.01, 14.20 |
| Zarr with Blosc and LZ4 | 11.68, 10.82, 10.86 | 10.48, 10.34, 11.97 |

The gain on Blosc is lost in this noise, and shows only in the profile. We had put copying, mapping, zeroing and polling at 3 ns a cell, and have removed about half a nanosecond of that.

## What is left
- **Zeroing** is paid once for each page of the cache, and so fades in a long record. With GLORYS's chunks the census reads a whole snapshot ahead, and a worker has 720 MB resident.
- **Stored bytes are copied** into the cache and read again later, both times from memory. If they are in the page cache, the decoder could read them just in time, for a gain of about 0.3 ns. That needs a new state of a chunk.
- **Polling** was 2.5% in the system's calls, and is a worker waiting for its neighbor. **zstd** is all in its library. We changed neither.
- In the inflater, we would next time it on idle cores and on ARM, and read each block's header more quickly, which takes 6 to 9%.
