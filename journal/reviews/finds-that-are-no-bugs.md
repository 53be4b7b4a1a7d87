# Finds that are no bugs

## `reduce` counts 0 in a group without cells

A tester of the clients and connectors saw that xarray gives NaN for a month that the field lacks. But 0 is the true number of cells, and the C++ header has always said so.
Giving NaN was tried and taken back. It makes counts into floats, which the blocks cannot write, so a large result had to fit in the script's memory; and the script had to read lazy groups once more,
which `test_groups_as_large_as_the_field_are_left_to_the_workers` forbids. [The library's page](../../docs/library.md) now states the difference, and `test_statistics.py::test_a_group_without_cells_counts_zero` holds it.
