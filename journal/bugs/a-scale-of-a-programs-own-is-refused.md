# In C++, real numbers that a program had scaled on purpose were refused

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for a field that is unpacked twice](a-field-written-in-cpp-is-unpacked-twice.md), which brought it. No whole program was run.

**How it showed.** `output.variable<float>` refused any `scale_factor` or `add_offset`, though CF allows them, and such a file had been right.

**Cause.** The writer did not know where the attributes came from.

**Fix.** The process notes the scale and offset of each variable of the input that it opens. Only those pairs are refused.

**Test.** `FieldTest.AnOutputRefusesThePackingOfAnInputForItsUnpackedValues`

**Cost.** A program that scales its real numbers by the very pair of one of its inputs is still refused, since the writer cannot tell that from the mistake.
