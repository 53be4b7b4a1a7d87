# A launcher said that a job went on from a commit, although it had gone back to its input

Group: progress. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** A run of CI, in which `test_a_lost_stripe_is_made_again_and_its_holders_wake_to_find_it_overtaken` failed. Its log was not kept.

**How it showed.** That test asks for "has given up its commit" among the writer's messages. A launcher could say "the job goes on from round 4" in its place.

**Cause.** The launcher polls the record, and chose its words by the commit that it saw there. If the job had committed again since it went back, that was the new commit. A busy host makes that likely.

**Fix.** In a1eff72e. The record has the round from which its lineage began, and the words go by that. That commit follows the failed run, and explains it, but without the log we cannot prove that this assertion was the one. The test is unchanged.

**Cost.** The record has one more field, which concerns only unfinished jobs.

**Test.** `Status.AJobThatWentBackToItsInputSaysSoAlthoughItHasCommittedSince`
