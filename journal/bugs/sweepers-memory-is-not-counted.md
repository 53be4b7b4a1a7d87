# The sweeper's share of a script's memory was not counted

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A tester of [the fix that brought it](program-of-a-callback-outlives-a-killed-launcher.md).

**How it showed.** A script with 400 MB of its own, one worker and `--memory 560M` took 584 MB.

**Cause.** A page that n processes share counts 1/n in each. The sweeper shares the launcher's pages, and nobody measured it. The tests' `Footprint` took it for a machine of its own, and so missed the same share.

**Fix.** The launcher adds the sweeper's share to its own, and so does `Footprint`.

**Test.** `test_spilling.py::test_all_of_a_large_script_counts_against_the_limit`

**Cost.** Far from the limit, where resident sizes are added up, a machine's reported peak has the program once more.
