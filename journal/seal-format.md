# The formats of seals

2027-01-08

[Seals](seals.md) says what a seal is for and where it is kept, and [hashing each byte once](hash-once.md) why there is a second format.
Every later release must verify both. `tests/python/test_seals.py` computes them from this page alone, and has outputs that the first release wrote.

## Common parts
- `H(x)` is the first 16 bytes of the SHA-256 of `x`.
- A count is an unsigned LEB128 number. A text is its count of bytes, and then those bytes.
- The **author** is `synth` or `report` for the files of those commands, and otherwise `job`. The **name** is that of the output, without its folder.
- A single file is one entry, whose key is empty. A Zarr store has an entry for each file, whose key is the path within the store.
  Files named `.DS_Store`, `._*` and `.nfs*` are left out. The root's `zarr.json` counts without its last 130 bytes, which hold the seal.
- The **digest** is `H` of the author, the name, the count of entries, and then each entry's key and value, in the byte order of the keys. It is read as two little-endian numbers of 64 bits,
  and written as 32 hexadecimal digits, the first number first.

## In a folder
| | the value of an entry | the seal |
| --- | --- | --- |
| format 1, of the first release | It begins as 16 zero bytes. For each range of 4 MiB of the file, it becomes `H(value + H(range))`. For the root's `zarr.json` it is `H(text)`. | the digest |
| format 2 | Three little-endian numbers of 64 bits: the file's size, and its CRCs with the reflected polynomials `c96c5795d7870f42` (ECMA) and `95ac9329ac4bc9b5` (Jones). Each CRC begins with all ones, and is inverted at the end. | the XOR of the digests that each entry would give alone, with `b10c0002` in place of its first eight digits |

A seal that begins with `b10c0002` is taken to be of format 2. One seal of format 1 in four billion does so too, and its output is then refused as edited.

A single file has the label `SEAL-TIME`. That is the value of its extended attribute `user.blockwork`, or the end of the name of a file `.seal-XXXXXXXX-SEAL-TIME` beside it, where the eight digits are the XXH32 of the name.
`TIME` stands for the file's size and time, and only lets the machines pass a large output unread at the start.
A store has its seal after the JSON of its root: a line feed, a blank or a tab for each of the 128 bits from the highest down, and another line feed. A tab is a one.

A Parquet folder has only format 2, with an entry for each file. It holds an empty file `_seal-SEAL`, which has no entry.
Because of the XOR, files can be added to a folder or a store, or removed from it, and the result sealed without reading the others. [Appending](appending.md) needs that.

## In a bucket
Apart from Parquet there is only format 1. The value of an entry is made of the MD5s that the server's ETags confirm, and those are already computed where the pieces are made.
A chunk's value is its MD5. A single file's is the MD5 of its parts' MD5s, and its seal is in the metadata `blockwork`. A store's seal has its second number shifted left by one bit, which says which kind of key its chunks have.

A Parquet table has format 3, which lies [inside the file](parts-by-errand.md), just before the footer. Its numbers are little-endian and have 64 bits. An MD5 is two of them: its first and its last 16 hexadecimal digits.

Here the *last part* is all that follows the full ranges of rows. If it is longer than the part before it, it is [sent in several](stores-as-they-are.md#parts-of-one-size) of that size.

1. For each part of the upload but the last: the offset at which that part ends, and its MD5.
2. The count of those entries, and the eight letters `bw-seal3`.
3. The 16 bytes of the digest. The value of its one entry is the MD5 of the last part, which holds all of this and the footer, with zeros in the digest's place.
