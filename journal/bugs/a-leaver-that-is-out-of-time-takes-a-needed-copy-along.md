# A machine that has run out of time leaves with status 0, though its disk is still needed

Group: commits. Kind: lost data. Rank: 2. State: fixed.

**Found by.** Reading the code against promise 244, and then stories in the simulator.

**How it showed.** A machine got notice while the disk that was to take its replicas hung. After three quarters of the grace it was let go, and a shard had one copy. With a commit that was set aside, three such machines took its only copies along, and the job could not return to it.

**Cause.** Running out of time was meant to cost a machine its unsaved work. It also lowered the number of copies that it waited for, to one of the commit and none of a commit that is set aside.

**Fix.** That exception is deleted. A machine that cannot hand its replicas over within the grace exits with status 1, so that nobody takes its disk for unneeded.

**Test.** `Leaving.ItIsNotLetGoIfThatCopyIsNotMadeWithinItsGrace` and `SetAside.OneThatCannotHandThemOverInTimeIsNotLetGo`.

**Cost.** The job takes such an end as a death, so it recovers about a sixth of the grace later.
