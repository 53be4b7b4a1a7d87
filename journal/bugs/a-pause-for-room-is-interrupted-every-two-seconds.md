# A pause for lack of room is interrupted every two seconds

Group: progress. Kind: failed check. Rank: 3. State: fixed.

**Found by.** The simulator's seeds 93291080925, 43791080049, 49916080657 at 8a484968.

**How it showed.** The job was not closed, so its restarted machines only held replicas. The one machine that might work had a full disk and too little memory. The job said so in about nine statuses of ten, but began a new epoch every 2 s.

**Cause.** Both. The job cannot go on without a person, and rightly pauses. But each new try at the open checkpoint takes the status out of the pause for a moment. The simulator's operator repairs only after an unbroken pause, and so never does.

**Fix.** The status took the lack of room only from heartbeats of the present generation, and had none just after each epoch. It now takes a member's latest heartbeat, as long as that is of the same workers.

**Test.** `Pause.APauseForRoomIsSteady`, in which the pause was broken 89 times before the fix.

**Cost.** None.
