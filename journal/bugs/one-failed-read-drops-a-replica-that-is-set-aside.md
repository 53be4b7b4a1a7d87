# One failed read drops a replica of the commit that is set aside

Group: commits. Kind: failed check. Rank: 3. State: fixed.

**Found by.** The simulator's seed 46103580180 at 8a484968.

**How it showed.** A disk could not be read for 55 ms, just as the job went back to its input. Its node then discarded a sound blob of the commit that had been set aside.

**Cause.** The product. `SetAsideReplicas` reads each manifest once, and if that fails it does not keep the blobs that the manifest names. The checker means to excuse an unreadable disk, but looks only once a second. The job had already given that commit up, so this costs at most the chance to return to it.

**Fix.** The node deletes nothing while a manifest is in the store and has not been read, and it looks again every 2 s for whatever it did not find.
That alone would have mended only the simulator. The real store reports a blob that it cannot read as lacking, and it deleted a whole pack that it had been unable to scan. It now deletes nothing while a blob that is to be kept is in such doubt.

**Test.** `SetAside.AReplicaOutlivesAFailedRead` in the simulator, and `FailedSync.NothingIsDeletedWhileAKeptBlobCannotBeRead` for the store.

**Cost.** A disk with a lasting read error in such a blob frees no room until the commit is overtaken.
