# `reduce` and `map_overlap` drop the packing of stored numbers

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of the census and its outputs.

**How it showed.** A packed field was opened with `mask_and_scale=False`. The file of its maximum said 607 m/s, and -32767 m/s on land.

**Cause.** Both calls left out the attributes of storage, and kept the units.

**Fix.** An extreme, a mean or a quantile keeps a fill value. Any statistic of scaled numbers, but for a count, is refused if it has an `output`. So is `map_overlap` if its first field is scaled or has a fill value other than NaN among its attributes, since nobody knows whether those hold for the function's result.
At first those statistics kept the scale too. That was undone after a second check: a mean that had taken fill values in looked right, `_Unsigned` numbers were compared as signed, and a field that had been unpacked by hand was scaled twice.

**Test.** `test_stored_numbers_in_calls.py`.

**Cost.** A function that decodes the numbers itself needs a field without those attributes.
