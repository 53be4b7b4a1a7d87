# A call on variables in the order of a set is not resumed

Group: identity. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** An independent check of resumes. It breaks promise 180.

**How it showed.** A script without `PYTHONHASHSEED` called the library on `ds[list(names)]`, where `names` is a set of strings. Its resume was refused for its fingerprint, which no word overrules. The saved work is kept.

**Cause.** The Dataset has its variables in another order in each run, and the fingerprint covers that order. Blockwork sees only the list, and not the set.

**Attempts.** None was built. Leaving the order out of the fingerprint is not enough, unless every call also lays out its states and the pieces of its output by name. If one did not, a variable would get another's values, which is worse than this refusal.

**Fix.** The rule for sets is now that [a script which is to be resumed has a seed](../orders-of-sets.md#the-rule-that-replaced-the-analysis), and the manual says so. With one, this call is resumed unasked.
No code was changed for it. Without a seed the script gives Blockwork another Dataset in each run, so it is still refused as another job, and its saved work is kept. `ds[sorted(names)]` needs no seed.

**Test.** `test_skipped_jobs.py::test_so_is_a_call_on_variables_in_the_order_of_a_set_under_a_seed`.
