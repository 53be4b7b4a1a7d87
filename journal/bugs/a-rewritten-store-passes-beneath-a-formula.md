# A rewritten store passed beneath some formulas, although its Dataset was kept

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** Tried as a new user would. It broke promise 89.

**How it showed.** `np.hypot(ds.u, ds.v).sel(time="2021-01").mean("time")` gave the February of a later forecast. After a store had been rewritten with `sortby("lat")`, `ds.sst + 0` was upside down. A box of it got other rows if the new grid lay a row further north.

**Cause.** For dates that were reduced away, only an array that had all of the formula's variables was asked, and there is none. And a formula that had the store's labels in another order was taken to have sorted them itself.

**Fix.** Each variable is now compared by itself. The script's arrays that only select cells are always asked about the order: if one has labels at other positions than the store, and none agrees with it, the call is refused. If the script keeps only the formula, nothing can tell, which is [the open bug](a-replaced-store-passes-if-nothing-remembers-its-dates.md).

**Test.** `test_rewritten_stores.py`, in which 14 such cases failed before.

**Cost.** Every call on a new or remote store searches the script's objects once, and decodes each coordinate once more for each variable. Our first fix did that for every slice that the script had kept, and so took 16 s in place of 1.2 s with 50 of them and 350,000 dates. The [refusal of rounded dates](a-new-store-with-dates-of-the-scripts-own-is-refused.md) now also meets the mean of a formula of several variables.
