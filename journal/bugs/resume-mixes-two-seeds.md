# A resume mixed the numbers of two seeds

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The seed of Python's `random`, a seed of NumPy that has 128 bits or is a list, a spawned generator and the global one behind SciPy did not count.

**Cause.** Unseeded generators differ between machines, so all that might be one was left out.

**Fix.** `_seeds.py` finds out. It marks the entropy that NumPy draws from the system, and undoes Python's seeding. A generator that the script seeded is in the fingerprint. One of which that cannot be told is a dependency, which only a resume compares. So is the state of NumPy's global generator if no callback is seen to draw from it. Python's `random` is taken for unseeded if it was given a seed as long as the system's, 2.5 kB.

**Test.** `test_resuming_after_changes.py::test_a_change_to_the_fingerprint_is_refused_whatever_the_user_says`, `test_resuming_after_changes.py::test_what_the_digest_cannot_see_into_keeps_a_job_open`, `test_resuming.py::test_an_unchanged_job_passes_with_the_users_word`, `test_fingerprint.py::test_another_setting_is_noticed`

**Cost.** A resume needs `--unchanged` if an unseeded generator was made before Blockwork was imported, or is a `random.Random()` that the script has drawn from. So it does after `np.random.seed` with a time, unless `leave_out_of_fingerprint` names `np.random`.
