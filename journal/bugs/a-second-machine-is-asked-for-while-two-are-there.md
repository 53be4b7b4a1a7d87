# A job asked for a second machine while two new ones waited to be admitted

Group: progress. Kind: wrong message. Rank: 4. State: fixed.

**Found by.** The simulator's seeds 46132101951 and 35937501806.

**How it showed.** A lone survivor had saved input that is not re-readable, and then died or was cut off. Two other machines took over. For ten seconds the status said that the job was paused for want of a second machine, when it lacked the survivor's blocks.

**Cause.** Only members count as stores, and nobody is admitted while a member is in doubt.

**Fix.** The status gives that reason only while no member is in doubt.

**Test.** `Needless.NoSecondStoreIsAskedForWhileTheOnlyMemberIsInDoubt`

**Cost.** During those seconds the status shows no pause, as after any other takeover.
