# A reversed `measure` or `by` passed if a callback read the field

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** A region at 25 to 55 N got a `lat_max` of -25, and the means of the hemispheres were swapped.

**Cause.** They were checked only in the script, which knew no coordinate unless a step or `load` had been given the field.

**Fix.** The script also compares them with the template of `Job.like`, and a worker compares them whenever it has learned a coordinate.

**Test.** `test_dimensions.py::test_a_reversed_measure_or_group_is_refused_also_if_a_callback_reads_the_field`

**Cost.** None.
