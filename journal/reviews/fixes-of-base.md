# An attack on the fixes that were kept, and on that of the report

A reviewer who wrote none of them, at 82cce85d. **No finds.**

- The reproducer of [the report](../bugs/report-shows-a-hung-machine-as-busy.md) passes. Its test fails at c3405da. It and that of
  [the worker that outlived its launcher](../bugs/worker-outlives-its-launcher.md) passed 18 of 18 times, three at once on two cores of a busy host.
- The reproducer of [machines that start together](../bugs/machines-that-start-together-are-refused-by-the-bucket.md) passes: all 40 took part in each of 64 launches.
- **Changed tests.** The three fault tests that were restored have their earlier rounds, interval and start again. The changes to the shim, the S3 server's
  helper and the link monitor's test take no assertion away.

The other [fixes that were kept](../not-in-the-product.md#its-fixes), of the stranded machine, the spill file, `--check` and uploads, were not attacked.
