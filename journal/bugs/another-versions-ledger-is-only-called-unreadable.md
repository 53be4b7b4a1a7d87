# Another version's ledger or pool is only called unreadable

Group: identity. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** An independent check of upgrades.

**How it showed.** A machine with an empty disk said of the last release's job that its record could not be read. The remedy for that drops the work.

**Cause.** Neither the record nor a pool's request has a version.

**Fix.** The message says that another version may have written the record. A pool names the version if a request is whole and cannot be decoded. A pool of 66255f74 still gives its own message.

**Test.** None. Only the words of two messages have changed.

**Cost.** None.
