# A call on variables in the order of a set is not resumed

Group: identity. Kind: broken promise. Rank: 4. State: open.

**Found by.** An independent check of resumes. It breaks promise 180.

**How it showed.** A script without `PYTHONHASHSEED` called the library on `ds[list(names)]`, where `names` is a set of strings. Its resume was refused for its fingerprint, which no word overrules. The saved work is kept.

**Cause.** The Dataset has its variables in another order in each run, and the fingerprint covers that order. Blockwork sees only the list, and not the set.

**Attempts.** None was built. Leaving the order out of the fingerprint is not enough, unless every call also lays out its states and the pieces of its output by name. If one did not, a variable would get another's values, which is worse than this refusal.

**To avoid it.** Write `ds[sorted(names)]`, or start the script with `PYTHONHASHSEED=0`.

**Test.** `test_skipped_jobs.py::test_so_is_a_call_on_variables_in_another_order`, which is expected to fail.
