# In C++, the library read freed memory if a callback returned a `const Array`

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients, by reading.

**How it showed.** The `Values` of a temporary `const bw::Array<float>` changed with the memory that the array had held. A callback that gives the library its cells makes such a temporary if its return type is `const`.

**Cause.** A temporary that is `const` cannot be moved from, so `Values::of` chose the overload that makes a view.

**Fix.** It is copied.

**Test.** `Values.OfATemporaryConstArrayOutliveIt`

**Review.** It was only read, and its test run.

**Cost.** One copy of such an array.
