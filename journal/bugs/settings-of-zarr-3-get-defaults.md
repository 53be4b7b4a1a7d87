# Unknown settings and extensions of Zarr were replaced by defaults

Group: input. Kind: wrong answer. Rank: 4. State: fixed.

**Found by.** A search of [the readers for what they drop](../stated-settings.md).

**How it showed.** An `endian` other than "big" was little, and an `index_location` other than "start" was the end. A shuffle without a size took 4 bytes, where Zarr 3 takes those of a cell. An extension that must be understood was passed over. Names of dimensions were lost if only NCZarr's keys, or the attributes of version 3, had them.

**Cause.** Each setting was compared with one of its values only.

**Fix.** An unknown value or extension is refused by name, and the others are used.

**Test.** `test_stated_settings.py::test_a_setting_of_unknown_meaning_is_refused` with its neighbors.

**Cost.** None.
