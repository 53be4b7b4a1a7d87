# Packed columns of a table were taken for integers

Group: input. Kind: wrong answer. Rank: 4. State: fixed.

**Found by.** A search of [the readers for what they drop](../stated-settings.md).

**How it showed.** A column of a catalog that had been saved again with a `scale_factor` was given to its reader as the stored integers.

**Cause.** `TableReader` gave each column the type in which it is stored.

**Fix.** A packed column holds real numbers, and one with `_Unsigned` has that sign.

**Test.** `test_stated_settings.py::test_packed_columns_of_a_catalog_are_unpacked`

**Cost.** None.
