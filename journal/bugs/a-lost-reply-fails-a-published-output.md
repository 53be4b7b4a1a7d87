# A lost reply failed a job whose output was published, if ETags are no hashes

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check, with a mock. No real store was tried.

**How it showed.** The reply to the completion of an upload was lost, and the job ended with status 1 and `NoSuchUpload`, although its output had replaced the earlier one.

**Cause.** The client knew its own object only by an ETag that it derived from those of the parts.

**Fix.** Each upload [puts a random mark](../stores-as-they-are.md#a-repeated-completion) into its object's metadata. After any refusal of a completion, the client looks for that mark.

**Test.** `test_other_stores.py::test_a_lost_reply_costs_only_time_if_etags_are_no_hashes`, `test_other_stores.py::test_an_aborted_upload_is_not_taken_for_the_same_bytes_of_an_earlier_job`
