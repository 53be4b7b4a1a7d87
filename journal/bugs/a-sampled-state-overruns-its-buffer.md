# A sampled state was written past the end of its buffer

Group: identity. Kind: crash. Rank: 2. State: fixed.

**Found by.** CI, under the address sanitizer, once [a fix](lost-land-outside-the-first-plane-is-water.md) had changed the size of the census's state.

**How it showed.** Workers of small censuses died of a heap buffer overflow in `Sampler::begin`. Without the sanitizer the same tests passed.

**Cause.** The state was measured behind the round's start, and then written alone. `Bytes` are padded to a multiple of 8 from the beginning, so the two sizes could differ by up to 7 bytes. That held for any C++ job whose state has `Bytes`.

**Fix.** The state is measured first.

**Test.** `test_census_joining.py::test_a_dated_mask_file_is_no_missing_snapshot` and 13 others of that file, under the address sanitizer.

**Cost.** None.

**Review.** A reviewer read every other place that measures with a `Writer` and then writes: saved blocks, frames, messages, `to_bytes`, sorted containers, split floats, the trace of `--check` and the end of a sample. Each measures from the offset at which it writes, so none has this fault.
The reviewer did not run the sanitizer, without which no test shows the bug.
