# One failed read drops a replica of the commit that is set aside

Group: commits. Kind: failed check. Rank: 3. State: open.

**Found by.** The simulator's seed 46103580180 at 8a484968.

**How it showed.** A disk could not be read for 55 ms, just as the job went back to its input. Its node then discarded a sound blob of the commit that had been set aside.

**Cause.** The product. `SetAsideReplicas` reads each manifest once, and if that fails it does not keep the blobs that the manifest names. The checker means to excuse an unreadable disk, but looks only once a second. The job had already given that commit up, so this costs at most the chance to return to it.

**Attempts.** None was built. The node could read the manifest again before it discards anything.

**To avoid it.** Nothing: it costs only time.

**Test.** `OpenSeed.AReplicaThatIsSetAsideOutlivesAFailedRead`, which runs seed 46103580180 and is expected to fail.
