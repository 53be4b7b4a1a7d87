# A program waited for ever if a result's only holder was lost just after it had published that

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reader of [the fix for a program's lost result](a-lost-result-strands-the-commit-of-a-program.md). A reviewer confirmed it by killing the holder in the call that renames its draft.

**How it showed.** Under `--jobs-dir`, the ledger said that the job was published, and the result lay in the program's directory as a draft. A resume on the other machine said where the output was written, and then waited without a word.

**Cause.** Only holders confirmed a draft.

**Fix.** Any machine that has seen the job published, and has then waited 10 s for the result, confirms the draft of the record's epoch.

**Test.** `test_several_jobs.py::test_a_result_that_its_only_holder_has_published_but_not_confirmed_is_gone_on_from`. The reviewer's case went on after 21 s.

**Cost.** None. By reading, it does not help if the holder has left no draft of that epoch: if the directory was full, or the job ran in a process of its own, as a census from Python does. The others then [name the holder, and wait for it](a-published-result-without-a-draft-stops-a-program-for-ever.md).
