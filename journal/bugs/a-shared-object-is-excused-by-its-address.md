# A shared object stayed in a state if it had the address of an earlier one

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes for states, by reading.

**How it showed.** A callback dropped an object that had only seemed shared, and put in its place one that the script holds. The state was not copied.

**Cause.** The objects that seem shared even in a fresh copy were remembered by address, and an address is used again.

**Fix.** The state holds them until the next search.

**Test.** `test_sharing.py::test_an_object_is_not_excused_for_having_the_address_of_an_earlier_one`

**Cost.** Such an object is freed after the callback that drops it, and not within it.
