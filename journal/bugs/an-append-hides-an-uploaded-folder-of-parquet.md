# An append hides a folder of Parquet that was uploaded

Group: output. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of outputs. It broke promise 135.

**How it showed.** A catalog was synced from a folder to a bucket. The next append found nothing to append to, and put a catalog of two days under that name, with status 0. The old parts stayed, but no reader used them.

**Cause.** In a bucket, Parquet is one object, and nothing looked for keys under its name.

**Fix.** An append that finds no such object lists those keys, and is refused if there are any.

**Test.** `test_restored_objects.py::test_an_append_does_not_hide_a_folder_of_parquet_that_was_uploaded`.

**Cost.** One listing by each machine, for an append that begins a record.
