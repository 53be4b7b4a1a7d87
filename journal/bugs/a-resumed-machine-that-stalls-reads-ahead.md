# A resumed machine that stalls after an append reads ahead through `bw.open`

Group: scripts. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of outputs, as a part of [a wider bug](a-resumed-script-reads-ahead-in-a-record-of-compute.md). It breaks promises 6 and 8.

**How it showed.** Two resumed machines passed a finished append. One stalled, while the other made the next append and died. The first then opened the record with `bw.open`, took over, and printed the later length, with status 0.

**Cause.** The record was not ahead when the machine passed the first append. It then passed the second too, as any machine does that is still catching up.

**Fix.** Blockwork's calls tell the engine when such a machine opens the record. It then passes no append to that record which has ended since its command was given, and leaves the program. What an append returns does not count as opened.

**Cost.** A late machine that opens the record, and then misses the next append, must be started again. While a machine catches up, each call looks through its arguments once more.

**Test.** `test_overtaken_machines.py::test_a_resumed_one_passes_a_new_append_only_with_the_word`.
