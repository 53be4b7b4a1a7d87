# A bucket refused machines that started together

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Machines that put and deleted their markers side by side were refused with `ExistingObjectIsDirectory`.

**Cause.** A server that keeps keys as files removes a folder with its last key, even from under a PUT.

**Fix.** That refusal is believed only after eight repeats.

**Test.** `Objects.KeysThatComeAndGoSideBySideDoNotDisturbEachOther`

**Cost.** None.
