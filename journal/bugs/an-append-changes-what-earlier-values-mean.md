# An append changes what earlier values mean

Group: output. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of outputs.

**How it showed.** The new part's `valid_min` and `flag_meanings` replaced the record's. netCDF4 masked earlier currents, and sea became ice.

**Cause.** The joined variable took the new part's attributes, of which only a few were compared.

**Fix.** The record's attributes stay. A conflict of meaning is refused by name, and a range that the parts do not share is dropped. See [the design](../encoding-outputs.md).

**Cost.** An append with such a conflict is refused.

**Test.** `test_encodings.py::test_a_conflict_of_meaning_is_refused_by_name`, `test_encodings.py::test_the_records_attributes_stay_but_for_a_range_that_the_new_part_lacks`
