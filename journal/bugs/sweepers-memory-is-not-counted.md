# The sweeper's share of a script's memory was not counted

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that brought it](program-of-a-callback-outlives-a-killed-launcher.md).

**How it showed.** A script with 400 MB of its own, one worker and `--memory 560M` took 584 MB.

**Cause.** A page that n processes share counts 1/n in each. The sweeper shares the launcher's pages, and nobody measured it. The tests' `Footprint` took it for a machine of its own, and so missed the same share.

**Fix.** The launcher adds the sweeper's share to its own, and so does `Footprint`.

**Test.** `test_spilling.py::test_all_of_a_large_script_counts_against_the_limit`

**Review.** The test could fail on busy cores, through [a fault of `Footprint`](../reviews/changed-tests.md#with-the-sweeper-and-with-lost-pieces-2027-01-06). With that mended, 50 runs took 477 to 485 MB, and two without the fix took 585 MB.

**Cost.** Far from the limit, where resident sizes are added up, a machine's reported peak has the program once more.
