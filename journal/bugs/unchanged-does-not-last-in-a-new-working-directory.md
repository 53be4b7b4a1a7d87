# `--unchanged` did not last after a refusal for a file in the script's new directory

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, as a lead of [the third search](../reviews/third-search-of-identity.md).

**How it showed.** A resumed script changed to another directory, where a file that callbacks read had other bytes. The user vouched for it with `--unchanged`, and the next resume was refused for the same file.

**Cause.** `--unchanged` keeps the notes that still hold, and tried each by itself. The file's note and that of the earlier directory fail only together.

**Fix.** Each note is tried beside those of the earlier directories.

**Test.** `test_resuming.py::test_the_users_word_covers_one_launch`.

**Review.** A reviewer read the change and ran its test, and tried no other trigger.

**Cost.** None.
