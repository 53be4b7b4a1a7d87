# In C++, a field that is declared with the attributes of a packed variable is unpacked twice

Group: output. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer, by reading, as a sibling of [the same in Python](written-field-is-unpacked-twice.md).

**How it showed.** `output.variable<float>("sst", sst.info().attributes)` was accepted with a `scale_factor`, which the writer stores as it is given. `sst.read<float>` has unpacked the values already. No whole program was run.

**Cause.** `info()` is the file's header, whichever type is read.

**Fix.** A variable of `float` or `double` is refused as it is declared if its scale and offset are those of a packed input. The writer cannot tell whether its values were unpacked. Integers may still be packed.

**Test.** `FieldTest.AnOutputRefusesThePackingOfAnInputForItsUnpackedValues`

**Review.** A reviewer read the change. At first it also refused [a scale of the program's own](a-scale-of-a-programs-own-is-refused.md).

**Cost.** Coordinates and the columns of tables are not checked.
