# A record of 66255f74 that has missing text refuses every append

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Trying a suspected fault, with a record that 66255f74 had written.

**How it showed.** `compute(append_dim=)` said "its name, which lacks time, differs from the new one", although the same station had no name in both.

**Cause.** That release stored missing text as "nan". It is now stored as an empty text, and the two were compared.

**Fix.** In a record that lists no fixed types, as those of that release do not, "nan" matches missing text. The record keeps its "nan".

**Cost.** In such a record, a real "nan" that becomes empty is not noticed.

**Test.** `test_appending_to_earlier_records.py`.
