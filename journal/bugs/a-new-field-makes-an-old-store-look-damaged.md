# A new field of `job.json` made the last release's stores look damaged

Group: identity. Kind: broken promise. Rank: 1. State: fixed.

**Found by.** An independent review of [call sites](../call-sites.md).

**How it showed.** `blockwork node` replaced the `job.json` of a store of 66255f74, and then neither build resumed its job. This was never released.

**Cause.** The fields that an older file lacks were filled in only at its top and for the node, and the new one lay in the job's position.

**Fix.** They are filled in at every depth.

**Test.** `test_upgrades.py`. Earlier tests made their old file from a new one, so it had each new field.

**Cost.** None.
