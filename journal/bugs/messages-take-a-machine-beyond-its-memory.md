# Messages and the values of a scan took a machine to several times its `--memory`

Group: base. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** Measuring each exception that the page on memory had made to promise 99.

**How it showed.** Under `--memory 300M`, 512 blocks that each sent 1.5 MB to distant blocks took 630 MB. A scan of 512 values of 2 MB took 1,281 MB.

**Cause.** Only states were spilled. Every block may send before any can receive, and a scan keeps a value for each block until the sums come back down.
Nothing bounded what a worker had queued for a peer that was busy, either. And the processes that a worker starts, such as its reader of remote input, were not measured.

**Fix.** A block that is spilled now also gives up the messages that wait for it, and its partial values. Each is read back, and checked by its hash, just before it is used.
While memory is short, a worker runs no block for as long as over a sixteenth of its share is queued for its peers. Its gauge counts its descendants. The two jobs took 261 and 238 MB.
A scan in groups of 32 still took up to 323 MB, since one block holds a whole group. So `auto` now keeps a group to a sixteenth of a worker's share.

Mapping the spill file in place of reading it back would have needed no change where values are used. But nothing would have checked them, and a failing disk would have killed the worker.

**Test.** `test_messages_in_memory.py`. The simulator spills values of any size whenever it makes memory short.

**Cost.** Such a job now writes its messages to the disk: the scan took 11 s in place of 9, in one run each on a busy host. A merge of large values may have more levels. Other jobs pay three tests of a pointer for each block and round.
