# Findings about the fingerprint that had no reproducer

| finding | what became of it |
| --- | --- |
| In C++, a re-readable folder is stamped by its own size and time alone. | [Fixed](../bugs/resume-misses-a-changed-file-in-a-folder.md). |
| `add_to_fingerprint` joins its texts with nothing between them. | [Fixed](../bugs/texts-of-a-fingerprint-run-together.md). |
| The type of the elements of `merge_arrays` does not count. | [Fixed](../bugs/resume-ignores-period-and-initial-value.md). It is a case of `test_every_argument_of_every_step_counts`. |
| The hash of the code depends on whether a Zarr result has been opened. | [Fixed](../bugs/resume-fails-if-a-finished-call-is-skipped.md). |
| The order of a dict in a graph of Dask may not count. | No bug: the reviewer's five forms were all refused. `test_another_setting_is_noticed` has four. |
