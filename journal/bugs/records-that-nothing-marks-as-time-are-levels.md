# One level of a Dataset that has forgotten its file has its records taken for levels

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for Datasets that remember it](one-level-of-a-dataset-takes-records-for-depth.md).

**How it showed.** `u(record, Z, y, x)` had no coordinate for `record`, and remembered no file. `isel(Z=0)` gave 33 eddies in one snapshot, where `isel(Z=[0])` gave 28 in four.

**Cause.** [A lone leading axis is depth](../../docs/spec/census.md#input) unless something says that it is time. That is right for the data as given, but it is not the catalog of that part of the file.

**Attempts.** The census now takes the order of the axes from any variable of a remembered file, which mended renamed fields.
With no file, no fix is possible. Take a second file, with times 5, 15 and 25 under the name `Z`, and levels under the name `record`: after `drop_encoding`, its first snapshot can be identical to this level, and is rightly read as depth.
Only refusing every unmarked axis would do more, and such Datasets give right answers today.

**Fix.** An axis is depth only on evidence. A lone leading axis of several cells that nothing marks is refused, and the message names `--leading time` and `--leading depth`.

**Test.** `test_census_datasets.py::test_also_if_the_dataset_has_forgotten_its_file`
